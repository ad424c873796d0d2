package io.seglog.groups.coordinator;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed commit or deletion from outside a group from undoing a later change, in one
 * topic. Such a request has no member to fence. Its send time is a lower bound, on the
 * coordinator's monotonic clock.
 */
final class CommitOrder {
  static final Failure OVERTAKEN =
      Failures.create(
          ErrorCode.STALE_EPOCH, "a later change of the offsets may have overtaken this request");

  /**
   * The end of the changes whose send times are unknown, such as those of another coordinator.
   *
   * @param nanos a time after their last write
   * @param idleMillis how long before {@code nanos} that write was, on the shard's clock
   */
  record Takeover(long nanos, long idleMillis) {
    boolean mayOvertake(CommitSendTime sendTime) {
      long toleranceNanos =
          sendTime.getUsesShardClock() ? TimeUnit.MILLISECONDS.toNanos(idleMillis) : 0;
      return nanos - sendTime.getNanos() > toleranceNanos;
    }
  }

  /** An admitted change. Changes with equal {@code sendTimeNanos} are from one sender, in order. */
  private record Write(long sendTimeNanos, long admittedNanos) {
    /**
     * A client that repeats no request would fail whenever it uses an old connection, so only a
     * newer send time counts against it.
     */
    boolean mayOvertake(CommitSendTime sendTime) {
      long boundNanos = sendTime.getUsesShardClock() ? sendTimeNanos : admittedNanos;
      return sendTime.getNanos() != sendTimeNanos && sendTime.getNanos() - boundNanos < 0;
    }
  }

  private static final int BASE_SIZE_BYTES = 256;
  private static final int WRITE_SIZE_BYTES = 96;

  private final Map<Integer, Write> writesByRange = new HashMap<>();
  private final Map<Integer, Write> deletionsByRange = new HashMap<>();

  /** When a transaction without a member last wrote each range. */
  private final Map<Integer, Long> transactionNanosByRange = new HashMap<>();

  private final @Nullable Takeover takeover;
  private @Nullable Write deletion;
  private @Nullable Long recreationNanos;
  private @Nullable Long memberCommitNanos;

  CommitOrder(@Nullable Takeover takeover) {
    this.takeover = takeover;
  }

  /** Records a commit, or returns false if a later change may have written one of its ranges. */
  boolean admitCommit(CommitSendTime sendTime, List<CommittedOffset> offsets, long nowNanos) {
    if (isTopicChangedAfter(sendTime)
        || offsets.stream().anyMatch(offset -> isRangeChangedAfter(sendTime, offset))) {
      return false;
    }
    var write = new Write(sendTime.getNanos(), nowNanos);
    for (CommittedOffset offset : offsets) {
      (offset.hasOffset() ? writesByRange : deletionsByRange).put(offset.getRangeIndex(), write);
    }
    return true;
  }

  /** Returns whether no later change may have written a range. */
  boolean allowsDeletion(CommitSendTime sendTime) {
    return !isTopicChangedAfter(sendTime)
        && transactionNanosByRange.values().stream().noneMatch(nanos -> mayFollow(nanos, sendTime))
        && (sendTime.getUsesShardClock()
            || Stream.concat(writesByRange.values().stream(), deletionsByRange.values().stream())
                .noneMatch(write -> write.mayOvertake(sendTime)));
  }

  void recordDeletion(CommitSendTime sendTime, long nowNanos) {
    deletion = new Write(sendTime.getNanos(), nowNanos);
  }

  void recordRecreation(long nowNanos) {
    recreationNanos = nowNanos;
  }

  void recordMemberCommit(long nowNanos) {
    memberCommitNanos = nowNanos;
  }

  void recordTransaction(List<CommittedOffset> offsets, long nowNanos) {
    offsets.forEach(offset -> transactionNanosByRange.put(offset.getRangeIndex(), nowNanos));
  }

  long estimateSizeBytes() {
    return BASE_SIZE_BYTES
        + (long) WRITE_SIZE_BYTES
            * (writesByRange.size() + deletionsByRange.size() + transactionNanosByRange.size());
  }

  /**
   * As for a group's deletion, only another deletion fences an offset's deletion by a client that
   * repeats no request.
   */
  private boolean isRangeChangedAfter(CommitSendTime sendTime, CommittedOffset offset) {
    return mayOvertake(deletionsByRange.get(offset.getRangeIndex()), sendTime)
        || mayFollow(transactionNanosByRange.get(offset.getRangeIndex()), sendTime)
        || ((offset.hasOffset() || !sendTime.getUsesShardClock())
            && mayOvertake(writesByRange.get(offset.getRangeIndex()), sendTime));
  }

  private static boolean mayOvertake(@Nullable Write write, CommitSendTime sendTime) {
    return write != null && write.mayOvertake(sendTime);
  }

  private boolean isTopicChangedAfter(CommitSendTime sendTime) {
    return (takeover != null && takeover.mayOvertake(sendTime))
        || (recreationNanos != null
            && !sendTime.getIsOfConnection()
            && sendTime.getNanos() - recreationNanos < 0)
        || mayOvertake(deletion, sendTime)
        || mayFollow(memberCommitNanos, sendTime);
  }

  /** A consumer's commit fences no client that repeats no request. */
  private static boolean mayFollow(@Nullable Long commitNanos, CommitSendTime sendTime) {
    return commitNanos != null
        && !sendTime.getUsesShardClock()
        && sendTime.getNanos() - commitNanos < 0;
  }
}
