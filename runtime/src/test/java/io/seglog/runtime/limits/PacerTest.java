package io.seglog.runtime.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Clock;
import org.junit.jupiter.api.Test;

class PacerTest implements Clock {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private double scale = 1;
  private final Pacer pacer =
      new Pacer(this, MILLISECOND_NANOS / 2, 10 * MILLISECOND_NANOS, () -> scale);

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }

  @Test
  void delaysInProportionToFramesUpToLimit() {
    assertThat(pacer.getDelayNanos()).isZero();
    pacer.recordRound(6);
    assertThat(pacer.getDelayNanos()).isEqualTo(3 * MILLISECOND_NANOS);
    pacer.recordRound(1000);
    assertThat(pacer.getDelayNanos()).isEqualTo(10 * MILLISECOND_NANOS);
    nowNanos += 10 * MILLISECOND_NANOS;
    assertThat(pacer.getDelayNanos()).isZero();
  }

  @Test
  void scalesIntervalAndSkipsTinyDelay() {
    scale = 0.25;
    pacer.recordRound(1000);
    assertThat(pacer.getDelayNanos()).isEqualTo(10 * MILLISECOND_NANOS / 4);
    pacer.recordRound(1);
    assertThat(pacer.getDelayNanos()).isZero();
  }

  @Test
  void followsRoundTripAndRecoversAfterStall() {
    assertThat(measureDelayNanos(40, 200)).isBetween(4 * MILLISECOND_NANOS, 5 * MILLISECOND_NANOS);
    assertThat(measureDelayNanos(60_000, 5)).isLessThanOrEqualTo(10 * MILLISECOND_NANOS);
    assertThat(measureDelayNanos(1, 60)).isEqualTo(MILLISECOND_NANOS / 2);
  }

  private long measureDelayNanos(long roundTripMillis, int sampleCount) {
    for (int index = 0; index < sampleCount; index++) {
      pacer.recordRoundTrip(nowNanos - roundTripMillis * MILLISECOND_NANOS);
    }
    pacer.recordRound(1);
    return pacer.getDelayNanos();
  }
}
