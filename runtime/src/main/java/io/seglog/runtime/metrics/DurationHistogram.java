package io.seglog.runtime.metrics;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts durations in buckets whose upper bounds double from 0.125 ms. The last is unbounded. One
 * thread records, without an atomic instruction, and any thread may read.
 */
public final class DurationHistogram {
  public static final int BUCKET_COUNT = 19;
  private static final long FIRST_BOUND_NANOS = 125_000;
  private static final int SUM_INDEX = BUCKET_COUNT;

  /** The bucket counts, then the sum in microseconds, which cannot overflow as nanoseconds can. */
  private final AtomicLongArray values = new AtomicLongArray(BUCKET_COUNT + 1);

  /** Returns the inclusive upper bound of any bucket but the last. */
  public static long getUpperBoundNanos(int bucketIndex) {
    return FIRST_BOUND_NANOS << bucketIndex;
  }

  public void recordNanos(long durationNanos) {
    int bucketIndex =
        Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, durationNanos - 1) / FIRST_BOUND_NANOS);
    addValue(Math.min(bucketIndex, BUCKET_COUNT - 1), 1);
    addValue(SUM_INDEX, (durationNanos + 500) / 1000);
  }

  long getCount(int bucketIndex) {
    return values.getOpaque(bucketIndex);
  }

  long getSumMicros() {
    return values.getOpaque(SUM_INDEX);
  }

  private void addValue(int index, long increment) {
    values.setOpaque(index, values.getPlain(index) + increment);
  }
}
