package io.seglog.replication.leader;

import java.util.concurrent.TimeUnit;

/**
 * Whether one shard currently answers much more slowly than the others. A roll holds the appends of
 * its range until the shard has committed it, so one that nothing forces waits for a better time.
 */
final class ShardLatency {
  /** A shard that stays slow for this long gets its rolls anyway. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Slow operations that are further apart belong to separate episodes. */
  private static final long MAX_SAMPLE_GAP_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The median duration of one kind of operation at all shards. */
  static final class Baseline {
    private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int SLOW_FACTOR = 4;
    private static final double MIN_MEDIAN_NANOS = (double) MIN_SLOW_NANOS / SLOW_FACTOR;

    /** Each sample moves the estimate toward itself by this factor. */
    private static final double STEP_FACTOR = 1.05;

    private double medianNanos = MIN_MEDIAN_NANOS;

    /** Adds a sample, and returns whether it is slow. */
    boolean addSample(long durationNanos) {
      boolean isSlow = (double) durationNanos > SLOW_FACTOR * medianNanos;
      medianNanos =
          (double) durationNanos > medianNanos
              ? medianNanos * STEP_FACTOR
              : Math.max(MIN_MEDIAN_NANOS, medianNanos / STEP_FACTOR);
      return isSlow;
    }
  }

  private boolean slow;
  private long slowSinceNanos;
  private long pauseEndNanos;

  /** A slow operation defers rolls for as long again as it took. */
  void recordOperation(Baseline baseline, long startNanos, long endNanos) {
    boolean isPaused = slow && pauseEndNanos - endNanos > 0;
    if (!baseline.addSample(endNanos - startNanos)) {
      slow = isPaused;
      return;
    }
    if (!slow || startNanos - pauseEndNanos > MAX_SAMPLE_GAP_NANOS) {
      slowSinceNanos = endNanos;
    }
    slow = true;
    pauseEndNanos = endNanos + Math.min(endNanos - startNanos, MAX_PAUSE_NANOS);
  }

  boolean defersRolls(long nowNanos) {
    return slow && pauseEndNanos - nowNanos > 0 && nowNanos - slowSinceNanos < MAX_DEFERRAL_NANOS;
  }
}
