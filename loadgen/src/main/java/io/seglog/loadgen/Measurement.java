package io.seglog.loadgen;

import org.HdrHistogram.Histogram;

/** The latencies in microseconds, and the CPU time, of an interval. */
final class Measurement {
  final Histogram acknowledgements = LatencyRecorder.createHistogram();
  final Histogram failures = LatencyRecorder.createHistogram();
  final Histogram reads = LatencyRecorder.createHistogram();
  long durationNanos;
  long brokerCpuNanos;
  long generatorCpuNanos;
  long stealNanos;

  void addMeasurement(Measurement other) {
    acknowledgements.add(other.acknowledgements);
    failures.add(other.failures);
    reads.add(other.reads);
    durationNanos += other.durationNanos;
    brokerCpuNanos += other.brokerCpuNanos;
    generatorCpuNanos += other.generatorCpuNanos;
    stealNanos += other.stealNanos;
  }

  TimelineEntry summarize(long endNanos) {
    double divisorNanos = (double) Math.max(1, durationNanos);
    return new TimelineEntry(
        roundToHundredths(endNanos / 1e9),
        Math.round(acknowledgements.getTotalCount() * 1e9 / divisorNanos),
        Math.round(reads.getTotalCount() * 1e9 / divisorNanos),
        failures.getTotalCount(),
        LatencySummary.fromMicros(acknowledgements),
        LatencySummary.fromMicros(reads),
        roundToHundredths(brokerCpuNanos / divisorNanos),
        roundToHundredths(generatorCpuNanos / divisorNanos),
        roundToHundredths(stealNanos / divisorNanos));
  }

  private static double roundToHundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
