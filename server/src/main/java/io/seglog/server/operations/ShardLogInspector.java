package io.seglog.server.operations;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.health.ShardReplicaSets;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.hosting.ShardHost;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InspectShardLogsRequest;
import io.seglog.protocol.message.InspectShardLogsResponse;
import io.seglog.protocol.message.ShardLogInspection;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.runtime.EventLoop;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells from the local Raft logs whether shards need a data directory. After all voters have
 * restarted, a shard has no quorum until that directory returns or is excluded, so it cannot tell.
 */
final class ShardLogInspector {
  static final RpcMethod<InspectShardLogsRequest, InspectShardLogsResponse> INSPECT_SHARD_LOGS =
      new RpcMethod<>(
          MessageType.INSPECT_SHARD_LOGS,
          InspectShardLogsRequest.parser(),
          InspectShardLogsResponse.parser());

  private static final Logger LOG = LoggerFactory.getLogger(ShardLogInspector.class);

  private record Replay(LogPosition lastPosition, ShardReplicaSets replicaSets) {}

  private final ShardHost shardHost;
  private final EventLoop eventLoop;
  private final Executor worker;
  private final ReplicaClassifier classifier;

  /** A request can time out during a long replay. Its repetition then finds the result here. */
  private final Map<Integer, Replay> replaysByShard = new HashMap<>();

  private boolean replaying;

  ShardLogInspector(Broker broker) {
    ControlLoop control = broker.controlLoop();
    shardHost = control.shardHost();
    eventLoop = broker.getEventLoop();
    worker = broker.context().host().createWorker("shard-log-replay");
    classifier =
        new ReplicaClassifier(
            control.membership(), control.environment().clock(), broker.context().settings());
  }

  void inspectLogs(
      InspectShardLogsRequest request, Consumer<Result<InspectShardLogsResponse>> callback) {
    if (replaying) {
      // Each replay holds a second copy of a shard's state.
      callback.accept(Result.ofFailure(ErrorCode.OVERLOADED, "a shard's log is being replayed"));
    } else {
      replaying = true;
      inspectFrom(0, request, InspectShardLogsResponse.newBuilder(), callback);
    }
  }

  private void inspectFrom(
      int index,
      InspectShardLogsRequest request,
      InspectShardLogsResponse.Builder response,
      Consumer<Result<InspectShardLogsResponse>> callback) {
    if (index == request.getShardIdsCount()) {
      replaying = false;
      callback.accept(Result.ofValue(response.build()));
      return;
    }
    int shardId = request.getShardIds(index);
    replayLog(
        shardId,
        eventLoop.bindCallback(result -> {
          result.ifPresent(replay -> {
            replaysByShard.put(shardId, replay);
            response.addShards(
                ShardLogInspection.newBuilder()
                    .setShardId(shardId)
                    .setLastPosition(replay.lastPosition)
                    .setNeedsStorage(
                        replay.replicaSets.needsStorage(request.getStorageId(), classifier)));
          });
          inspectFrom(index + 1, request, response, callback);
        }));
  }

  /** {@code callback} may run on the worker. */
  private void replayLog(int shardId, Consumer<Optional<Replay>> callback) {
    Optional<LogPosition> position = shardHost.findLastPosition(shardId);
    Optional<Replay> cached =
        Optional.ofNullable(replaysByShard.get(shardId))
            .filter(replay -> position.equals(Optional.of(replay.lastPosition)));
    if (position.isEmpty() || cached.isPresent()) {
      callback.accept(cached);
      return;
    }
    CapturedLog log = shardHost.captureLog(shardId).orElseThrow();
    worker.execute(() -> {
      Optional<Replay> replay = Optional.empty();
      try {
        replay =
            Optional.of(
                new Replay(position.orElseThrow(), ShardReplicaSets.replayLog(shardId, log)));
      } catch (InvalidProtocolBufferException | RuntimeException | AssertionError e) {
        LOG.warn("cannot replay the log of shardId={}", shardId, e);
      }
      callback.accept(replay);
    });
  }
}
