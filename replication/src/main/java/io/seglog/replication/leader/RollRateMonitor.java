package io.seglog.replication.leader;

import java.util.concurrent.TimeUnit;

/**
 * Detects a range that spends much of its time on rolls. It takes only {@code segment.bytes} per
 * Raft commit, so with a tiny value its producers would fall behind until their records expire.
 */
final class RollRateMonitor {
  private static final int ENLARGED_SEGMENT_BYTES = 256 << 10;
  private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Appends wait for up to the duration of a backlog, so this limit bounds their latency. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int ROLL_SMOOTHING_DIVISOR = 4;

  /** Excludes a single long roll, as during a shard outage. */
  private static final int MIN_ROLL_COUNT = 8;

  /**
   * Rolls limit a range that writes for less than this multiple of their duration. A producer has
   * five batches in flight, so it cannot make up for a roll, and its backlog does not show here.
   */
  private static final int MIN_WRITING_FACTOR = 4;

  private long transitionNanos;
  private long rollingNanos;
  private long writingNanos;
  private int rollCount;
  private boolean full;
  private boolean enlarged;

  /** Whether the last measurement found that rolls do not limit the rate. */
  private boolean sufficient;

  private long lastFillNanos;

  /** The rolls that the last segment would have needed at {@code segment.bytes}; 0 if unknown. */
  private long nominalRollCount;

  private long rollStartNanos;
  private long meanRollNanos;

  /** The segments that have filled since the queue of appends was last empty. */
  private int backlogSegmentCount;

  private long backlogStartNanos;

  /** Whether the queue has been empty since the current segment opened. */
  private boolean queueEmptied;

  void recordFullSegment(long nowNanos) {
    lastFillNanos = nowNanos - transitionNanos;
    writingNanos += lastFillNanos;
    transitionNanos = nowNanos;
    full = true;
    if (backlogSegmentCount++ == 0) {
      backlogStartNanos = nowNanos;
    }
  }

  /** Records the start of a roll for any reason, also by age. */
  void recordRollStart(long nowNanos, long nominalRollCount) {
    this.nominalRollCount = nominalRollCount;
    rollStartNanos = nowNanos;
    if (!full) {
      lastFillNanos = nowNanos - transitionNanos;
    }
  }

  /** Records that a roll has opened no segment, so that the idle time does not count as a roll. */
  void recordIdleRange() {
    nominalRollCount = 0;
  }

  void recordEmptyQueue() {
    queueEmptied = true;
    backlogSegmentCount = 0;
  }

  /** Returns whether appends may be waiting for rolls, here or in their producers. */
  boolean hasBacklog(long segmentBytes) {
    boolean mayBeLimited =
        segmentBytes < ENLARGED_SEGMENT_BYTES && !sufficient && lastFillNanos < MAX_BACKLOG_NANOS;
    return full && (!queueEmptied || mayBeLimited);
  }

  /** Returns whether the load of an enlarged segment would start the next backlog at once. */
  private boolean doesLoadPersist() {
    return enlarged
        && ((full && lastFillNanos < MAX_BACKLOG_NANOS)
            || isLimitedByRolls(nominalRollCount * meanRollNanos, lastFillNanos));
  }

  private static boolean isLimitedByRolls(long rollingNanos, long writingNanos) {
    return rollingNanos * MIN_WRITING_FACTOR > writingNanos;
  }

  /** Returns the size that the new segment may reach regardless of {@code segment.bytes}. */
  int recordOpenedSegment(long nowNanos, int producerStateBytes) {
    if (nominalRollCount > 0) {
      meanRollNanos += (nowNanos - rollStartNanos - meanRollNanos) / ROLL_SMOOTHING_DIVISOR;
    }
    boolean loadPersists = doesLoadPersist();
    nominalRollCount = 0;
    enlarged = checkRollLimit(nowNanos) || loadPersists;
    return enlarged ? Math.max(ENLARGED_SEGMENT_BYTES, producerStateBytes) : 0;
  }

  /** Counts the roll that has just ended, and returns whether rolls limit the range's rate. */
  private boolean checkRollLimit(long nowNanos) {
    queueEmptied = false;
    if (full) {
      full = false;
      rollingNanos += nowNanos - transitionNanos;
      rollCount++;
    }
    transitionNanos = nowNanos;
    boolean backlogExpired =
        backlogSegmentCount >= MIN_ROLL_COUNT && nowNanos - backlogStartNanos >= MAX_BACKLOG_NANOS;
    boolean windowEnded =
        rollCount >= MIN_ROLL_COUNT && rollingNanos + writingNanos >= MIN_DURATION_NANOS;
    if (!backlogExpired && !windowEnded) {
      return false;
    }
    boolean limitedByRolls = backlogExpired || isLimitedByRolls(rollingNanos, writingNanos);
    sufficient = !limitedByRolls && !enlarged;
    rollingNanos = 0;
    writingNanos = 0;
    rollCount = 0;
    if (limitedByRolls) {
      backlogSegmentCount = 0;
    }
    return limitedByRolls;
  }
}
