package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.ConsumerPositions;
import io.seglog.kafka.cluster.ConsumerPositions.Position;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.Operation;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions of one connection that belong to a deleted topic. A client keeps a position
 * by topic name, so it would skip the first records of a new topic of that name, at any broker.
 * Only one whose position has a leader epoch notices that by itself.
 */
record PositionTracker(
    AdapterContext context, ConsumerPositions positions, KafkaConnection connection) {
  /** Bounds the delay of a redirect by a broker that cannot reach the shard. */
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  enum DeletionState {
    NONE,
    PENDING,
    DELETED
  }

  void storePosition(SessionPartition.Key key, Position position) {
    positions.storePosition(connection, key.topic(), key.index(), position);
  }

  @Nullable Position takePosition(SessionPartition.Key key) {
    return positions.takePosition(connection, key.topic(), key.index());
  }

  /** Returns whether ListOffsets has given the client {@code offset} for this very range. */
  boolean isFoundOffset(RangeId rangeId, long offset) {
    return positions.isFoundOffset(connection, rangeId, offset);
  }

  /**
   * Returns whether a request comes from {@code position}, and its client would keep that offset
   * after a deletion.
   */
  boolean needsResetOnDeletion(Position position, int index, long fetchOffset, int leaderEpoch) {

    boolean validatesPosition =
        leaderEpoch >= 0
            && connection.getProfile().handlesAllRetries()
            && (position.hasRecords()
                || positions.isValidated(connection, position.topicId().getRangeId(index)));
    return !validatesPosition
        && fetchOffset > 0
        && fetchOffset >= position.fetchOffset()
        && fetchOffset <= position.nextOffset();
  }

  /**
   * Reports {@code NONE} also if the shard does not answer, and {@code PENDING} only after a delay.
   * A delete first fences the range, which ends its reads as a failover would.
   */
  void checkDeletion(RangeId rangeId, Consumer<DeletionState> callback) {
    context
        .getMetadata()
        .submitOperation(
            Operation.newBuilder()
                .setGetRange(GetRange.newBuilder().setRange(rangeId.toKey()))
                .build(),
            SHARD_TIMEOUT_NANOS,
            result -> {
              if (result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
                callback.accept(DeletionState.DELETED);
              } else if (result.isSuccess() && result.getValue().getRange().getDeleting()) {
                context
                    .getEventLoop()
                    .schedule(POLL_INTERVAL_NANOS, () -> callback.accept(DeletionState.PENDING));
              } else {
                callback.accept(DeletionState.NONE);
              }
            });
  }
}
