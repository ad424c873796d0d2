package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Averages one loop's {@link LatencyTarget} with those of its followers' loops. They share their
 * queues, so a leader with a lower target than the others would close its window and starve.
 */
final class SharedTarget {
  private static final int FOLLOWER_COUNT = 2;
  private static final int REPORT_LIFETIME_TICKS = 20;

  /** Leaves room for the flags of an acknowledgement. */
  private static final int MAX_TARGET_MICROS = 1 << 28;

  private int ownTargetMicros;
  private long followerTargetNanos;
  private long reportedSumMicros;
  private int reportCount;
  private int unreportedTickCount;

  /** Returns 0 while this loop has no target. */
  int getOwnTargetMicros() {
    return ownTargetMicros;
  }

  void recordFollowerTarget(int targetMicros) {
    if (targetMicros > 0) {
      reportedSumMicros += targetMicros;
      reportCount++;
    }
  }

  /** {@code ownTargetNanos} is 0 while this loop has no target. */
  void onTick(long ownTargetNanos) {
    ownTargetMicros = Math.clamp(NANOSECONDS.toMicros(ownTargetNanos), 0, MAX_TARGET_MICROS);
    if (reportCount > 0 || ++unreportedTickCount >= REPORT_LIFETIME_TICKS) {
      unreportedTickCount = 0;
      followerTargetNanos = MICROSECONDS.toNanos(reportedSumMicros / Math.max(1, reportCount));
    }
    reportedSumMicros = 0;
    reportCount = 0;
  }

  long computeMeanNanos(long ownTargetNanos) {
    return followerTargetNanos == 0
        ? ownTargetNanos
        : (ownTargetNanos + FOLLOWER_COUNT * followerTargetNanos) / (FOLLOWER_COUNT + 1);
  }
}
