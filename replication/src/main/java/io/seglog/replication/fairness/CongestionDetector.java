package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Decides from one sample per tick whether a loop's appends wait in a standing queue. */
final class CongestionDetector {
  static final long MIN_THRESHOLD_NANOS = MILLISECONDS.toNanos(20);

  /** A pause of the collector or of the disk spans fewer ticks. */
  private static final int SUSTAINED_TICK_COUNT = 6;

  private static final int TARGET_LIFETIME_TICKS = 1200;

  private long targetNanos = LatencyTarget.MIN_TARGET_NANOS;
  private int thresholdAgeTicks;
  private int slowTickCount;

  long getThresholdNanos() {
    return Math.max(MIN_THRESHOLD_NANOS, 2 * targetNanos);
  }

  long getTargetNanos() {
    return targetNanos;
  }

  /** Returns whether the loop is congested. */
  boolean addSample(boolean isSlow) {
    if (++thresholdAgeTicks > TARGET_LIFETIME_TICKS) {
      setTargetNanos(LatencyTarget.MIN_TARGET_NANOS);
    }

    slowTickCount = isSlow ? Math.min(slowTickCount + 1, SUSTAINED_TICK_COUNT) : slowTickCount / 2;
    return slowTickCount >= SUSTAINED_TICK_COUNT;
  }

  /**
   * Sets a latency that a probe has shown to be normal for these replicas. It holds for a minute.
   */
  void setTargetNanos(long targetNanos) {
    this.targetNanos = targetNanos;
    thresholdAgeTicks = 0;
  }
}
