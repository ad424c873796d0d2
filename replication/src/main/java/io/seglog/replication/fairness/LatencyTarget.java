package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * The lowest latency of appends at which their replicas keep most of their capacity.
 *
 * <p>An append takes a <em>fixed latency</em> for round trips, syncs and waits for a CPU, plus the
 * time in which the replicas work on all that is in flight. The throughput is therefore {@code 1 -
 * fixed latency / latency} of the capacity, and the target is a multiple of the fixed latency. That
 * is long on cold brokers, overloaded hosts and slow disks, where a small window would only leave
 * the replicas idle. journal/fair-shares.md has the measurements.
 */
final class LatencyTarget {
  static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(7);

  /** Keeps five sixths of the capacity. */
  private static final double TARGET_PER_FIXED_LATENCY = 6;

  /** The mean latency of one loop's appends, and its broker's rate in bytes per nanosecond. */
  record Measurement(long latencyNanos, double rate) {
    /** Takes the mean rate, and the lower latency, since a stall may have raised one. */
    Measurement combineWith(Measurement other) {
      return new Measurement(Math.min(latencyNanos, other.latencyNanos), (rate + other.rate) / 2);
    }
  }

  private @Nullable Measurement lastProbe;
  private long probeCount;

  /** Combines the last two probes. */
  private Measurement baseProbe = new Measurement(0, 0);

  /** {@code capacity} is in bytes per nanosecond. */
  long computeTargetNanos(double capacity) {
    // A probe that reaches the capacity spends its latency on work.
    double fixedShare = capacity > baseProbe.rate() ? 1 - baseProbe.rate() / capacity : 0;
    double multiple = Math.max(1, TARGET_PER_FIXED_LATENCY * fixedShare);
    return Math.max(MIN_TARGET_NANOS, (long) (multiple * (double) baseProbe.latencyNanos()));
  }

  boolean hasProbe() {
    return probeCount > 0;
  }

  void addProbe(Measurement probe) {
    baseProbe = lastProbe == null ? probe : probe.combineWith(lastProbe);
    // The first two probes are so close that one disturbance can span the second and the third.
    lastProbe = ++probeCount == 2 ? baseProbe : probe;
  }
}
