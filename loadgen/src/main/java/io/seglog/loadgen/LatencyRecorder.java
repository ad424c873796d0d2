package io.seglog.loadgen;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Counts events, and records their latencies in microseconds. Thread-safe. */
final class LatencyRecorder {
  private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  private final Recorder recorder = new Recorder(MAX_LATENCY_MICROS, SIGNIFICANT_DIGIT_COUNT);
  private final LongAdder totalCount = new LongAdder();

  static Histogram createHistogram() {
    return new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGIT_COUNT);
  }

  /** Records the time since {@code intendedNanos}, and returns it in nanoseconds. */
  long recordSince(long intendedNanos) {
    long latencyNanos = System.nanoTime() - intendedNanos;
    recorder.recordValue(
        Math.clamp(TimeUnit.NANOSECONDS.toMicros(latencyNanos), 0, MAX_LATENCY_MICROS));
    totalCount.increment();
    return latencyNanos;
  }

  long getTotalCount() {
    return totalCount.sum();
  }

  /** Moves the latencies recorded since the last call to {@code destination}. */
  void drainTo(Histogram destination) {
    destination.add(recorder.getIntervalHistogram());
  }
}
