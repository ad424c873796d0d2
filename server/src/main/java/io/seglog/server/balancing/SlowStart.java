package io.seglog.server.balancing;

import java.util.concurrent.TimeUnit;

/**
 * Limits the load that a new process asks for. Uncompiled code needs many times the CPU time, so
 * the limit grows with the broker's age, and only as far as its data loops have idle time.
 */
final class SlowStart {
  // The ages at which the limit is the full share with idle and with saturated loops.
  private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(55);

  private static final double MIN_SHARE = 0.15;

  /** Leaves time for the load that other brokers' placement adds. */
  private static final double MAX_BUSY_SHARE = 0.7;

  private double busyShare;

  static boolean isRunning(long ageNanos) {
    return ageNanos < MAX_DURATION_NANOS;
  }

  /** Adds a sample of the busiest data loop, about once per second. */
  void addBusyShare(double sample) {
    busyShare = Math.max(sample, (busyShare + sample) / 2);
  }

  /** Returns the load, at most {@code fairLoad}, that a broker with {@code load} may ask for. */
  long limitLoad(long load, long fairLoad, long ageNanos) {
    double share =
        Math.max(
            (double) ageNanos / MAX_DURATION_NANOS,
            Math.min(
                (double) ageNanos / MIN_DURATION_NANOS,
                (double) load / (double) Math.max(1, fairLoad) + MAX_BUSY_SHARE - busyShare));
    return (long) (Math.clamp(share, MIN_SHARE, 1) * (double) fairLoad);
  }
}
