package io.seglog.loadgen;

import java.time.Duration;

/** The 99th percentile latencies within which a rate counts as sustained. */
public record LatencyLimits(Duration acknowledgementP99, Duration endToEndP99) {
  // 1% of the expected records, plus a margin because the number of arrivals is random.
  private static final double ABORT_FRACTION = 0.011;

  public boolean isMetBy(PhaseResult result) {
    return result.isComplete() && isMetBy(result.acknowledgementMillis(), result.endToEndMillis());
  }

  boolean isMetBy(TimelineEntry entry) {
    return entry.acknowledgedPerSecond() > 0
        && isMetBy(entry.acknowledgementMillis(), entry.endToEndMillis());
  }

  public boolean isMetBy(LatencySummary acknowledgementMillis, LatencySummary endToEndMillis) {
    return acknowledgementMillis.p99() <= acknowledgementP99.toNanos() / 1e6
        && endToEndMillis.p99() <= endToEndP99.toNanos() / 1e6;
  }

  /** Returns whether a phase will miss the limits even if all its remaining records are fast. */
  boolean isUnreachable(PhaseStatistics statistics, double expectedRecordCount, int readerCount) {
    double maxSlowCount = expectedRecordCount * ABORT_FRACTION;
    return statistics.getFailedCount() > 0
        || statistics.countAcknowledgementsAbove(acknowledgementP99) > maxSlowCount
        || statistics.countReadsAbove(endToEndP99) > maxSlowCount * readerCount;
  }
}
