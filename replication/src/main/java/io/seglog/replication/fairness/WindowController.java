package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.seglog.replication.fairness.LatencyTarget.Measurement;
import io.seglog.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the window, the cost that one tenant may have in flight, so that appends meet the {@link
 * LatencyTarget}. It scales the window by the ratio of the latencies. An additive term, below the
 * target, gives equal windows to leaders that share a disk. In a periodic <em>probe</em> the window
 * is minimal, which measures the latency without a queue.
 */
final class WindowController {
  static final long MIN_WINDOW_COST = 48 << 10;

  /** One probe of a nearly idle pipeline says little about a much larger window. */
  private static final long MAX_FIRST_WINDOW_COST = 6 * MIN_WINDOW_COST;

  private static final long ADDED_COST = 8 << 10;
  private static final double MIN_FACTOR = 0.5;
  private static final double MAX_FACTOR = 2;
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Probes start at multiples of this on the wall clock, so all leaders drain their queues. */
  private static final long MIN_PROBE_PERIOD_MILLIS = SECONDS.toMillis(2);

  /** The period doubles until it is this many times as long as the last probe's measurement. */
  private static final int MIN_PERIOD_PER_PROBE = 16;

  private static final long MIN_PROBE_NANOS = MILLISECONDS.toNanos(70);

  /** Longer, because the other leaders may detect the congestion some ticks later. */
  private static final long MIN_FIRST_PROBE_NANOS = MILLISECONDS.toNanos(150);

  /** A probe continues while each interval has at most this fraction of the last one's latency. */
  private static final double DRAINING_FACTOR = 0.8;

  /** The first periods are shorter, since the onset of a flood disturbs the first probes. */
  private static final int FIRST_PERIOD_DIVISOR = 4;

  /** A queue is standing once it has not been empty for this long. */
  private static final long MIN_STANDING_NANOS = MILLISECONDS.toNanos(300);

  /** The window admits this multiple of the rate before the limits, which drains a backlog. */
  private static final double DRAIN_RATE_FACTOR = 2;

  /** Bounds the queue if the replicas can no longer carry that rate. */
  private static final long MAX_BRIDGED_STALL_NANOS = MILLISECONDS.toNanos(100);

  private final Clock clock;
  private final ThroughputMeter throughput;
  private final SharedTarget sharedTarget;
  private final double unqueuedCostPerNano;
  private final long maxWindowCost;
  private final LatencyTarget target = new LatencyTarget();
  private long windowCost = MIN_WINDOW_COST;

  private long intervalStartNanos;
  private long intervalStartBytes;
  private long latencySumNanos;
  private int sampleCount;

  private boolean probing;
  private long minProbeEndNanos;
  private @Nullable Measurement lastProbeInterval;
  private long periodMillis = MIN_PROBE_PERIOD_MILLIS;
  private int periodDivisor = FIRST_PERIOD_DIVISOR;
  private long periodIndex;
  private boolean hasWaitedInInterval;
  private boolean hasWaitedInTick;
  private long standingStartNanos;

  /** The intervals of this period with a standing queue, less the other ones. */
  private int queueBalance;

  WindowController(
      Clock clock,
      ThroughputMeter throughput,
      SharedTarget sharedTarget,
      double unqueuedCostPerNano,
      long maxWindowCost) {
    this.clock = clock;
    this.throughput = throughput;
    this.sharedTarget = sharedTarget;
    this.unqueuedCostPerNano = unqueuedCostPerNano;
    this.maxWindowCost = Math.max(MIN_WINDOW_COST, maxWindowCost);
    intervalStartNanos = clock.getNanoTime();
    intervalStartBytes = throughput.getTotalBytes();
    standingStartNanos = intervalStartNanos;
    startProbe(MIN_FIRST_PROBE_NANOS);
  }

  long getWindowCost() {
    return probing ? MIN_WINDOW_COST : windowCost;
  }

  long getTargetNanos() {
    return sharedTarget.computeMeanNanos(getOwnTargetNanos());
  }

  long getOwnTargetNanos() {
    return target.computeTargetNanos(throughput.getMinCapacity());
  }

  void recordWait() {
    hasWaitedInInterval = true;
    hasWaitedInTick = true;
  }

  /** {@code hasQueue} covers the replicas. Senders that wait for the window are a queue too. */
  void onTick(boolean hasQueue) {
    if (!hasQueue && !hasWaitedInTick) {
      standingStartNanos = clock.getNanoTime() + MIN_STANDING_NANOS;
    }
    hasWaitedInTick = false;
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
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= computeIntervalNanos(meanNanos)) {
      long brokerBytes = throughput.getTotalBytes();
      completeInterval(
          new Measurement(
              meanNanos, (double) (brokerBytes - intervalStartBytes) / (double) elapsedNanos));
      intervalStartNanos = nowNanos;
      intervalStartBytes = brokerBytes;
      latencySumNanos = 0;
      sampleCount = 0;
    }
  }

  private void completeInterval(Measurement interval) {
    if (probing) {
      continueProbe(interval);
    } else {
      adaptWindow(interval);
      if (periodIndex != getPeriodIndex()) {
        periodIndex = getPeriodIndex();
        if (queueBalance > 0) {
          startProbe(MIN_PROBE_NANOS);
        }
        queueBalance = 0;
      }
    }
    hasWaitedInInterval = false;
  }

  private void adaptWindow(Measurement interval) {
    // A window that delays nobody has not been tested, so it grows only by the additive term.
    double maxFactor = hasWaitedInInterval ? MAX_FACTOR : 1;
    double targetRatio = (double) getTargetNanos() / (double) interval.latencyNanos();
    double factor = Math.clamp(Math.sqrt(targetRatio), MIN_FACTOR, maxFactor);
    boolean isStanding = clock.getNanoTime() - standingStartNanos >= 0;
    boolean isSlow = interval.latencyNanos() > CongestionDetector.MIN_THRESHOLD_NANOS;
    if (!isStanding) {
      // The load fits, so a long latency is a stall, which only a larger window can bridge.
      factor = isSlow ? maxFactor : Math.max(1, factor);
    }
    // A low rate shows a stall, or a host that is slower than in the probes, rather than a queue.
    long minCost = interval.rate() < throughput.getMinCapacity() ? windowCost : MIN_WINDOW_COST;
    long addedCost = isStanding && targetRatio < 1 ? 0 : ADDED_COST;
    // The probes cannot show capacity that the limits have never let anyone use.
    // Through a stall, the window keeps admitting the earlier rate.
    double drainCost =
        unqueuedCostPerNano
            * Math.max(
                DRAIN_RATE_FACTOR * (double) getTargetNanos(),
                (double) Math.min(interval.latencyNanos(), MAX_BRIDGED_STALL_NANOS));
    double cost = Math.max((double) windowCost * factor + addedCost, drainCost);
    windowCost = Math.clamp((long) cost, minCost, maxWindowCost);
    queueBalance += isStanding && (hasWaitedInInterval || isSlow) ? 1 : -1;
  }

  private void startProbe(long minDurationNanos) {
    probing = true;
    minProbeEndNanos = clock.getNanoTime() + minDurationNanos;
    lastProbeInterval = null;
  }

  /** Ends the probe once the queues have drained. */
  private void continueProbe(Measurement interval) {
    Measurement previous = lastProbeInterval;
    lastProbeInterval = interval;
    if (previous == null
        || clock.getNanoTime() - minProbeEndNanos < 0
        || interval.latencyNanos() < DRAINING_FACTOR * (double) previous.latencyNanos()) {
      return;
    }
    probing = false;
    Measurement probe = interval.combineWith(previous);
    boolean isFirstProbe = !target.hasProbe();
    target.addProbe(probe, clock.getNanoTime());
    if (isFirstProbe) {
      // The latency grows at most in proportion to the window.
      long cost = MIN_WINDOW_COST * getTargetNanos() / probe.latencyNanos();
      windowCost =
          Math.clamp(cost, MIN_WINDOW_COST, Math.min(MAX_FIRST_WINDOW_COST, maxWindowCost));
    }
    long probeMillis = NANOSECONDS.toMillis(2 * computeIntervalNanos(probe.latencyNanos()));
    periodMillis = MIN_PROBE_PERIOD_MILLIS;
    while (periodMillis < MIN_PERIOD_PER_PROBE * probeMillis) {
      periodMillis *= 2;
    }
    boolean isShortProbe = periodMillis == MIN_PROBE_PERIOD_MILLIS;
    periodMillis /= periodDivisor;
    periodDivisor = isShortProbe ? Math.max(1, periodDivisor / 2) : 1;
    periodIndex = getPeriodIndex();
  }

  private static long computeIntervalNanos(long latencyNanos) {
    return Math.max(MIN_INTERVAL_NANOS, 2 * latencyNanos);
  }

  private long getPeriodIndex() {
    return clock.getEpochMillis() / periodMillis;
  }
}
