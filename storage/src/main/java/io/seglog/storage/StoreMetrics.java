package io.seglog.storage;

import io.seglog.runtime.metrics.DurationHistogram;
import io.seglog.runtime.metrics.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of the stores of one process. Thread-safe. */
final class StoreMetrics {
  final DurationHistogram commitDuration;
  final LongAdder appendedBytes;
  final LongAdder writtenBytes;
  final LongAdder readBytes;
  final LongAdder diskReads;
  final LongAdder rejectedReads;
  final LongAdder prefetchedFiles;
  final LongAdder throttledReads;
  final LongAdder checkpoints;
  final LongAdder cleanerPasses;
  final LongAdder reclaimedFiles;
  final LongAdder recycledFiles;
  final LongAdder tornFrames;
  final LongAdder lostFrames;
  final LongAdder rebuiltIndexes;
  final LongAdder damagedSegments;
  final LongAdder ioErrors;
  final LongAdder hungCommits;

  StoreMetrics(Metrics metrics) {
    commitDuration =
        metrics.registerHistogram("storage_commit_duration", "Duration of a group commit.");
    appendedBytes =
        metrics.registerCounter("storage_appended_bytes", "Bytes of batches made durable.");
    writtenBytes =
        metrics.registerCounter("storage_written_bytes", "Bytes written to data and index files.");
    readBytes = metrics.registerCounter("storage_read_bytes", "Bytes read from data files.");
    diskReads = metrics.registerCounter("storage_disk_reads", "Reads that missed the tail cache.");
    rejectedReads =
        metrics.registerCounter("storage_rejected_reads", "Reads refused by a full queue.");
    prefetchedFiles =
        metrics.registerCounter(
            "storage_prefetched_files", "Data files loaded into the page cache.");
    throttledReads =
        metrics.registerCounter(
            "storage_throttled_reads", "Disk reads delayed because group commits were slow.");
    checkpoints = metrics.registerCounter("storage_checkpoints", "Catalogs written.");
    cleanerPasses = metrics.registerCounter("storage_cleaner_passes", "Pack files written.");
    reclaimedFiles = metrics.registerCounter("storage_reclaimed_files", "Data files removed.");
    recycledFiles =
        metrics.registerCounter("storage_recycled_files", "Log files that reused a spare file.");
    tornFrames =
        metrics.registerCounter(
            "storage_torn_frames", "Incomplete group commits that recovery discarded.");
    lostFrames =
        metrics.registerCounter(
            "storage_lost_frames", "Synced group commits found with a damaged header.");
    rebuiltIndexes =
        metrics.registerCounter(
            "storage_rebuilt_indexes", "Index files rebuilt from their data files.");
    damagedSegments =
        metrics.registerCounter("storage_damaged_segments", "Replicas found to be damaged.");
    ioErrors = metrics.registerCounter("storage_io_errors", "Disk operations that failed.");
    hungCommits =
        metrics.registerCounter(
            "storage_hung_commits", "Group commits that exceeded storage.hung.timeout.");
  }
}
