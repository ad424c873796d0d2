package io.seglog.replication.fairness;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the bytes of appends that one broker receives from clients and leaders. A loop's own
 * rate would not show the capacity, because it also rises by what a larger window takes from other
 * leaders. Thread-safe.
 */
final class ThroughputMeter {
  /** Four seconds. */
  private static final int REMEMBERED_PERIOD_COUNT = 16;

  /** A peak includes noise, and bursts that only filled the buffers. */
  private static final double MIN_CAPACITY_PER_PEAK_RATE = 2.0 / 3;

  private final LongAdder totalBytes = new LongAdder();
  private final double[] periodRates = new double[REMEMBERED_PERIOD_COUNT];
  private int periodIndex;
  private long periodStartBytes;
  private volatile double peakRate;

  void addBytes(long sizeBytes) {
    totalBytes.add(sizeBytes);
  }

  long getTotalBytes() {
    return totalBytes.sum();
  }

  /** Returns a rate that the broker has recently exceeded, in bytes per nanosecond. */
  double getMinCapacity() {
    return MIN_CAPACITY_PER_PEAK_RATE * peakRate;
  }

  synchronized void completePeriod(long durationNanos) {
    long endBytes = getTotalBytes();
    // A period without reports is longer, and replaces as many as it spans.
    long count = Math.min(durationNanos / BrokerTenants.PERIOD_NANOS, REMEMBERED_PERIOD_COUNT);
    for (; count > 0; count--) {
      periodRates[periodIndex] = (double) (endBytes - periodStartBytes) / (double) durationNanos;
      periodIndex = (periodIndex + 1) % REMEMBERED_PERIOD_COUNT;
    }
    periodStartBytes = endBytes;
    peakRate = Arrays.stream(periodRates).max().orElseThrow();
  }
}
