package io.seglog.runtime.metrics;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Counts durations in buckets whose upper bounds double from 0.125 ms. The last is unbounded. */
public final class DurationHistogram {
  public static final int BUCKET_COUNT = 19;
  private static final long FIRST_BOUND_NANOS = 125_000;

  private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
  private final LongAdder sumNanos = new LongAdder();

  /** Returns the inclusive upper bound of any bucket but the last. */
  public static long getUpperBoundNanos(int bucketIndex) {
    return FIRST_BOUND_NANOS << bucketIndex;
  }

  public void recordNanos(long durationNanos) {
    int bucketIndex =
        Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, durationNanos - 1) / FIRST_BOUND_NANOS);
    counts.incrementAndGet(Math.min(bucketIndex, BUCKET_COUNT - 1));
    sumNanos.add(durationNanos);
  }

  public long getCount(int bucketIndex) {
    return counts.get(bucketIndex);
  }

  public long getTotalCount() {
    return IntStream.range(0, BUCKET_COUNT).mapToLong(counts::get).sum();
  }

  public long getSumNanos() {
    return sumNanos.sum();
  }
}
