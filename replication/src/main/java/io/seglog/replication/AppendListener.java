package io.seglog.replication;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.RetainedBatches;
import io.seglog.replication.producer.SequenceStatus;
import org.jspecify.annotations.Nullable;

/** Receives the results of appends. The tag lets one instance serve a request or a connection. */
public interface AppendListener {
  /** The batch, or the original of which it is a retry, is durable on two replicas. */
  void onAppendCommitted(int tag, long baseOffset, LeaderRange range);

  void onAppendFailed(int tag, Failure failure);

  /**
   * The result of a batch that the leader has written at {@code baseOffset} of the segment with
   * {@code epoch}, and will not commit. It is stored if and only if that segment's seal includes
   * it.
   */
  default void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
    onAppendFailed(tag, failure);
  }

  /**
   * Called before the first batch of a producer's higher epoch is stored, or refused for a quota or
   * the topic's config. Returning false withdraws the append, which then gets no result.
   */
  default boolean admitNewEpoch(int tag, LeaderRange range, RetainedBatches retained) {
    return true;
  }

  /**
   * Returns the status by which the leader handles {@code batch}, whose sequence alone has {@code
   * status} in {@code producers}. Returning null withdraws the append, which then gets no result.
   * It may be called more than once for an append, and must not change {@code producers}.
   */
  default @Nullable SequenceStatus reviseSequenceStatus(
      int tag, LeaderRange range, BatchView batch, SequenceStatus status, ProducerTable producers) {
    return status;
  }

  /** Identifies the writer of a batch to placement, equally for all ranges and brokers. */
  default long getWriterKey(long producerId) {
    return producerId;
  }

  /** Returns whether the client is known to be in this broker's data center. */
  default boolean isClientNearby() {
    return false;
  }

  /** Returns whether the append waits if its range has no writable segment. Otherwise it fails. */
  default boolean mayAwaitSegment(int tag) {
    return true;
  }

  default BatchOrder getBatchOrder(int tag) {
    return BatchOrder.UNCHECKED;
  }

  /**
   * Returns whether the producer continues its sequence after a batch that it has given up. Its
   * {@link BatchOrder#OLDEST} batch may then follow a gap.
   */
  default boolean maySkipSequences(int tag) {
    return false;
  }

  /**
   * The result of an append that was not stored because of its {@link #getBatchOrder}. The producer
   * must send the batch again, after all earlier ones.
   */
  default void onResendRequired(int tag, LeaderRange range) {
    throw new AssertionError("tag=" + tag + " has an unchecked order, which requires no resend");
  }

  /** Precedes the result of a batch that is stored with {@code LogAppendTime}. */
  default void onAppendTime(int tag, long timeMillis) {}
}
