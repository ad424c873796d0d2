package io.seglog.server.operations;

import io.seglog.runtime.metrics.Metrics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Detects that the host denies this process the CPU: its timers keep running late although it uses
 * little CPU time. Neither one long pause nor the process's own work counts as starvation. A slow
 * disk has the same consequences.
 */
final class StarvationDetector {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final double MAX_CORE_SHARE = 0.15;
  private static final int REQUIRED_SAMPLE_COUNT = 4;

  /** A broker that has shed its load is punctual again, and must not take the load back at once. */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final LongSupplier cpuNanos;
  private final LongAdder starvationCount;
  private final LongAdder slowDiskCount;

  /** Starved samples minus other samples, from 0 to {@code REQUIRED_SAMPLE_COUNT}. */
  private int score;

  private long lastSampleNanos;
  private long lastCpuNanos;
  private long holdEndNanos;
  private boolean starved;

  StarvationDetector(LongSupplier cpuNanos, Metrics metrics) {
    this.cpuNanos = cpuNanos;
    starvationCount =
        metrics.registerCounter(
            "cpu_starvations", "Times that this broker shed load because it lacked CPU time.");
    slowDiskCount =
        metrics.registerCounter(
            "disk_starvations", "Times that this broker shed load because its disk was slow.");
  }

  /** Records a timer that ran {@code delayNanos} late. A punctual process reads no CPU time. */
  void addSample(long nowNanos, long delayNanos) {
    boolean late = delayNanos >= MIN_DELAY_NANOS;
    if (late || score > 0) {
      long newCpuNanos = cpuNanos.getAsLong();
      boolean busy =
          score > 0
              && (double) (newCpuNanos - lastCpuNanos)
                  > MAX_CORE_SHARE * (double) (nowNanos - lastSampleNanos);
      score = Math.min(score + (late && !busy ? 1 : -1), REQUIRED_SAMPLE_COUNT);
      lastCpuNanos = newCpuNanos;
      lastSampleNanos = nowNanos;
    }
    if (score == REQUIRED_SAMPLE_COUNT) {
      holdStarvation(nowNanos, starvationCount);
    } else if (nowNanos - holdEndNanos >= 0) {
      starved = false;
    }
  }

  void reportSlowDisk(long nowNanos) {
    holdStarvation(nowNanos, slowDiskCount);
  }

  boolean isStarved() {
    return starved;
  }

  /** Returns whether more frequent samples would settle a suspicion. */
  boolean isUndecided() {
    return score > 0 && !starved;
  }

  private void holdStarvation(long nowNanos, LongAdder causeCount) {
    causeCount.add(starved ? 0 : 1);
    starved = true;
    holdEndNanos = nowNanos + HOLD_NANOS;
  }
}
