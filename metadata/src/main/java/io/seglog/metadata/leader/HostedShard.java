package io.seglog.metadata.leader;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.hosting.ShardApplication;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.operation.PendingResponse;
import io.seglog.metadata.state.Reply;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.StateSplits;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.rpc.RpcCall;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects one Raft group to its state and, while the local member leads, to a {@link ShardLeader}.
 */
final class HostedShard implements ShardApplication<List<Result<Reply>>> {
  private final ShardContext context;
  private final ShardGroup<List<Result<Reply>>> group;
  private final Consumer<HostedShard> closeListener;
  private final RecentConfigChanges configChanges;
  private ShardState state;
  private LateChangeGuard lateChangeGuard;
  private @Nullable ShardLeader leader;

  /** Until then, the state is that of the last run, which may have ended long ago. */
  private boolean hasAppliedUnderLeader;

  HostedShard(
      ShardContext context,
      ShardGroup<List<Result<Reply>>> group,
      Consumer<HostedShard> closeListener) {
    this.context = context.forGroup(group);
    this.group = group;
    this.closeListener = closeListener;
    configChanges = new RecentConfigChanges(context.rpc().getEnvironment().clock());
    state = new ShardState(group.getShardInfo().getShardId());
    lateChangeGuard = new LateChangeGuard(context);
  }

  @Override
  public List<Result<Reply>> applyCommand(ByteString command) {
    hasAppliedUnderLeader = hasAppliedUnderLeader || hasLeader();
    try {
      CommandBatch batch = CommandBatch.parseFrom(command);
      List<Result<Reply>> results =
          state.applyBatch(batch, leader == null ? ShardListener.NONE : leader.getListener());
      for (int index = 0; index < results.size(); index++) {
        configChanges.recordOperation(
            batch.getCommands(index).getOperation(), results.get(index).isSuccess());
        lateChangeGuard.recordOperation(
            batch.getCommands(index).getOperation(), results.get(index).isSuccess());
      }
      return results;
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("command is not a CommandBatch", e);
    }
  }

  @Override
  public Supplier<List<ByteString>> captureSnapshot() {
    return ShardSnapshots.captureState(state);
  }

  @Override
  public void restoreSnapshot(List<ByteString> chunks) {
    stopLeading();
    int shardId = group.getShardInfo().getShardId();
    // The heap may not hold both states. An exception from the decoder stops the replica.
    state = new ShardState(shardId);
    replaceState(ShardSnapshots.decodeState(shardId, chunks));
  }

  static Restorer createRestorer(ShardState state) {
    return application -> ((HostedShard) application).replaceState(state);
  }

  private void replaceState(ShardState newState) {
    stopLeading();
    state = newState;
    lateChangeGuard = new LateChangeGuard(context);
  }

  @Override
  public Supplier<ChildState> splitState(ShardInfo child) {
    Supplier<ShardState> builder =
        StateSplits.splitState(
            state,
            group.getShardInfo(),
            child,
            leader == null ? ShardListener.NONE : leader.getListener());
    return () -> {
      ShardState childState = builder.get();
      return new ChildState(ShardSnapshots.encodeState(childState), createRestorer(childState));
    };
  }

  @Override
  public boolean needsSplit() {
    return leader != null && leader.needsSplit();
  }

  @Override
  public Result<Empty> checkSplitAllowed() {
    return leader == null ? Result.ofFailure(ShardLeader.NOT_LEADER) : leader.checkSplitAllowed();
  }

  ShardInfo getShardInfo() {
    return group.getShardInfo();
  }

  @Override
  public void onLeadershipChange(boolean isLeader) {
    stopLeading();
    if (isLeader) {
      leader = new ShardLeader(context, group, state, lateChangeGuard);
      configChanges.repeatNotices(state.getTopics(), leader.getListener());
    }
  }

  @Override
  public void close() {
    stopLeading();
    closeListener.accept(this);
  }

  void handleRequest(RpcCall<ShardRequest, ShardResponse> call) {
    var response = new PendingResponse(call, group.getShardInfo());
    ShardLeader currentLeader = leader;
    ShardRequest request = call.getRequest();
    boolean isStaleRead =
        request.getAllowsStaleListing()
            && request.getOperationsCount() == 1
            && Operations.isOwnedBy(request.getOperations(0), group.getShardInfo());
    if (isStaleRead && request.getOperations(0).hasListTopics()) {
      response.encodeOutcome(0, state.executeRead(request.getOperations(0)), page -> page);
    } else if (isStaleRead && request.getOperations(0).hasCountPrefix()) {
      String prefix = request.getOperations(0).getCountPrefix().getPrefix();
      response.encodeOutcome(
          0,
          Result.ofValue(PrefixCounter.countTopics(getTopics(), group.getShardInfo(), prefix)),
          count -> OperationResult.newBuilder().setPrefixCount(count).build());
    } else if (currentLeader == null) {
      response.sendRefusal(ShardLeader.NOT_LEADER);
    } else {
      group.runGuarded(
          () -> currentLeader.executeOperations(call.getRequest().getOperationsList(), response));
    }
  }

  long estimateStateBytes() {
    return ShardCapacity.estimateStateBytes(state.getTopics())
        + state.getOffsetBytes()
        + getRegisterBytes();
  }

  long getRegisterBytes() {
    return state.getRegisters().getSizeBytes();
  }

  long estimateSnapshotBytes() {
    return state.getTopics().getRangeMemory().getTotalBytes() + state.getRegisters().getSizeBytes();
  }

  long getHistoryBytes() {
    return state.getHistoryBytes() + lateChangeGuard.getSizeBytes() + configChanges.getSizeBytes();
  }

  ShardState getState() {
    return state;
  }

  TopicTable getTopics() {
    return state.getTopics();
  }

  int getDegradedSetCount() {
    return leader == null ? 0 : leader.getListener().getDegradedSetCount();
  }

  int getBlockedRecoveryCount() {
    return leader == null ? 0 : leader.getListener().getBlockedRecoveryCount();
  }

  boolean isFullLeader() {
    return leader != null && leader.isFull();
  }

  boolean isLeader() {
    return leader != null;
  }

  boolean hasLeader() {
    return leader != null || group.getShardInfo().hasLeaderId();
  }

  boolean ownsHash(int nameHash) {
    return ShardIntervals.ownsHash(group.getShardInfo(), nameHash);
  }

  /** Reads this replica's state, in which a topic whose deletion has started counts as absent. */
  Result<TopicInfo> readAppliedTopic(LookupTopic lookup) {
    TopicTable topics = state.getTopics();
    Result<Topic> resolved = topics.resolveTopic(lookup);
    if (resolved.isFailure() && !hasAppliedUnderLeader) {
      return Result.ofFailure(ShardLeader.NOT_LEADER);
    }
    return resolved.flatMap(topic ->
        topic.isDeleting()
            ? Result.ofFailure(ErrorCode.UNKNOWN_TOPIC, ShardState.DELETE_PENDING.getMessage())
            : Result.ofValue(topics.describeTopic(topic).getTopic()));
  }

  void onMemberChange() {
    if (leader != null) {
      group.runGuarded(leader.getListener()::onMemberChange);
    }
  }

  private void stopLeading() {
    ShardLeader oldLeader = leader;
    leader = null;
    if (oldLeader != null) {
      oldLeader.close();
    }
  }
}
