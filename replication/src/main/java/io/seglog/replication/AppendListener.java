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
   */
  default boolean admitNewEpoch(int tag, LeaderRange range, long[] retainedOffsets) {
    return true;
  }

  /** Returns whether the append waits if its range has no writable segment. Otherwise it fails. */
  default boolean mayAwaitSegment(int tag) {
    return true;
  }

  /**
   * Returns whether the producer is known to have no earlier batch that it may still send. A
   * producer without state may then start at any sequence.
   */
  default boolean isOldestPendingBatch(int tag) {
    return false;
  }
}
