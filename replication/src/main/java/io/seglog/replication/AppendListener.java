package io.seglog.replication;

import io.seglog.protocol.message.Failure;

/** Receives the results of appends. The tag lets one instance serve a request or a connection. */
public interface AppendListener {
  /** The batch, or the original of which it is a retry, is durable on two replicas. */
  void onAppendCommitted(int tag, long baseOffset, LeaderRange range);

  void onAppendFailed(int tag, Failure failure);

  /**
   * Called before the first batch of a producer's higher epoch is stored. Returning false withdraws
   * the append, which then gets no result.
   *
   * @param retainedOffsets the base offsets of the producer's last batches, oldest first; not empty
   * @param idleSeconds the time since the last of them was stored
   */
  default boolean admitNewEpoch(
      int tag, LeaderRange range, long[] retainedOffsets, int idleSeconds) {
    return true;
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
   * The result of an append that was not stored because of its {@link #getBatchOrder}. The producer
   * must send the batch again, after all earlier ones.
   */
  default void onResendRequired(int tag, LeaderRange range) {
    throw new AssertionError("tag=" + tag + " has an unchecked order, which requires no resend");
  }

  /** Precedes the result of a batch that is stored with {@code LogAppendTime}. */
  default void onAppendTime(int tag, long timeMillis) {}
}
