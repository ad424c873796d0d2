package io.seglog.loadgen;

import java.util.function.BooleanSupplier;

/** When the producers send during one phase. Times are values of {@link System#nanoTime}. */
final class Schedule {
  final long startNanos;

  /** Mean time between the records of the whole workload; 0 sends without pacing. */
  final double meanIntervalNanos;

  final BooleanSupplier backlogFull;

  /** No record is due at or after this time. The coordinator lowers it to end the phase early. */
  volatile long endNanos;

  Schedule(long startNanos, long endNanos, double meanIntervalNanos, BooleanSupplier backlogFull) {
    this.startNanos = startNanos;
    this.endNanos = endNanos;
    this.meanIntervalNanos = meanIntervalNanos;
    this.backlogFull = backlogFull;
  }

  boolean isBeforeEnd(long timeNanos) {
    return timeNanos - endNanos < 0;
  }

  void endNow() {
    long nowNanos = System.nanoTime();
    if (isBeforeEnd(nowNanos)) {
      endNanos = nowNanos;
    }
  }
}
