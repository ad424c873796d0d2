package io.seglog.storage;

import io.seglog.runtime.config.Settings;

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

  /**
   * Returns how many small extents, of about 64 heap bytes each, each type of data file may have.
   */
  long getExtentBudget() {
    return cacheBytes / 512;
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

  /** Returns the size limit of a disk read that covers several chunks. */
  int getMaxReadBytes() {
    return Math.clamp(cacheBytes / 16, 16 << 10, 1 << 20);
  }
}
