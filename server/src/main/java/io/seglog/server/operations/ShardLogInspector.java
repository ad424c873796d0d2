package io.seglog.server.operations;

import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.health.ShardReplicaSets;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.hosting.ShardHost;
import io.seglog.metadata.leader.ShardServer;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InspectShardLogsRequest;
import io.seglog.protocol.message.InspectShardLogsResponse;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardLogInspection;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.runtime.Clock;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.ControlLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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

  /** Spans a few polls of {@link DiskReplacement}. */
  private static final long CONFIRMATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * A replay may use this fraction beyond {@code state.bytes}, so that a full broker can run it.
   */
  private static final int REPLAY_RESERVE_DIVISOR = 4;

  private record Replay(LogPosition lastPosition, int lastHash, ShardReplicaSets replicaSets) {}

  private final ShardHost shardHost;
  private final ShardServer shardServer;
  private final MemoryTree memory;
  private final long limitBytes;
  private final EventLoop eventLoop;
  private final Executor worker;
  private final ReplicaClassifier classifier;
  private final CopyVerifier copyVerifier;
  private final Clock clock;

  /** A request can time out during a long replay. Its repetition then finds the result here. */
  private final Map<Integer, Replay> replaysByShard = new HashMap<>();

  /**
   * The processes that confirmed the other copies of a replay's sealed segments. They are asked
   * again for each request, unless a recent one was so slow that it may have timed out.
   */
  private final Map<Integer, Set<BrokerIdentity>> holdersByShard = new HashMap<>();

  private long lastSlowRequestNanos;
  private long inspectionCount;
  private boolean replaying;
  private boolean refusalLogged;

  ShardLogInspector(Broker broker, CopyVerifier copyVerifier) {
    this.copyVerifier = copyVerifier;
    ControlLoop control = broker.controlLoop();
    clock = control.environment().clock();
    lastSlowRequestNanos = clock.getNanoTime() - CONFIRMATION_LIFETIME_NANOS;
    shardHost = control.shardHost();
    shardServer = control.shardServer();
    memory = control.environment().memory();
    long stateBytes = broker.context().settings().getValue(BrokerSettings.STATE_BYTES);
    limitBytes =
        stateBytes + Math.min(stateBytes / REPLAY_RESERVE_DIVISOR, Long.MAX_VALUE - stateBytes);
    eventLoop = broker.getEventLoop();
    control
        .environment()
        .metrics()
        .registerGauge(
            "shard_cached_replays",
            "Shards whose segment lists are kept for a disk replacement.",
            replaysByShard::size);
    worker = broker.context().host().createWorker("shard-log-replay");
    classifier =
        new ReplicaClassifier(
            control.membership(), control.environment().clock(), broker.context().settings());
  }

  static InspectShardLogsRequest.Builder createRequest(long storageId, List<ShardInfo> shards) {
    var request = InspectShardLogsRequest.newBuilder().setStorageId(storageId);
    shards.forEach(
        shard -> request.addShardIds(shard.getShardId()).addLastHashes(shard.getLastHash()));
    return request;
  }

  void inspectLogs(
      InspectShardLogsRequest request, Consumer<Result<InspectShardLogsResponse>> callback) {
    if (replaying) {
      // Each replay holds a second copy of a shard's state.
      callback.accept(Result.ofFailure(ErrorCode.OVERLOADED, "a shard's log is being replayed"));
    } else if (!request.getShardIdsList().stream().allMatch(this::checkReplayMemory)) {
      // An answer without that shard would leave the decision to a voter with an older log.
      callback.accept(
          Result.ofFailure(ErrorCode.OVERLOADED, "state.bytes leaves no memory for a replay"));
    } else {
      replaying = true;
      long inspectionNumber = ++inspectionCount;
      long startNanos = clock.getNanoTime();
      if (startNanos - lastSlowRequestNanos >= CONFIRMATION_LIFETIME_NANOS) {
        holdersByShard.clear();
      }
      inspectFrom(
          0,
          request,
          InspectShardLogsResponse.newBuilder(),
          result -> {
            if (clock.getNanoTime() - startNanos > BrokerCaller.TIMEOUT_NANOS / 2) {
              lastSlowRequestNanos = clock.getNanoTime();
            }
            eventLoop.schedule(CONFIRMATION_LIFETIME_NANOS, () -> releaseReplays(inspectionNumber));
            callback.accept(result);
          });
    }
  }

  /**
   * A replay holds a copy of the state, and what the later commands add. The reserve for a snapshot
   * covers the encoded state.
   */
  private boolean checkReplayMemory(int shardId) {
    long replayBytes = shardServer.estimateStateBytes(shardId) + shardHost.getLogSizeBytes(shardId);
    long stateBytes = memory.getUsedBytes(MemoryKind.STATE);
    boolean fits = stateBytes + replayBytes <= limitBytes;
    if (!fits && !refusalLogged) {
      refusalLogged = true;
      LOG.warn(
          "cannot replay the log of shardId={}: replayBytes={} and stateBytes={} exceed"
              + " limitBytes={}, which follows from state.bytes; raise the heap, or run seglog"
              + " broker declare-lost if the missing disk is gone for good",
          shardId,
          replayBytes,
          stateBytes,
          limitBytes);
    }
    return fits;
  }

  /** Frees the segment lists, unless a later inspection has started. */
  private void releaseReplays(long inspectionNumber) {
    if (inspectionNumber == inspectionCount) {
      replaysByShard.clear();
      holdersByShard.clear();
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
    Runnable inspectNext = () -> inspectFrom(index + 1, request, response, callback);
    replayLog(
        shardId,
        request.getLastHashes(index),
        request.getStorageId(),
        eventLoop.bindCallback(result ->
            result.ifPresentOrElse(
                replay -> {
                  replaysByShard.put(shardId, replay);
                  ShardLogInspection.Builder inspection =
                      response
                          .addShardsBuilder()
                          .setShardId(shardId)
                          .setLastPosition(replay.lastPosition);
                  if (request.hasExclusion()) {
                    inspection.setExclusionEffect(
                        replay.replicaSets.computeExclusionEffect(
                            request.getExclusion(), classifier.membership()));
                    inspectNext.run();
                    return;
                  }
                  checkStorageNeeded(
                      shardId,
                      replay.replicaSets,
                      needsStorage -> {
                        inspection.setNeedsStorage(needsStorage);
                        inspectNext.run();
                      });
                },
                inspectNext)));
  }

  private void checkStorageNeeded(int shardId, ShardReplicaSets sets, Consumer<Boolean> callback) {
    Set<BrokerIdentity> knownHolders = holdersByShard.get(shardId);
    if (sets.needsStorage(classifier)) {
      callback.accept(true);
    } else if (knownHolders != null
        && knownHolders.stream()
            .allMatch(holder -> classifier.isRunning(holder) && classifier.isReadable(holder))) {
      callback.accept(false);
    } else {
      copyVerifier.verifyCopies(
          sets.listOtherCopies(classifier),
          result -> {
            result.ifPresent(holders -> holdersByShard.put(shardId, holders));
            callback.accept(result.isEmpty());
          });
    }
  }

  /** {@code callback} may run on the worker. */
  private void replayLog(
      int shardId, int lastHash, long storageId, Consumer<Optional<Replay>> callback) {
    Optional<LogPosition> position = shardHost.findLastPosition(shardId);
    Optional<Replay> cached =
        Optional.ofNullable(replaysByShard.get(shardId))
            .filter(replay ->
                replay.replicaSets.storageId() == storageId && replay.lastHash == lastHash)
            .filter(replay -> position.equals(Optional.of(replay.lastPosition)));
    if (position.isEmpty() || cached.isPresent()) {
      callback.accept(cached);
      return;
    }
    holdersByShard.remove(shardId);
    CapturedLog log = shardHost.captureLog(shardId).orElseThrow();
    worker.execute(() -> {
      Optional<Replay> replay = Optional.empty();
      try {
        replay =
            Optional.of(
                new Replay(
                    position.orElseThrow(),
                    lastHash,
                    ShardReplicaSets.replayLog(shardId, lastHash, log, storageId)));
      } catch (RuntimeException | AssertionError e) {
        LOG.warn("cannot replay the log of shardId={}", shardId, e);
      }
      callback.accept(replay);
    });
  }
}
