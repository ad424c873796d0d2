package io.seglog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos = -7;
  private ThreadTimes times = new ThreadTimes(0, 0);
  private final LoadMeter meter = new LoadMeter(() -> nowNanos, () -> times);

  @Test
  void convergesToSharesOfElapsedTime() {
    LoopLoad load = runIntervals(40, 10, 30);
    assertThat(load.cpuShare()).isCloseTo(0.2, within(0.001));
    assertThat(load.getBusyShare()).isCloseTo(0.8, within(0.001));
    assertThat(load.getContention()).isGreaterThan(0.5);
    assertThat(runIntervals(40, 45, 2).getContention()).isLessThanOrEqualTo(0.5);
  }

  @Test
  void reportsNoScarcityAfterOneLateWakeupOfIdleLoop() {
    assertThat(runIntervals(1, 0, 3).getContention()).isLessThanOrEqualTo(0.5);
  }

  @Test
  void reportsIdleAtFirstCallAfterIdlePeriod() {
    runIntervals(40, 50, 0);
    nowNanos += 1000 * MILLISECOND_NANOS;
    assertThat(meter.getLoad()).isEqualTo(LoopLoad.IDLE);
  }

  private LoopLoad runIntervals(int intervalCount, long cpuMillis, long runQueueMillis) {
    for (int i = 0; i < intervalCount; i++) {
      nowNanos += 50 * MILLISECOND_NANOS;
      times =
          new ThreadTimes(
              times.cpuNanos() + cpuMillis * MILLISECOND_NANOS,
              times.runQueueNanos() + runQueueMillis * MILLISECOND_NANOS);
      meter.getLoad();
    }
    return meter.getLoad();
  }
}
