package io.seglog.storage;

import io.seglog.runtime.Disk;
import io.seglog.runtime.config.Settings;
import io.seglog.storage.index.Extent;

/** The sizes and timeouts of one store, derived from {@link StorageSettings}. */
record StoreLimits(
    long cacheBytes,
    int fileBytes,
    long reservedBytes,
    int readThreadCount,
    long hungTickCount,
    long backgroundBytesPerTick) {
  static final int TICKS_PER_SECOND = 4;

  /** Period of the store's only timer. */
  static final long TICK_NANOS = 1_000_000_000 / TICKS_PER_SECOND;

  private static final int HUGE_PAGE_BYTES = 2 << 20;

  static StoreLimits fromSettings(Settings settings, int loopCount) {
    return new StoreLimits(
        settings.getValue(StorageSettings.CACHE_BYTES) / loopCount,
        (int) Math.min(settings.getValue(StorageSettings.FILE_BYTES), 1 << 30),
        settings.getValue(StorageSettings.RESERVED_BYTES),
        Math.ceilDiv(settings.getValue(StorageSettings.READ_THREADS), loopCount),
        Math.ceilDiv(settings.getValue(StorageSettings.HUNG_TIMEOUT), TICK_NANOS),
        settings.getValue(StorageSettings.BACKGROUND_BYTES_PER_SECOND)
            / TICKS_PER_SECOND
            / loopCount);
  }

  /** Returns the size of a {@link Span}, which bounds the scan of a timestamp search. */
  int getMaxSpanBytes() {
    return Math.min(fileBytes, Extent.MAX_SIZE_BYTES);
  }

  /**
   * Returns the alignment that lets a buffer consist of huge pages, unless memory is scarce. A
   * device request then has one memory segment instead of hundreds, which can double the write
   * bandwidth.
   */
  int getBufferAlignmentBytes() {
    return cacheBytes >= 16L * HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : Disk.BLOCK_SIZE_BYTES;
  }

  int getCachePageBytes() {
    return Math.clamp(cacheBytes / 32, 1 << 10, 4 << 20);
  }

  int getMaxBacklogBytes() {
    return Math.clamp(cacheBytes / 2, 1 << 10, 32 << 20);
  }

  /** Returns the size at which a group commit takes no more writes. */
  int getMaxFrameBytes() {
    return Math.min(4 << 20, Math.min(fileBytes / 4, getMaxBacklogBytes()));
  }

  /** Returns the cost of the reads that one worker may queue in front of a group commit. */
  int getMaxReadBytes() {
    return Math.clamp(cacheBytes / 16, 16 << 10, 256 << 10);
  }
}
