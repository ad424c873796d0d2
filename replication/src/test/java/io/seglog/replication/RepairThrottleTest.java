package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

final class RepairThrottleTest {
  private static final long MIB = 1 << 20;
  private static final long LATENCY_LIMIT_NANOS = Duration.ofMillis(15).toNanos();

  private final Simulator simulator = new Simulator(1);
  private final RepairThrottle throttle =
      new RepairThrottle(
          simulator.createEnvironment("host").clock(), 2000 * MIB, LATENCY_LIMIT_NANOS);

  @Test
  void reachesTheConfiguredLimitWhileAppendsAreFast() {
    copyForSeconds(5, _ -> false);

    assertThat(copyForSeconds(5, _ -> false)).isBetween(1900L, 2010L);
  }

  @Test
  void staysBetweenHalfAndAllOfTheRateThatSlowsAppends() {
    copyForSeconds(5, rate -> rate > 400);

    assertThat(copyForSeconds(20, rate -> rate > 400)).isBetween(200L, 400L);
  }

  @Test
  void keepsTheMinimumRateWhileAppendsAreSlow() {
    copyForSeconds(5, _ -> false);
    copyForSeconds(3, _ -> true);

    assertThat(copyForSeconds(10, _ -> true)).isBetween(31L, 33L);
  }

  @Test
  void limitsTheCountOfSmallCopiesWhileAppendsAreSlow() {
    for (int i = 0; i < 2560; i++) {
      throttle.recordLatency(LATENCY_LIMIT_NANOS + 1);
      simulator.runFor(Duration.ofNanos(throttle.reserveSegment(100)));
    }

    assertThat(Duration.ofNanos(simulator.getNanoTime()).toMillis()).isBetween(9900L, 10_100L);
  }

  @Test
  void restartsFromTheMinimumRateAfterIdleTime() {
    copyForSeconds(5, _ -> false);
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(copyForSeconds(1, _ -> false)).isLessThan(100);
  }

  /** {@code slowsAppends} tests the current rate. Rates are in MiB per second. */
  private long copyForSeconds(int seconds, LongPredicate slowsAppends) {
    long endNanos = simulator.getNanoTime() + Duration.ofSeconds(seconds).toNanos();
    long copiedMebibytes = 0;
    while (simulator.getNanoTime() < endNanos) {
      long delayNanos = Math.max(1, throttle.reserveBytes(MIB));
      simulator.runFor(Duration.ofNanos(delayNanos));
      copiedMebibytes++;
      boolean slow = slowsAppends.test(Duration.ofSeconds(1).toNanos() / delayNanos);
      throttle.recordLatency(slow ? LATENCY_LIMIT_NANOS + 1 : 0);
    }
    return copiedMebibytes / seconds;
  }
}
