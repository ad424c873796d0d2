package io.seglog.replication.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Clock;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class WindowControllerTest {
  private static final long MAX_WINDOW_COST = 8 << 20;
  private static final long PEAK_BYTES_PER_MILLISECOND = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final Clock clock = simulator.createEnvironment("broker").clock();
  private final ThroughputMeter throughput = new ThroughputMeter();
  private final SharedTarget sharedTarget = new SharedTarget();
  private final WindowController controller =
      new WindowController(clock, throughput, sharedTarget, 0, MAX_WINDOW_COST);

  @Test
  void shrinksWindowOnlyWhileBrokerIsNearItsPeakRate() {
    throughput.addBytes(1000 * PEAK_BYTES_PER_MILLISECOND);
    throughput.completePeriod(Duration.ofSeconds(1).toNanos());
    // Covers the first two probes, and ends just after the third.
    runFlood(2500, 1, PEAK_BYTES_PER_MILLISECOND);
    assertThat(controller.getWindowCost()).isEqualTo(MAX_WINDOW_COST);

    runFlood(500, 50, PEAK_BYTES_PER_MILLISECOND / 2);
    assertThat(controller.getWindowCost()).isEqualTo(MAX_WINDOW_COST);

    runFlood(500, 50, PEAK_BYTES_PER_MILLISECOND);
    assertThat(controller.getWindowCost()).isLessThan(MAX_WINDOW_COST / 4);
  }

  @Test
  void opensWindowBehindQueuesOfLeadersWithHigherTarget() {
    runFlood(200, 2, 0);
    sharedTarget.recordFollowerTarget(50_000);
    sharedTarget.onTick(controller.getOwnTargetNanos());

    runFlood(1000, 25, 0);

    assertThat(controller.getWindowCost()).isGreaterThan(10 * WindowController.MIN_WINDOW_COST);
  }

  @Test
  void probesRarelyWhileLatencyIsLong() {
    runFlood(2000, 200, 0);

    assertThat(runFlood(64_000, 200, 0)).isBetween(1, 64_000 / 16);
  }

  /** Returns the milliseconds in which the window was minimal. */
  private int runFlood(int durationMillis, int latencyMillis, long bytesPerMillisecond) {
    int minimalMillis = 0;
    for (int index = 0; index < durationMillis; index++) {
      simulator.runFor(Duration.ofMillis(1));
      long nowNanos = clock.getNanoTime();
      throughput.addBytes(bytesPerMillisecond);
      controller.recordWait();
      controller.recordLatency(nowNanos - Duration.ofMillis(latencyMillis).toNanos(), nowNanos);
      minimalMillis += controller.getWindowCost() == WindowController.MIN_WINDOW_COST ? 1 : 0;
    }
    return minimalMillis;
  }
}
