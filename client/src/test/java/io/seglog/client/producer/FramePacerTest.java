package io.seglog.client.producer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FramePacerTest {
  private final FramePacer pacer = new FramePacer();
  private long nowNanos = -TimeUnit.SECONDS.toNanos(1);

  @Test
  void spacesFramesByQueueingDelay() {
    assertThat(measureIntervalMillis(5, 225, 225)).isEqualTo(200);
    assertThat(measureIntervalMillis(5000, 5000)).isEqualTo(500);
    assertThat(measureIntervalMillis(5)).isZero();
  }

  @Test
  void ignoresConstantLatency() {
    assertThat(measureIntervalMillis(80, 90, 95, 85)).isZero();
  }

  @Test
  void ignoresOneLongRoundTrip() {
    assertThat(measureIntervalMillis(5, 5, 3000)).isZero();
  }

  @Test
  void ignoresBatchesThatWaitedForTheirRange() {
    long firstFrameNanos = nowNanos;
    measureIntervalMillis(5, 5);

    nowNanos += TimeUnit.SECONDS.toNanos(2);
    pacer.recordReply(firstFrameNanos, nowNanos);
    pacer.recordReply(firstFrameNanos, nowNanos);

    assertThat(measureIntervalMillis()).isZero();
  }

  /** Returns the delay after the frame that follows these round trips. */
  private long measureIntervalMillis(long... roundTripsMillis) {
    for (long roundTripMillis : roundTripsMillis) {
      long frameNanos = nowNanos;
      pacer.recordFrame(frameNanos);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
      pacer.recordReply(frameNanos, nowNanos);
    }
    pacer.recordFrame(nowNanos);
    return TimeUnit.NANOSECONDS.toMillis(pacer.getDelayNanos(nowNanos));
  }
}
