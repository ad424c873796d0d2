package io.seglog.replication.leader;

import java.util.concurrent.TimeUnit;

/**
 * Detects a range whose segments fill faster than they open. It takes only {@code segment.bytes}
 * per Raft commit, so with a tiny value its producers would fall behind until their records expire.
 */
final class RollRateMonitor {
  private static final int ENLARGED_SEGMENT_BYTES = 256 << 10;
  private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Excludes a single long roll, as during a shard outage. */
  private static final int MIN_ROLL_COUNT = 8;

  private long transitionNanos;
  private long rollingNanos;
  private long writingNanos;
  private int rollCount;
  private boolean full;

  void recordFullSegment(long nowNanos) {
    writingNanos += nowNanos - transitionNanos;
    transitionNanos = nowNanos;
    full = true;
  }

  /** Returns the size that the new segment may reach regardless of {@code segment.bytes}. */
  int recordOpenedSegment(long nowNanos, int producerStateBytes) {
    if (full) {
      full = false;
      rollingNanos += nowNanos - transitionNanos;
      rollCount++;
    }
    transitionNanos = nowNanos;
    if (rollCount < MIN_ROLL_COUNT || rollingNanos + writingNanos < MIN_DURATION_NANOS) {
      return 0;
    }
    boolean limitedByRolls = rollingNanos > writingNanos;
    rollingNanos = 0;
    writingNanos = 0;
    rollCount = 0;
    return limitedByRolls ? Math.max(ENLARGED_SEGMENT_BYTES, producerStateBytes) : 0;
  }
}
