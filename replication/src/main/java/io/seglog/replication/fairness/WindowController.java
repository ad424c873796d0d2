package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.seglog.runtime.Clock;

/**
 * Sizes the window, the cost that one tenant may have in flight, so that the queues of the links
 * and the logs stay short. The rule is that of FAST TCP: its additive term gives equal windows to
 * leaders that share a disk. The target follows from the latency in a <em>probe</em>, during which
 * the window is small, so slow disks or long links do not count as queueing.
 */
final class WindowController {
  static final long MIN_WINDOW_COST = 48 << 10;

  private static final long ADDED_COST = 8 << 10;
  private static final double MIN_FACTOR = 0.5;
  private static final double MAX_FACTOR = 1.5;
  private static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(7);
  private static final double TARGET_PER_BASE_LATENCY = 1.5;

  /**
   * A load that has run without congestion must fit the window, also with a backlog to drain.
   * Otherwise one short overload would never end.
   */
  private static final int TARGET_PER_USUAL_LATENCY = 2;

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Probes start at multiples of this on the wall clock, so all leaders drain their queues. */
  private static final long PROBE_PERIOD_MILLIS = SECONDS.toMillis(2);

  private static final int PROBE_WINDOW_DIVISOR = 4;
  private static final int PROBE_INTERVAL_COUNT = 3;

  /** Longer, because the other leaders may detect the congestion some ticks later. */
  private static final int FIRST_PROBE_INTERVAL_COUNT = 6;

  /** A probe continues while each interval has at most this fraction of the lowest latency. */
  private static final double DRAINING_FACTOR = 0.8;

  private final Clock clock;
  private final long maxWindowCost;
  private final long minTargetNanos;
  private long windowCost = MIN_WINDOW_COST;

  private long intervalStartNanos;
  private long latencySumNanos;
  private int sampleCount;

  private boolean probing;
  private int remainingProbeIntervalCount;

  // The lowest latency of an interval in the last probe, and in the one before it.
  private long lowestLatencyNanos = Long.MAX_VALUE;
  private long previousLowestLatencyNanos;

  private long periodIndex;
  private boolean hasWaitedInInterval;

  /** The intervals of this period in which a sender waited, less those in which none did. */
  private int waitBalance;

  WindowController(Clock clock, long maxWindowCost, long usualLatencyNanos) {
    this.clock = clock;
    this.maxWindowCost = Math.max(MIN_WINDOW_COST, maxWindowCost);
    minTargetNanos = Math.max(MIN_TARGET_NANOS, TARGET_PER_USUAL_LATENCY * usualLatencyNanos);
    periodIndex = getPeriodIndex();
    intervalStartNanos = clock.getNanoTime();
    startProbe(FIRST_PROBE_INTERVAL_COUNT);
  }

  long getWindowCost() {
    return probing ? Math.max(MIN_WINDOW_COST, windowCost / PROBE_WINDOW_DIVISOR) : windowCost;
  }

  long getTargetNanos() {
    long baseNanos = Math.min(lowestLatencyNanos, previousLowestLatencyNanos);
    return baseNanos == Long.MAX_VALUE
        ? minTargetNanos
        : Math.max(minTargetNanos, (long) (TARGET_PER_BASE_LATENCY * (double) baseNanos));
  }

  void recordWait() {
    hasWaitedInInterval = true;
  }

  /** Records a request that all replicas have stored. */
  void recordLatency(long startNanos, long nowNanos) {
    // An earlier request shows the effect of the previous window.
    if (startNanos - intervalStartNanos < 0) {
      return;
    }
    latencySumNanos += nowNanos - startNanos;
    sampleCount++;
    long meanNanos = Math.max(1, latencySumNanos / sampleCount);
    if (nowNanos - intervalStartNanos >= Math.max(MIN_INTERVAL_NANOS, 2 * meanNanos)) {
      completeInterval(meanNanos);
      intervalStartNanos = nowNanos;
      latencySumNanos = 0;
      sampleCount = 0;
    }
  }

  private void completeInterval(long latencyNanos) {
    if (probing) {
      probing =
          --remainingProbeIntervalCount > 0
              || latencyNanos < DRAINING_FACTOR * (double) lowestLatencyNanos;
      lowestLatencyNanos = Math.min(latencyNanos, lowestLatencyNanos);
    } else {
      double factor =
          Math.clamp(
              Math.sqrt((double) getTargetNanos() / (double) latencyNanos), MIN_FACTOR, MAX_FACTOR);
      // A window that delays nobody has not been tested, so it grows only by the additive term.
      double scaledCost =
          (double) windowCost * (hasWaitedInInterval ? factor : Math.min(1, factor));
      windowCost = Math.clamp((long) scaledCost + ADDED_COST, MIN_WINDOW_COST, maxWindowCost);
      waitBalance += hasWaitedInInterval ? 1 : -1;
    }

    hasWaitedInInterval = false;
    if (periodIndex != getPeriodIndex()) {
      periodIndex = getPeriodIndex();
      if (waitBalance > 0) {
        startProbe(PROBE_INTERVAL_COUNT);
      }
      waitBalance = 0;
    }
  }

  private void startProbe(int intervalCount) {
    probing = true;
    remainingProbeIntervalCount = intervalCount;
    previousLowestLatencyNanos = lowestLatencyNanos;
    lowestLatencyNanos = Long.MAX_VALUE;
  }

  private long getPeriodIndex() {
    return clock.getEpochMillis() / PROBE_PERIOD_MILLIS;
  }
}
