package io.seglog.replication.leader;

import io.seglog.metadata.MetadataService;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.replication.peer.PeerContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The shard operations of a leader. A failure is definite only if the range does not exist, or a
 * seal is invalid. Otherwise it has a retryable code that tells a client that its own request had
 * no effect. A read or a seal times out only if its shard is silent, and not while it has a
 * backlog.
 */
final class ShardCalls {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final MetadataService metadata;
  private final PeerContext context;
  private final Map<Integer, ShardActivity> activitiesByShard = new HashMap<>();
  private final ShardLatency.Baseline urgentBaseline = new ShardLatency.Baseline();
  private final ShardLatency.Baseline deferrableBaseline = new ShardLatency.Baseline();

  private long successCount;

  /** One operation, which has one result although it may be sent twice. */
  final class Call {
    private final RangeId rangeId;
    private final Operation.Builder operation;
    private final long timeoutNanos;
    private final Consumer<Result<RangeState>> callback;
    private boolean isDone;

    private Call(
        RangeId rangeId,
        Operation.Builder operation,
        long timeoutNanos,
        Consumer<Result<RangeState>> callback) {
      this.rangeId = rangeId;
      this.operation = operation;
      this.timeoutNanos = timeoutNanos;
      this.callback = callback;
    }

    /** Sends a deferrable operation again, as one for which an append waits. */
    void prioritize() {
      if (operation.getDeferrable() && !isDone) {
        start(/* deferrable= */ false);
      }
    }

    private Call start(boolean deferrable) {
      long startNanos = getNanoTime();
      submitOperation(
          rangeId,
          operation.setDeferrable(deferrable),
          timeoutNanos,
          result -> {
            // A failure shows an outage, whose end starts the skipped rolls at once.
            if (result.isSuccess()) {
              getActivity(rangeId)
                  .latency
                  .recordOperation(
                      deferrable ? deferrableBaseline : urgentBaseline, startNanos, getNanoTime());
            }
            boolean isLastCopy = deferrable == operation.getDeferrable();
            if (!isDone && (result.isSuccess() || isLastCopy)) {
              isDone = true;
              callback.accept(result);
            }
          });
      return this;
    }
  }

  ShardCalls(PeerContext context) {
    this.context = context;
    metadata = context.loop().metadata();
  }

  ShardActivity getActivity(RangeId rangeId) {
    return activitiesByShard.computeIfAbsent(
        metadata.getShardId(rangeId.getTopicId().getNameHash()), _ -> new ShardActivity(context));
  }

  /** Returns whether an optional roll of {@code rangeId} should wait, because its shard is slow. */
  boolean defersRolls(RangeId rangeId) {
    return getActivity(rangeId).latency.defersRolls(getNanoTime());
  }

  /** Returns how many operations any shard has executed for this loop. */
  long getSuccessCount() {
    return successCount;
  }

  /** Omits the ranges of unavailable shards. */
  long countRangesInTransition() {
    return activitiesByShard.values().stream()
        .filter(activity -> !activity.availability.isUnavailable())
        .mapToLong(activity -> activity.transitionCount)
        .sum();
  }

  void getRange(RangeId rangeId, Consumer<Result<RangeState>> callback) {
    getRange(rangeId, /* deferrable= */ false, callback);
  }

  Call getRange(RangeId rangeId, boolean deferrable, Consumer<Result<RangeState>> callback) {
    var request = GetRange.newBuilder().setRange(rangeId.toKey());
    return new Call(rangeId, Operation.newBuilder().setGetRange(request), TIMEOUT_NANOS, callback)
        .start(deferrable);
  }

  /** Reads a range, with the applied end of the segment if it is sealed. */
  Call getAppliedSeal(
      SegmentId segmentId, boolean deferrable, Consumer<Result<RangeState>> callback) {
    RangeId rangeId = segmentId.rangeId();
    var request = GetRange.newBuilder().setRange(rangeId.toKey()).setSealedEpoch(segmentId.epoch());
    return new Call(rangeId, Operation.newBuilder().setGetRange(request), TIMEOUT_NANOS, callback)
        .start(deferrable);
  }

  void sealAndOpen(SealAndOpen command, Consumer<Result<RangeState>> callback) {
    sealAndOpen(command, /* deferrable= */ false, TIMEOUT_NANOS, callback);
  }

  Call sealAndOpen(
      SealAndOpen command,
      boolean deferrable,
      long timeoutNanos,
      Consumer<Result<RangeState>> callback) {
    RangeId rangeId = RangeId.fromKey(command.getRange());
    return new Call(rangeId, Operation.newBuilder().setSealAndOpen(command), timeoutNanos, callback)
        .start(deferrable);
  }

  /** Ignores a failure, because the shard then orders a repair. */
  void markReplicaComplete(SegmentId segmentId, BrokerIdentity replica) {
    var update = UpdateReplica.newBuilder().setComplete(true);
    update.getReplicaBuilder().setSegment(segmentId.toKey()).setBroker(replica);
    submitOperation(
        segmentId.rangeId(),
        Operation.newBuilder().setUpdateReplica(update),
        TIMEOUT_NANOS,
        _ -> {});
  }

  private long getNanoTime() {
    return context.loop().environment().clock().getNanoTime();
  }

  private void submitOperation(
      RangeId rangeId,
      Operation.Builder operation,
      long timeoutNanos,
      Consumer<Result<RangeState>> callback) {
    boolean hasSeal = operation.getSealAndOpen().hasSeal();
    metadata.submitOperation(
        operation.setWaitsForBacklog(true).build(),
        timeoutNanos,
        getActivity(rangeId)
            .availability
            .trackOperation(result -> {
              successCount += result.isSuccess() ? 1 : 0;
              callback.accept(convertResult(result, hasSeal));
            }));
  }

  private static Result<RangeState> convertResult(Result<OperationResult> result, boolean hasSeal) {
    if (result.isSuccess() || (hasSeal && result.hasErrorCode(ErrorCode.INVALID_REQUEST))) {
      return result.map(OperationResult::getRange);
    }
    Failure failure = result.getFailure();
    return switch (failure.getCode()) {
      case UNKNOWN_TOPIC,
          UNKNOWN_RANGE,
          OVERLOADED,
          RANGE_UNAVAILABLE,
          REPLICA_UNAVAILABLE,
          SHARD_UNAVAILABLE ->
          Result.ofFailure(failure);
      default -> Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, Failures.formatFailure(failure));
    };
  }
}
