package io.seglog.replication;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import java.util.function.Consumer;

/**
 * A range that this data loop leads. The instance stays valid across rolls that keep the leader.
 */
public interface LeaderRange extends ReadableRange {
  String getTopicName();

  /** Returns the greatest committed timestamp of the active segment, or -1. */
  long getActiveMaxTimestamp();

  /** Returns whether this broker has recovered a segment of the range in the last few seconds. */
  boolean isRecentlyRecovered();

  /**
   * Reports a commit offset that covers every append acknowledged before this call, by any broker.
   * Confirms leadership with a follower, or with the shard if no segment is active.
   */
  void confirmCommitOffset(Consumer<Result<Long>> callback);

  /**
   * Runs {@code callback}, possibly inline, once the last stable offset reflects the transactions
   * that ended before this call. It waits at most a second for their outcomes and markers.
   */
  void resolveTransactions(Runnable callback);

  /**
   * Returns whether the last stable offset is held by a transaction that has ended without a
   * committed marker, or whose outcome is unknown.
   */
  boolean isAwaitingMarker();

  /**
   * Fences the producer of a transaction of this range unless that has ended, as its timeout would.
   * Reports the outcome, or a temporary failure.
   */
  void abortTransaction(TransactionKey key, Consumer<Result<TransactionOutcome>> callback);
}
