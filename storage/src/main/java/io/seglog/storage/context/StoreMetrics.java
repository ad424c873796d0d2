package io.seglog.storage.context;

import io.seglog.runtime.metrics.DurationHistogram;
import io.seglog.runtime.metrics.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of the stores of one process. Thread-safe. */
public final class StoreMetrics {
  public final DurationHistogram commitDuration;
  public final LongAdder appendedBytes;
  public final LongAdder writtenBytes;
  public final LongAdder readBytes;
  public final LongAdder diskReads;
  public final LongAdder rejectedReads;
  public final LongAdder prefetchedFiles;
  public final LongAdder throttledReads;
  public final LongAdder checkpoints;
  public final LongAdder cleanerPasses;
  public final LongAdder bulkFiles;
  public final LongAdder punchedBytes;
  public final LongAdder reclaimedFiles;
  public final LongAdder recycledFiles;
  public final LongAdder tornFrames;
  public final LongAdder lostFrames;
  public final LongAdder rebuiltIndexes;
  public final LongAdder damagedSegments;
  public final LongAdder ioErrors;
  public final LongAdder hungCommits;

  public StoreMetrics(Metrics metrics) {
    commitDuration =
        metrics.registerHistogram("storage_commit_duration", "Duration of a group commit.");
    appendedBytes =
        metrics.registerCounter("storage_appended_bytes", "Bytes of batches made durable.");
    writtenBytes =
        metrics.registerCounter(
            "storage_written_bytes", "Bytes written to data, index and catalog files.");
    readBytes = metrics.registerCounter("storage_read_bytes", "Bytes read from data files.");
    diskReads = metrics.registerCounter("storage_disk_reads", "Reads that missed the tail cache.");
    rejectedReads =
        metrics.registerCounter("storage_rejected_reads", "Reads refused by a full or slow queue.");
    prefetchedFiles =
        metrics.registerCounter(
            "storage_prefetched_files", "Data files loaded into the page cache.");
    throttledReads =
        metrics.registerCounter(
            "storage_throttled_reads", "Disk reads delayed because group commits were slow.");
    checkpoints = metrics.registerCounter("storage_checkpoints", "Catalogs written.");
    cleanerPasses = metrics.registerCounter("storage_cleaner_passes", "Pack files written.");
    bulkFiles = metrics.registerCounter("storage_bulk_files", "Log files that need no sorting.");
    punchedBytes =
        metrics.registerCounter("storage_punched_bytes", "Bytes freed by holes in data files.");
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
