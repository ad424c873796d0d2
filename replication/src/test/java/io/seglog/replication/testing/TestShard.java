package io.seglog.replication.testing;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.state.Reply;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The real shard state machine behind a fake transport whose faults a test controls. */
public final class TestShard {
  /** What happens to the operations of one broker. */
  public enum Access {
    NORMAL,
    UNREACHABLE,
    /** Writes are applied and then time out. */
    WRITE_REPLIES_LOST
  }

  private final Simulator simulator;
  private final ShardState state = new ShardState(0);
  private final Map<Integer, Access> accessByBrokerId = new HashMap<>();
  private final Set<Integer> secondShardHashes = new HashSet<>();
  private boolean secondShardReachable = true;
  private int maxProducerStateBytes = Integer.MAX_VALUE;
  private ErrorCode sealRefusalCode = ErrorCode.INVALID_REQUEST;
  private Duration extraLatency = Duration.ZERO;
  private Duration deferrableDelay = Duration.ZERO;
  private int refusedSealCount;
  private int deferrableSealCount;

  TestShard(Simulator simulator) {
    this.simulator = simulator;
  }

  public void setAccess(int brokerId, Access access) {
    accessByBrokerId.put(brokerId, access);
  }

  /** Refuses each seal whose producer state exceeds {@code maxBytes} with {@code code}. */
  public void limitProducerState(int maxBytes, ErrorCode code) {
    maxProducerStateBytes = maxBytes;
    sealRefusalCode = code;
  }

  public int getRefusedSealCount() {
    return refusedSealCount;
  }

  /** Creates a topic whose ranges broker 0 leads. Each config is {@code KEY=VALUE}. */
  public TopicId createTopic(int rangeCount, String... configs) {
    String name = "topic-" + simulator.getRandom().nextInt(Integer.MAX_VALUE);
    TopicId topicId = TopicId.generate(name, simulator.getRandom());
    var create =
        CreateTopic.newBuilder()
            .setName(name)
            .setTopicId(topicId.toKey())
            .setRangeCount(rangeCount)
            .setIssuedAtMillis(1);
    var command =
        Command.newBuilder()
            .setOperation(Operation.newBuilder().setCreateTopic(create))
            .addLeaderIds(0);
    for (String config : configs) {
      String[] parts = config.split("=", 2);
      command.addConfigChanges(ConfigEntry.newBuilder().setKey(parts[0]).setValue(parts[1]));
    }
    applyCommand(command).getValue();
    return topicId;
  }

  /** Changes a config without notifying the leaders of the topic's ranges. */
  public void setConfig(TopicId topicId, String key, String value) {
    var change = ConfigEntry.newBuilder().setKey(key).setValue(value);
    var alter =
        AlterTopic.newBuilder().setTopicId(topicId.toKey()).setRequestId(1).setIssuedAtMillis(1);
    applyCommand(
            Command.newBuilder()
                .setOperation(Operation.newBuilder().setAlterTopic(alter))
                .addConfigChanges(change))
        .getValue();
  }

  /** Removes a topic without fencing its segments. */
  public void deleteTopic(TopicId topicId) {
    var delete = DeleteTopic.newBuilder().setTopicId(topicId.toKey()).setRequestId(1);
    execute(Operation.newBuilder().setDeleteTopic(delete).build());
    applyCommand(Command.newBuilder().setRemoveTopic(topicId.toKey()));
  }

  public RangeState getRange(RangeId rangeId) {
    var request = GetRange.newBuilder().setRange(rangeId.toKey());
    return execute(Operation.newBuilder().setGetRange(request).build()).getValue().getRange();
  }

  public List<SegmentInfo> listSegments(RangeId rangeId) {
    var request = ListSegments.newBuilder().setRange(rangeId.toKey());
    var segmentsByEpoch = new TreeMap<Integer, SegmentInfo>();
    int previousCount;
    do {
      previousCount = segmentsByEpoch.size();
      for (SegmentInfo segment :
          execute(Operation.newBuilder().setListSegments(request).build())
              .getValue()
              .getSegmentPage()
              .getSegmentsList()) {
        segmentsByEpoch.put(segment.getEpoch(), segment);
        request.setFromOffset(segment.getBaseOffset());
      }
    } while (segmentsByEpoch.size() > previousCount);
    return List.copyOf(segmentsByEpoch.values());
  }

  MetadataService connectBroker(int brokerId, EventLoop eventLoop) {
    return new MetadataService() {
      @Override
      public int getShardId(int nameHash) {
        return secondShardHashes.contains(nameHash) ? 1 : 0;
      }

      @Override
      public void submitOperation(
          Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
        if (operation.getDeferrable() && operation.hasSealAndOpen()) {
          deferrableSealCount++;
        }
        simulator.schedule(
            (operation.getDeferrable() ? deferrableDelay : Duration.ZERO)
                .plusNanos(drawLatencyNanos()),
            () -> {
              Access access = accessByBrokerId.getOrDefault(brokerId, Access.NORMAL);
              Result<OperationResult> result =
                  access == Access.UNREACHABLE
                          || (!secondShardReachable && isForSecondShard(operation))
                      ? null
                      : execute(operation);
              if (result == null
                  || (access == Access.WRITE_REPLIES_LOST && operation.hasSealAndOpen())) {
                eventLoop.schedule(
                    timeoutNanos,
                    () -> callback.accept(Result.ofFailure(ErrorCode.TIMEOUT, "no reply")));
              } else {
                eventLoop.schedule(drawLatencyNanos(), () -> callback.accept(result));
              }
            });
      }
    };
  }

  /** Makes brokers treat a topic that is still unused as that of another shard. */
  public void assignToSecondShard(TopicId topicId) {
    secondShardHashes.add(topicId.getNameHash());
  }

  public void setSecondShardReachable(boolean reachable) {
    secondShardReachable = reachable;
  }

  private boolean isForSecondShard(Operation operation) {
    RangeKey range =
        operation.hasSealAndOpen()
            ? operation.getSealAndOpen().getRange()
            : operation.getGetRange().getRange();
    return secondShardHashes.contains(RangeId.fromKey(range).getTopicId().getNameHash());
  }

  /** Delays each request and each reply by {@code extraLatency}. */
  public void setExtraLatency(Duration extraLatency) {
    this.extraLatency = extraLatency;
  }

  /** Delays the execution of each deferrable operation by {@code deferrableDelay}. */
  public void setDeferrableDelay(Duration deferrableDelay) {
    this.deferrableDelay = deferrableDelay;
  }

  public int getDeferrableSealCount() {
    return deferrableSealCount;
  }

  private long drawLatencyNanos() {
    return extraLatency.toNanos() + simulator.getRandom().nextLong(100_000, 2_000_000);
  }

  private Result<OperationResult> execute(Operation operation) {
    if (operation.getSealAndOpen().getSeal().getProducerState().size() > maxProducerStateBytes) {
      refusedSealCount++;
      return Result.ofFailure(sealRefusalCode, "the producer state is too large");
    }
    return switch (operation.getKindCase()) {
      case GET_RANGE, LIST_SEGMENTS, CHECK_REPLICA -> state.executeRead(operation);
      default -> applyCommand(Command.newBuilder().setOperation(operation));
    };
  }

  private Result<OperationResult> applyCommand(Command.Builder command) {
    var batch =
        CommandBatch.newBuilder()
            .setVersion(ShardState.COMMAND_VERSION)
            .setTimeMillis(1)
            .setMaxRangeCount(Integer.MAX_VALUE)
            .addCommands(command);
    return state.applyBatch(batch.build(), ShardListener.NONE).getFirst().map(Reply::buildResult);
  }
}
