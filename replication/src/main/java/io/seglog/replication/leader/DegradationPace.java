package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.protocol.Hashes;
import io.seglog.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when each range rolls away from a degraded broker. A roll costs far more than an append,
 * and most verdicts are short, so the rolls follow the traffic that they relieve.
 */
final class DegradationPace {
  /** A verdict is expected to last for this long, plus as long as it has lasted. */
  private static final double MIN_REMAINING_SECONDS = 10;

  /**
   * Many rarely written ranges together make a percentile slow, and the history of one does not
   * predict its next append. A leader hands all of them over once one in this many expects one.
   */
  private static final int MAX_HANDOVERS_PER_APPEND = 6;

  // Ranges without appends roll during this part of a verdict.
  private static final double QUIET_START_SECONDS = 120;
  private static final double QUIET_DURATION_SECONDS = 240;

  private final Clock clock;
  private final Map<Integer, Long> startNanosByBrokerId = new HashMap<>();

  // The ranges that the running sweep leaves on this degraded leader, and their mean in the last.
  private int keptRangeCount;
  private double keptWrittenShareSum;
  private double meanKeptWrittenShare;

  DegradationPace(Clock clock) {
    this.clock = clock;
  }

  void recordMember(Member member) {
    if (member.isDegraded() && !member.isDead()) {
      startNanosByBrokerId.putIfAbsent(member.getBrokerId(), clock.getNanoTime());
    } else {
      startNanosByBrokerId.remove(member.getBrokerId());
    }
  }

  void startSweep() {
    meanKeptWrittenShare = keptWrittenShareSum / Math.max(1, keptRangeCount);
    keptRangeCount = 0;
    keptWrittenShareSum = 0;
  }

  /**
   * As {@link #isRollDue}, for the degraded {@code local} leader. Runs once per range and sweep.
   */
  boolean isHandoverDue(Member local, RangeLeaderStateMachine range) {
    if (isRollDue(local, range)) {
      return true;
    }
    keptRangeCount++;
    keptWrittenShareSum += range.getLoad().writtenShare();
    return MAX_HANDOVERS_PER_APPEND
            * meanKeptWrittenShare
            * (MIN_REMAINING_SECONDS + getAgeSeconds(local))
        >= 1;
  }

  /**
   * Returns whether {@code range} should leave the degraded {@code broker}, because an append is
   * expected before the verdict ends. An unconnectable broker would fail even the first one.
   */
  boolean isRollDue(Member broker, RangeLeaderStateMachine range) {
    double ageSeconds = getAgeSeconds(broker);
    double fraction = (double) (Hashes.mixBits(range.getRangeId().hashCode()) & 0xffff) / 0x10000;
    return broker.load().getUnconnectable()
        || range.getLoad().writtenShare() * (MIN_REMAINING_SECONDS + ageSeconds) >= 1
        || ageSeconds >= QUIET_START_SECONDS + fraction * QUIET_DURATION_SECONDS;
  }

  private double getAgeSeconds(Member broker) {
    long nowNanos = clock.getNanoTime();
    long startNanos = startNanosByBrokerId.computeIfAbsent(broker.getBrokerId(), _ -> nowNanos);
    return (double) (nowNanos - startNanos) / (double) TimeUnit.SECONDS.toNanos(1);
  }
}
