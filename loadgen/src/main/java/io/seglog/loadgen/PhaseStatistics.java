package io.seglog.loadgen;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Accumulates the measurements of a running phase, on the coordinating thread. */
public final class PhaseStatistics {
  private final long startEpochMillis = System.currentTimeMillis();
  private final Measurement underLoad = new Measurement();
  private final Measurement total = new Measurement();
  private final List<TimelineEntry> timeline = new ArrayList<>();

  PhaseStatistics() {}

  public long getFailedCount() {
    return total.failures.getTotalCount();
  }

  public long countAcknowledgementsAbove(Duration latency) {
    return countAbove(total.acknowledgements, latency);
  }

  public long countReadsAbove(Duration latency) {
    return countAbove(total.reads, latency);
  }

  List<TimelineEntry> getTimeline() {
    return List.copyOf(timeline);
  }

  TimelineEntry addInterval(Measurement interval, boolean loadOffered) {
    total.addMeasurement(interval);
    if (loadOffered) {
      underLoad.addMeasurement(interval);
    }
    timeline.add(interval.summarize(total.durationNanos));
    return timeline.getLast();
  }

  /** Adds the last interval of the drain, which is too short to have meaningful rates. */
  void addRemainder(Measurement interval) {
    total.addMeasurement(interval);
  }

  PhaseResult createResult(
      String name, @Nullable Long offeredPerSecond, long unsentCount, long pendingCount) {
    TimelineEntry rates = underLoad.summarize(underLoad.durationNanos);
    LatencySummary acknowledgementMillis = LatencySummary.fromMicros(total.acknowledgements);
    return new PhaseResult(
        name,
        startEpochMillis,
        rates.endSeconds(),
        offeredPerSecond,
        rates.acknowledgedPerSecond(),
        rates.readPerSecond(),
        total.acknowledgements.getTotalCount(),
        getFailedCount(),
        unsentCount,
        pendingCount,
        acknowledgementMillis,
        LatencySummary.fromMicros(total.reads),
        EncodedHistogram.encode(total.acknowledgements),
        EncodedHistogram.encode(total.reads),
        Math.max(acknowledgementMillis.max(), LatencySummary.fromMicros(total.failures).max()),
        rates.brokerCpuCores(),
        rates.generatorCpuCores(),
        rates.stealCpuCores(),
        getTimeline());
  }

  private static long countAbove(Histogram histogram, Duration latency) {
    return histogram.getTotalCount()
        - histogram.getCountBetweenValues(0, TimeUnit.MICROSECONDS.convert(latency));
  }
}
