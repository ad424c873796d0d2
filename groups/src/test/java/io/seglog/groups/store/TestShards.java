package io.seglog.groups.store;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.state.Reply;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Four real shard states without replication. A request to a shard that is down times out. */
final class TestShards implements MetadataService {
  static final List<Integer> SHARD_IDS = List.of(0, 1, 2, 3);

  final List<ShardState> states = SHARD_IDS.stream().map(ShardState::new).toList();
  final Set<Integer> downIds = new HashSet<>();
  long maxOffsetBytes = Long.MAX_VALUE;
  int writeCount;

  private final EventLoop eventLoop;

  TestShards(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public int getShardId(int nameHash) {
    return nameHash >> 29;
  }

  @Override
  public void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    int shardId =
        Operations.findListedShardId(operation)
            .orElseGet(() -> getShardId(Operations.getNameHash(operation)));
    if (downIds.contains(shardId)) {
      eventLoop.schedule(
          timeoutNanos, () -> callback.accept(Result.ofFailure(ErrorCode.TIMEOUT, "no answer")));
    } else {
      eventLoop.schedule(
          TimeUnit.MILLISECONDS.toNanos(1),
          () -> callback.accept(executeOperation(states.get(shardId), operation)));
    }
  }

  void expireEntries(int shardId) {
    applyCommand(states.get(shardId), Command.newBuilder().setExpireGroupStates(Long.MAX_VALUE));
  }

  private Result<OperationResult> executeOperation(ShardState state, Operation operation) {
    if (!operation.hasWriteGroupState()) {
      return state.executeRead(operation);
    }
    writeCount++;
    return applyCommand(state, Command.newBuilder().setOperation(operation));
  }

  private Result<OperationResult> applyCommand(ShardState state, Command.Builder command) {
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setVersion(ShardState.COMMAND_VERSION)
            .setMaxOffsetBytes(maxOffsetBytes)
            .addCommands(command)
            .build();
    return state.applyBatch(batch, ShardListener.NONE).getFirst().map(Reply::buildResult);
  }
}
