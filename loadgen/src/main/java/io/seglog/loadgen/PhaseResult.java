package io.seglog.loadgen;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one phase. Rates and CPU cover the time in which load was offered. Counts and
 * latencies also cover the records that completed afterwards.
 *
 * @param offeredPerSecond this process's share of the phase's rate; null if unlimited
 * @param readPerSecond summed over all readers
 * @param unsentCount records that were due and never sent, because the producers were too late
 * @param pendingCount acknowledgements and reads still missing at the drain timeout
 * @param longestStallMillis the longest wait of any append, from its intended send time
 * @param brokerCpuCores 0 if the broker processes are unknown
 * @param stealCpuCores the steal time of the generator's host, which delays every process on it
 */
public record PhaseResult(
    String name,
    long startEpochMillis,
    double durationSeconds,
    @Nullable Long offeredPerSecond,
    long acknowledgedPerSecond,
    long readPerSecond,
    long acknowledgedCount,
    long failedCount,
    long unsentCount,
    long pendingCount,
    LatencySummary acknowledgementMillis,
    LatencySummary endToEndMillis,
    EncodedHistogram acknowledgementHistogram,
    EncodedHistogram endToEndHistogram,
    double longestStallMillis,
    double brokerCpuCores,
    double generatorCpuCores,
    double stealCpuCores,
    List<TimelineEntry> timeline) {

  /** Returns whether every record that was due has been acknowledged and read. */
  public boolean isComplete() {
    return failedCount == 0 && unsentCount == 0 && pendingCount == 0;
  }
}
