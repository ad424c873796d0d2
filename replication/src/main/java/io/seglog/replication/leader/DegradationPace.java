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

  // Ranges without appends roll during this part of a verdict.
  private static final double QUIET_START_SECONDS = 120;
  private static final double QUIET_DURATION_SECONDS = 240;

  private final Clock clock;
  private final Map<Integer, Long> startNanosByBrokerId = new HashMap<>();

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

  /**
   * Returns whether {@code range} should leave the degraded {@code broker}, because an append is
   * expected before the verdict ends. An unconnectable broker would fail even the first one.
   */
  boolean isRollDue(Member broker, RangeLeaderStateMachine range) {
    long nowNanos = clock.getNanoTime();
    double ageSeconds =
        (double)
                (nowNanos
                    - startNanosByBrokerId.computeIfAbsent(broker.getBrokerId(), _ -> nowNanos))
            / (double) TimeUnit.SECONDS.toNanos(1);
    double fraction = (double) (Hashes.mixBits(range.getRangeId().hashCode()) & 0xffff) / 0x10000;
    return broker.load().getUnconnectable()
        || range.getLoad().writtenShare() * (MIN_REMAINING_SECONDS + ageSeconds) >= 1
        || ageSeconds >= QUIET_START_SECONDS + fraction * QUIET_DURATION_SECONDS;
  }
}
