package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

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

  /** The capacity is a low estimate, which understates small fixed shares the most. */
  private static final double MULTIPLE_PER_FIXED_SHARE = 3 * TARGET_PER_FIXED_LATENCY;

  private static final double MAX_RAISED_MULTIPLE = 3;

  /** One pass of sorting can disturb all the probes of two seconds. */
  private static final long PROBE_LIFETIME_NANOS = MILLISECONDS.toNanos(4500);

  private static final int MIN_PROBE_COUNT = 2;

  /** The mean latency of one loop's appends, and its broker's rate in bytes per nanosecond. */
  record Measurement(long latencyNanos, double rate) {
    /** Takes the mean rate, and the lower latency, since a stall may have raised one. */
    Measurement combineWith(Measurement other) {
      return new Measurement(Math.min(latencyNanos, other.latencyNanos), (rate + other.rate) / 2);
    }
  }

  private record Probe(long endNanos, Measurement measurement) {}

  private final Deque<Probe> probes = new ArrayDeque<>();

  /** Has the lowest latency and the mean rate of {@code probes}. */
  private Measurement baseProbe = new Measurement(0, 0);

  /** {@code capacity} is in bytes per nanosecond. */
  long computeTargetNanos(double capacity) {
    // A probe that reaches the capacity spends its latency on work.
    double fixedShare = capacity > baseProbe.rate() ? 1 - baseProbe.rate() / capacity : 0;
    double excessShare = fixedShare - 1 / TARGET_PER_FIXED_LATENCY;
    double multiple =
        Math.max(
            TARGET_PER_FIXED_LATENCY * fixedShare,
            Math.clamp(1 + MULTIPLE_PER_FIXED_SHARE * excessShare, 1, MAX_RAISED_MULTIPLE));
    return Math.max(MIN_TARGET_NANOS, (long) (multiple * (double) baseProbe.latencyNanos()));
  }

  boolean hasProbe() {
    return !probes.isEmpty();
  }

  void addProbe(Measurement probe, long nowNanos) {
    probes.add(new Probe(nowNanos, probe));
    while (probes.size() > MIN_PROBE_COUNT
        && nowNanos - probes.getFirst().endNanos() > PROBE_LIFETIME_NANOS) {
      probes.removeFirst();
    }
    List<Measurement> measurements = probes.stream().map(Probe::measurement).toList();
    baseProbe =
        new Measurement(
            measurements.stream().mapToLong(Measurement::latencyNanos).min().orElseThrow(),
            measurements.stream().mapToDouble(Measurement::rate).average().orElseThrow());
  }
}
