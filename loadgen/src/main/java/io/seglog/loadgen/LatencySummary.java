package io.seglog.loadgen;

import org.HdrHistogram.Histogram;

/** Latency percentiles in milliseconds, each rounded up by at most 1%. */
public record LatencySummary(double p50, double p90, double p99, double p999, double max) {
  static LatencySummary fromMicros(Histogram histogram) {
    return new LatencySummary(
        getMillis(histogram, 50),
        getMillis(histogram, 90),
        getMillis(histogram, 99),
        getMillis(histogram, 99.9),
        getMillis(histogram, 100));
  }

  private static double getMillis(Histogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1000.0;
  }
}
