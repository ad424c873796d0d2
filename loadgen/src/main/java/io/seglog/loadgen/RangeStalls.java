package io.seglog.loadgen;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The longest wait of an append to each slot, during the current phase. Thread-safe. */
public final class RangeStalls {
  private final AtomicLongArray longestWaitsNanos;

  RangeStalls(int slotCount) {
    longestWaitsNanos = new AtomicLongArray(slotCount);
  }

  /** Returns the longest wait among the slots that {@code slotFilter} accepts, or 0. */
  public double findLongestStallMillis(IntPredicate slotFilter) {
    return streamSlots().filter(slotFilter).mapToLong(longestWaitsNanos::get).max().orElse(0) / 1e6;
  }

  void recordWait(int slot, long waitNanos) {
    // The check keeps the cache line shared between the producers.
    if (waitNanos > longestWaitsNanos.get(slot)) {
      longestWaitsNanos.accumulateAndGet(slot, waitNanos, Math::max);
    }
  }

  void clearStalls() {
    streamSlots().forEach(slot -> longestWaitsNanos.set(slot, 0));
  }

  private IntStream streamSlots() {
    return IntStream.range(0, longestWaitsNanos.length());
  }
}
