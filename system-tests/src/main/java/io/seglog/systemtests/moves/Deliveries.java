package io.seglog.systemtests.moves;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** What the members of one group deliver to their application. Thread-safe. */
final class Deliveries {
  /**
   * The figures of one phase.
   *
   * @param maxPauseMillis the longest time without a new record in any one range
   */
  record Figures(
      int rebalanceCount, long redeliveredCount, long skippedCount, long maxPauseMillis) {
    Figures add(Figures other) {
      return new Figures(
          rebalanceCount + other.rebalanceCount,
          redeliveredCount + other.redeliveredCount,
          skippedCount + other.skippedCount,
          Math.max(maxPauseMillis, other.maxPauseMillis));
    }
  }

  private final long[] nextOffsets;
  private final long[] lastRecordNanos;
  private int rebalanceCount;
  private long redeliveredCount;
  private long skippedCount;
  private long maxPauseNanos;

  Deliveries(int rangeCount) {
    nextOffsets = new long[rangeCount];
    lastRecordNanos = new long[rangeCount];
    Arrays.fill(lastRecordNanos, System.nanoTime());
  }

  synchronized void addRebalance() {
    rebalanceCount++;
  }

  synchronized void addRecord(int rangeIndex, long offset) {
    if (offset < nextOffsets[rangeIndex]) {
      redeliveredCount++;
      return;
    }
    long nowNanos = System.nanoTime();
    skippedCount += offset - nextOffsets[rangeIndex];
    maxPauseNanos = Math.max(maxPauseNanos, nowNanos - lastRecordNanos[rangeIndex]);
    nextOffsets[rangeIndex] = offset + 1;
    lastRecordNanos[rangeIndex] = nowNanos;
  }

  synchronized boolean hasReached(long endOffset) {
    return Arrays.stream(nextOffsets).allMatch(offset -> offset >= endOffset);
  }

  /** Returns the figures since the last call. */
  synchronized Figures takeFigures() {
    var figures =
        new Figures(
            rebalanceCount,
            redeliveredCount,
            skippedCount,
            TimeUnit.NANOSECONDS.toMillis(maxPauseNanos));
    rebalanceCount = 0;
    redeliveredCount = 0;
    skippedCount = 0;
    maxPauseNanos = 0;
    return figures;
  }
}
