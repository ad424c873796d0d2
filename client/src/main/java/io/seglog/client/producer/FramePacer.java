package io.seglog.client.producer;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the frames of one link by the queueing delay of its broker. A broker's cost is mostly per
 * frame and per batch, so records that wait here and share both raise its throughput. Frames at a
 * fixed interval would only wait in its queue, and lengthen it.
 */
final class FramePacer {
  /** A longer round trip is not the latency of the network and the disks alone. */
  private static final long MAX_BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Up to this queueing delay, the rounds of the {@link SendScheduler} suffice. */
  private static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A batch takes no further record after this time. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long baseRoundTripNanos = MAX_BASE_NANOS;
  private long lastRoundTripNanos;
  private long intervalNanos;
  private long sentFrameNanos;
  private long answeredFrameNanos;

  void recordFrame(long nowNanos) {
    sentFrameNanos = nowNanos;
  }

  /**
   * Only the first reply to the newest answered frame counts. Other batches may have waited for
   * their range, which says nothing about the broker.
   */
  void recordReply(long frameNanos, long nowNanos) {
    if (frameNanos - answeredFrameNanos <= 0 && lastRoundTripNanos > 0) {
      return;
    }
    answeredFrameNanos = frameNanos;
    long roundTripNanos = nowNanos - frameNanos;
    baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
    // One long round trip may be a pause, or a frame in which all ranges had to wait.
    long delayNanos = Math.min(roundTripNanos, lastRoundTripNanos) - baseRoundTripNanos;
    intervalNanos = Math.clamp(delayNanos - TOLERATED_DELAY_NANOS, 0, MAX_INTERVAL_NANOS);
    lastRoundTripNanos = roundTripNanos;
  }

  /** Returns the time until the next frame may start. */
  long getDelayNanos(long nowNanos) {
    return intervalNanos == 0 ? 0 : Math.max(0, sentFrameNanos + intervalNanos - nowNanos);
  }
}
