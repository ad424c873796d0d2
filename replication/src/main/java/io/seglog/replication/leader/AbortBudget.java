package io.seglog.replication.leader;

import io.seglog.membership.Membership;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.producer.Transaction;
import io.seglog.replication.producer.TransactionTable;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the aborts of the active segments that one data loop leads. Every replica keeps those on
 * its heap until the seal. At the soft limit, the ranges with more than an equal share roll. At the
 * hard limit, they also open no transaction, because their rolls lag or are impossible. Markers and
 * the batches of open transactions are never refused.
 */
final class AbortBudget {
  /** The soft limit is this fraction of {@code producer.state.bytes}, which is the hard limit. */
  private static final int SOFT_LIMIT_DIVISOR = 2;

  /** The limits shrink by this factor for a range with a replica at {@code state.bytes}. */
  private static final int EXHAUSTED_DIVISOR = 16;

  private static final int RETRY_DELAY_MILLIS = 1000;

  private final Membership membership;
  private final long softLimitCount;
  private long totalCount;

  /** The ranges that have an abort. */
  private int rangeCount;

  AbortBudget(DataLoopContext loop) {
    membership = loop.membership();
    softLimitCount =
        loop.settings().getValue(ReplicationSettings.PRODUCER_STATE_BYTES)
            / SOFT_LIMIT_DIVISOR
            / TransactionTable.ABORT_HEAP_BYTES;
  }

  static int countAborts(RangeLeaderStateMachine range) {
    TransactionTable table = range.getTransactions();
    return table == null ? 0 : table.getAborts().size();
  }

  /** Replaces one range's part of the total. */
  void updateCount(int oldCount, int newCount) {
    totalCount += newCount - oldCount;
    rangeCount += Integer.signum(newCount) - Integer.signum(oldCount);
  }

  /**
   * A seal with few aborts only moves them to the shard. At the limit on segments, a roll would add
   * state that outlasts the load.
   */
  boolean shouldRoll(RangeLeaderStateMachine range) {
    int abortCount = countAborts(range);
    if (abortCount <= AbortedIntervals.MAX_LISTED_COUNT) {
      return false;
    }
    long limitCount = computeSoftLimitCount(range);
    return totalCount >= limitCount
        && abortCount >= computeShare(limitCount)
        && !range.isAtSegmentLimit();
  }

  /** Returns why the transactional {@code batch} must be refused, or null. */
  @Nullable Failure checkBatch(RangeLeaderStateMachine range, BatchView batch) {
    TransactionTable table = range.getTransactions();
    if (table == null || totalCount < softLimitCount / EXHAUSTED_DIVISOR) {
      return null;
    }
    Transaction latest = table.findTransaction(batch.getProducerId());
    if (latest != null && latest.isOpen()) {
      return null;
    }
    int abortCount = countAborts(range);
    long limitCount = computeSoftLimitCount(range);
    // No roll relieves a range with few aborts, so it waits only if memory is also exhausted.
    boolean isRefused =
        abortCount > computeShare(limitCount)
            && (abortCount > AbortedIntervals.MAX_LISTED_COUNT
                ? totalCount >= SOFT_LIMIT_DIVISOR * limitCount
                : totalCount >= SOFT_LIMIT_DIVISOR * softLimitCount && hasExhaustedReplica(range));
    return isRefused
        ? Failures.createOverloaded(
            "a new transaction is refused until the range's segment rolls: it has abortCount=%d of the leader's %d, the limit of producer.state.bytes or state.bytes"
                .formatted(abortCount, totalCount),
            RETRY_DELAY_MILLIS)
        : null;
  }

  private long computeShare(long limitCount) {
    return limitCount / Math.max(1, rangeCount);
  }

  private long computeSoftLimitCount(RangeLeaderStateMachine range) {
    return hasExhaustedReplica(range) ? softLimitCount / EXHAUSTED_DIVISOR : softLimitCount;
  }

  private boolean hasExhaustedReplica(RangeLeaderStateMachine range) {
    return membership.isMemoryExhausted()
        || new FollowerMemory(membership).findFullHeapRatio(range).isPresent();
  }
}
