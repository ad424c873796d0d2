package io.seglog.replication.leader;

import io.seglog.replication.peer.PeerContext;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import java.util.concurrent.atomic.LongAdder;

/** The metrics that all ranges of one data loop share. */
final class LeaderCounters {
  final LongAdder duplicateBatches;
  final LongAdder openedSegments;
  final LongAdder leaderSeals;
  final LongAdder truncatingSeals;
  final LongAdder supersededSeals;
  final LongAdder plannedRolls;
  final LongAdder expiredWaits;
  private final LongAdder refusedRanges;
  private final MemoryTree memory;

  private final LongAdder committedBytesCounter;
  private final LongAdder committedRecordsCounter;
  private final LongAdder committedBatchesCounter;

  // An atomic update per batch is too slow, so each tick publishes these.
  private long committedBytes;
  private long publishedBytes;
  private long unpublishedRecordCount;
  private long unpublishedBatchCount;

  LeaderCounters(PeerContext context) {
    duplicateBatches =
        context.registerCounter(
            "replication_duplicate_batches", "Retries answered with their original offset.");
    openedSegments =
        context.registerCounter("replication_opened_segments", "Segments opened as their leader.");
    leaderSeals =
        context.registerCounter("replication_leader_seals", "Segments that their leader froze.");
    truncatingSeals =
        context.registerCounter(
            "replication_truncating_seals", "Leader seals that left appends uncommitted.");
    supersededSeals =
        context.registerCounter(
            "replication_superseded_seals",
            "Proposed seals for which the shard applied another end.");
    plannedRolls =
        context.registerCounter(
            "replication_planned_rolls", "Rolls for age, placement, load or a lost follower.");
    expiredWaits =
        context.registerCounter(
            "replication_expired_waits",
            "Times that a range refused the requests that waited for it.");
    memory = context.loop().environment().memory();
    refusedRanges =
        context.registerCounter(
            "replication_refused_ranges", "Ranges for which no broker had memory to lead them.");
    committedBytesCounter = context.registerCounter("appended_bytes", "Bytes committed as leader.");
    committedRecordsCounter =
        context.registerCounter("appended_records", "Records committed as leader.");
    committedBatchesCounter =
        context.registerCounter("appended_batches", "Batches committed as leader.");
  }

  void recordCommit(PendingAppend append) {
    committedBytes += append.sizeBytes;
    unpublishedRecordCount += append.recordCount;
    unpublishedBatchCount++;
  }

  long getCommittedBytes() {
    return committedBytes;
  }

  void publishCommits() {
    committedBytesCounter.add(committedBytes - publishedBytes);
    committedRecordsCounter.add(unpublishedRecordCount);
    committedBatchesCounter.add(unpublishedBatchCount);
    publishedBytes = committedBytes;
    unpublishedRecordCount = 0;
    unpublishedBatchCount = 0;
  }

  /** Counts a range for which no broker had memory. */
  void recordRefusedRange() {
    refusedRanges.increment();
    memory.recordRefusal(MemoryKind.LED_RANGES);
  }
}
