package io.seglog.groups.coordinator;

import io.seglog.groups.query.ShardAccess;
import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.Reply;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.function.Consumer;

/** One shard without Raft, with at most one topic, named {@link #TOPIC}. */
final class LocalShard implements MetadataService {
  static final String TOPIC = "orders";

  final Simulator simulator = new Simulator(1);
  final Environment environment = simulator.createEnvironment("coordinator");
  boolean isAvailable = true;

  private final ShardState state = new ShardState(0);
  private TopicId topicId = new TopicId(0, 0);
  private int rangeCount;

  @Override
  public void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    environment
        .eventLoop()
        .execute(() ->
            callback.accept(
                isAvailable
                    ? executeOperation(operation)
                    : Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "isAvailable=false")));
  }

  void createTopic(int newRangeCount) {
    topicId = TopicId.generate(TOPIC, simulator.getRandom());
    rangeCount = newRangeCount;
    var operation = Operation.newBuilder();
    operation
        .getCreateTopicBuilder()
        .setName(TOPIC)
        .setTopicId(topicId.toKey())
        .setRangeCount(rangeCount)
        .setIssuedAtMillis(environment.clock().getEpochMillis());
    executeOperation(operation.build()).getValue();
  }

  void deleteTopic() {
    var operation = Operation.newBuilder();
    operation.getDeleteTopicBuilder().setTopicId(topicId.toKey());
    executeOperation(operation.build()).getValue();
  }

  void openSession(TopicKey key, Consumer<Result<OffsetSession>> callback) {
    OffsetSession.openSession(
        environment,
        this,
        AdvanceGroupEpoch.newBuilder()
            .setKey(createKey(key))
            .setRetentionMillis(Duration.ofDays(1).toMillis())
            .build(),
        ShardAccess.TIMEOUT_NANOS,
        callback);
  }

  OpenTopic openTopic() {
    Result<OffsetSession> session =
        simulator.awaitResult(callback -> openSession(topicId.toKey(), callback));
    return new OpenTopic(new AssignableTopic(TOPIC, topicId, rangeCount), 1, session.getValue());
  }

  /** Lets the pending requests complete, and reads the group's entry. */
  GroupOffsets fetchEntry() {
    completeRequests();
    return executeOperation(
            Operation.newBuilder().setFetchOffsets(createKey(topicId.toKey())).build())
        .getValue()
        .getGroupOffsets();
  }

  void completeRequests() {
    simulator.runFor(Duration.ofMillis(10));
  }

  private static GroupTopic createKey(TopicKey key) {
    return GroupTopic.newBuilder().setGroup("billing").setTopicId(key).build();
  }

  private Result<OperationResult> executeOperation(Operation operation) {
    if (operation.hasLookupTopic()) {
      return state
          .getTopics()
          .resolveTopic(operation.getLookupTopic())
          .map(state.getTopics()::describeTopic);
    }
    if (!OperationClass.classifyOperation(operation).isWrite()) {
      return state.executeRead(operation);
    }
    var batch =
        CommandBatch.newBuilder()
            .setVersion(ShardState.COMMAND_VERSION)
            .setTimeMillis(environment.clock().getEpochMillis())
            .setMaxRangeCount(Long.MAX_VALUE)
            .setMaxOffsetBytes(1 << 20)
            .addCommands(Command.newBuilder().setOperation(operation).addLeaderIds(1));
    return state
        .applyBatch(batch.build(), new ShardListener() {})
        .getFirst()
        .map(Reply::buildResult);
  }
}
