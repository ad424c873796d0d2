package io.seglog.storage.context;

import io.seglog.runtime.disk.Disk;
import io.seglog.storage.format.Frame;

/**
 * The sizes and timeouts of one store, derived from the broker settings.
 *
 * @param sortedFileCount the number of log files that one pack file replaces
 */
public record StoreLimits(
    long cacheBytes,
    int fileBytes,
    int sortedFileCount,
    long commitIntervalNanos,
    long reservedBytes,
    int readThreadCount,
    long hungTickCount,
    long backgroundBytesPerTick) {
  public static final int TICKS_PER_SECOND = 4;

  /** Period of the store's only timer. */
  public static final long TICK_NANOS = 1_000_000_000 / TICKS_PER_SECOND;

  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int FILES_PER_GROWTH_UNIT = 128;
  private static final int MIN_GROWTH_LIMIT_BYTES = 16 << 20;

  /**
   * Returns how many regular log files a log file of {@code sizeBytes} counts as. One with large
   * chunks grows to the size of a pack file, so that a store has no more files without sorting.
   */
  public int countUnits(long sizeBytes) {
    return Math.clamp(sizeBytes / fileBytes, 1, sortedFileCount);
  }

  /**
   * Returns the size from which a log file of large chunks starts no further unit. Growth limits
   * the file count of a large store. A small one keeps regular files, which expire and are
   * overwritten sooner. journal/bulk-appends.md has the measurements.
   */
  public int getGrowthLimitBytes(int fileCount) {
    return Math.clamp(
        (long) fileCount * fileBytes / FILES_PER_GROWTH_UNIT,
        MIN_GROWTH_LIMIT_BYTES,
        Integer.MAX_VALUE);
  }

  /** Returns the size of a span, which bounds the scan of a timestamp search. */
  public int getMaxSpanBytes() {
    return Math.min(fileBytes, 8 << 20);
  }

  /** Returns how many bytes of unchanged entries a checkpoint may write again. */
  public int getMaxIdleCatalogBytes() {
    return fileBytes / 256;
  }

  /**
   * Returns how many new or deleted replicas force a checkpoint. With the default cache, their
   * copies take a 32nd of the heap.
   */
  public long getMaxNewReplicaCount() {
    return Math.max(4096, cacheBytes / 4096);
  }

  /**
   * Returns the alignment that lets a buffer consist of huge pages, unless memory is scarce. A
   * device request then has one memory segment instead of hundreds, which can double the write
   * bandwidth.
   */
  int getBufferAlignmentBytes() {
    return cacheBytes >= 16L * HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : Disk.BLOCK_SIZE_BYTES;
  }

  public int getCachePageBytes() {
    return Math.clamp(cacheBytes / 32, 1 << 10, 4 << 20);
  }

  public int getMaxBacklogBytes() {
    return Math.clamp(cacheBytes / 2, 1 << 10, 32 << 20);
  }

  /** Returns the size at which a group commit takes no more writes. */
  public int getMaxFrameBytes() {
    return Math.min(4 << 20, Math.min(fileBytes / 4, getMaxBacklogBytes()));
  }

  /** Returns how many zeros a growing log file gets at once, ahead of small frames. */
  public int getPreallocationBytes() {
    return Math.min(fileBytes / 256, 256 << 10);
  }

  /** Returns the cost of the reads that one worker may queue in front of a group commit. */
  public int getMaxReadBytes() {
    return Math.clamp(cacheBytes / 16, 16 << 10, 256 << 10);
  }

  /** Returns the size of one read request while no group commit can queue behind it. */
  public int getMaxIdleReadBytes() {
    return 4 * getMaxReadBytes();
  }

  /** Returns the size of a pooled buffer, which has room for the partial chunks at both ends. */
  int getReadBufferBytes() {
    return Frame.alignToBlock(getMaxIdleReadBytes() + getMaxReadBytes());
  }

  int getMaxReadBufferCount() {
    return Math.clamp(cacheBytes / 8 / getReadBufferBytes(), 0, 256);
  }

  /** Returns the size of the cache pages that the workers may keep beyond their eviction. */
  public long getMaxRetainedBytes() {
    return cacheBytes / 4 * 3;
  }

  /** Returns the size of the indexes and checkpoints that may await the maintenance worker. */
  public long getMaxMaintenanceBytes() {
    return Math.max(1 << 20, cacheBytes / 8);
  }

  /** Returns the size of the cache pages of which readers may hold slices. */
  public long getMaxLentBytes() {
    return cacheBytes / 4;
  }
}
