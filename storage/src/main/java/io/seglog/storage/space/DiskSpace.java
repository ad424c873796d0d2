package io.seglog.storage.space;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.SegmentStore.Health;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.format.FileTail;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.inventory.SpareFiles;
import io.seglog.storage.inventory.SpareFiles.SpareFile;
import io.seglog.storage.log.DiskPacer;
import io.seglog.storage.log.SharedLog;
import java.io.IOException;
import java.util.List;

/** Tracks free space, and recycles or deletes the data files that have no live extent. */
public final class DiskSpace {
  private static final int TOTAL_BYTES_PER_MARGIN_BYTE = 1000;

  /** Spare files that were not needed for this long are deleted. */
  private static final int SPARE_PERIOD_TICKS = 30 * StoreLimits.TICKS_PER_SECOND;

  /** A store that completes no log file for this long keeps only the spare files of one pack. */
  private static final int IDLE_TICKS = 10 * StoreLimits.TICKS_PER_SECOND;

  /** One measurement of the file system. */
  public record Reading(long freeBytes, long totalBytes) {
    public static Reading measureDisk(StoreDirectory directory) throws IOException {
      return new Reading(directory.disk().getFreeBytes(), directory.disk().getTotalBytes());
    }
  }

  private final StoreContext context;
  private final DataFiles files;
  private final SharedLog log;
  private final DiskWorker worker;
  private final DiskPacer pacer;
  private final FileDeleter deleter;
  private final Runnable healthListener;
  private final GarbageMeter garbageMeter;
  private Reading reading;
  private Health health = Health.HEALTHY;
  private boolean measuring;
  private long lastCompletionTick;

  /** The lowest number of spare units in the current period. */
  private int unusedSpareCount;

  public DiskSpace(
      StoreContext context,
      DataFiles files,
      SharedLog log,
      DiskWorker worker,
      Reading reading,
      Runnable healthListener) {
    this.context = context;
    this.files = files;
    this.log = log;
    this.worker = worker;
    this.reading = reading;
    this.healthListener = healthListener;
    pacer = new DiskPacer(context, log);
    deleter = new FileDeleter(context, log, worker, this);
    garbageMeter = new GarbageMeter(files);
    health = computeHealth();
  }

  public long getFreeBytes() {
    return reading.freeBytes
        + (long) files.spareFiles.getUnitCount() * context.limits().fileBytes();
  }

  public long getTotalBytes() {
    return reading.totalBytes;
  }

  public Health getHealth() {
    return health;
  }

  /** Returns whether the disk is close to {@link Health#NEARLY_FULL}, or beyond it. */
  public boolean isLow() {
    return health != Health.HEALTHY || reading.freeBytes / 3 < context.limits().reservedBytes();
  }

  /** Returns whether garbage must be freed now, at whatever cost. */
  boolean isGarbageUrgent() {
    return isLow() || garbageMeter.getTotals().garbageBytes() > getFreeBytes() / 4;
  }

  /**
   * Returns whether a quarter of the store is garbage. With a long retention the oldest files
   * always hold some, but the rest of them soon expires.
   */
  boolean exceedsGarbageThreshold() {
    GarbageMeter.Totals totals = garbageMeter.getTotals();
    return totals.garbageBytes() > totals.allocatedBytes() / 4;
  }

  /**
   * Paces work that frees space like {@link DiskPacer#awaitNextStep}. If space is low, it gets half
   * of the device's time, or all of it if the log is idle.
   */
  void awaitNextStep(long startNanos, int minIdleFactor, Runnable callback) {
    if (isLow()) {
      pacer.idleAfterStep(startNanos, pacer.hasRecentCommits() ? 1 : 0, callback);
    } else {
      pacer.awaitNextStep(startNanos, minIdleFactor, callback);
    }
  }

  /** Called after each {@code storage.file.bytes} of the log. */
  public void recordCompletedUnit() {
    lastCompletionTick = files.tickCount;

    measureDisk();
  }

  public void handleTick() {
    garbageMeter.handleTick();
    reclaimFiles();
    deleteSurplusSpareFiles();
    if (files.tickCount % StoreLimits.TICKS_PER_SECOND == 0) {
      measureDisk();
    }
  }

  void reclaimFiles() {
    List<DataFile> unreadFiles =
        files.unusedFiles.stream().filter(file -> file.readerCount == 0).toList();
    files.unusedFiles.removeIf(file -> file.readerCount == 0);
    for (DataFile file : unreadFiles) {
      // A crash would otherwise undo the deletes that released the file, but not its removal.
      log.awaitDurability(result -> {
        if (result.isSuccess()) {
          reclaimFile(file);
        }
      });
    }
  }

  private void reclaimFile(DataFile file) {
    file.releaseIndexBuilder();
    context.metrics().reclaimedFiles.increment();
    if (files.indexes.removeProvisionalIndex(file)) {
      deleteFile(file.name.number(), FileType.PARTIAL_INDEX);
    }
    if (!isLow()
        && file.name.isLog()
        && file.holeBytes == 0
        && !file.mayHaveUnindexedChunks
        && file.name.number() >= files.firstRecyclableNumber
        && file.sizeBytes >= context.limits().fileBytes()) {
      worker.submitQuery(() -> convertToSpareFile(file), files.spareFiles::addFile, log::failLog);
    } else {
      deleter.deleteFile(context.directory().getDataFilePath(file.name));
      deleteFile(file.name.number(), FileType.INDEX);
    }
  }

  /**
   * A backup in progress may have the index already, and get frames of the next log file. The new
   * tail shows that to its recovery. A file without an index needs none, because recovery scans it.
   */
  private SpareFile convertToSpareFile(DataFile dataFile) throws IOException {
    StoreDirectory directory = context.directory();
    long number = dataFile.name.number();
    if (directory.disk().exists(directory.getFilePath(number, FileType.INDEX))) {
      // A crash must not leave an index that lists the overwritten chunks.
      directory.deleteFile(number, FileType.INDEX);
      directory.syncEntries();
      try (var buffer = new AlignedBuffer(context.environment().allocator());
          DiskFile file =
              directory.openDataFile(dataFile.name, OpenOption.DIRECT, OpenOption.SYNC_WRITES)) {
        FileTail.overwriteTail(
            file, dataFile.sizeBytes, dataFile.tag, buffer.reserveBytes(Disk.BLOCK_SIZE_BYTES));
      }
    }
    directory.changeFileType(number, FileType.LOG, FileType.SPARE);
    // A file that ended early is larger than its frames.
    try (DiskFile file = directory.openFile(number, FileType.SPARE)) {
      return new SpareFile(number, context.limits().countUnits(file.getSizeBytes()));
    }
  }

  private void deleteSurplusSpareFiles() {
    while (!files.recoveredSpareNumbers.isEmpty()) {
      deleteFile(files.recoveredSpareNumbers.remove(), FileType.SPARE);
    }
    SpareFiles spareFiles = files.spareFiles;
    long maxSpareCount = isLow() ? 0 : 1 + reading.freeBytes / 4 / context.limits().fileBytes();
    if (files.tickCount - lastCompletionTick >= IDLE_TICKS) {
      maxSpareCount = Math.min(maxSpareCount, context.limits().sortedFileCount());
    }
    unusedSpareCount = Math.min(unusedSpareCount, spareFiles.getUnitCount());
    if (files.tickCount % SPARE_PERIOD_TICKS == 0) {
      maxSpareCount =
          Math.min(
              maxSpareCount,
              (long) context.limits().sortedFileCount()
                  + spareFiles.getUnitCount()
                  - unusedSpareCount);
      unusedSpareCount = spareFiles.getUnitCount();
    }
    while (spareFiles.getUnitCount() > maxSpareCount) {
      deleteFile(spareFiles.takeOldestFile().number(), FileType.SPARE);
    }
  }

  private void deleteFile(long number, FileType type) {
    deleter.deleteFile(context.directory().getFilePath(number, type));
  }

  private void measureDisk() {
    if (!measuring) {
      measuring = true;
      worker.submitQuery(
          () -> Reading.measureDisk(context.directory()), this::applyReading, log::failLog);
    }
  }

  private void applyReading(Reading newReading) {
    Health oldHealth = health;
    measuring = false;
    reading = newReading;
    health = computeHealth();
    if (health != oldHealth) {
      healthListener.run();
    }
  }

  /**
   * Health improves only at a margin above the threshold at which it degrades. The margin exceeds
   * the temporary files of the cleaners, and on a large disk, minutes of appends.
   */
  private Health computeHealth() {
    long reservedBytes = context.limits().reservedBytes();
    long spareBytes = reading.freeBytes - reservedBytes;
    if (spareBytes < (health == Health.FULL ? reservedBytes / 2 : 0)) {
      return Health.FULL;
    }
    long marginBytes =
        health == Health.HEALTHY
            ? 0
            : Math.max(reservedBytes / 2, reading.totalBytes / TOTAL_BYTES_PER_MARGIN_BYTE);
    return spareBytes - marginBytes < reservedBytes ? Health.NEARLY_FULL : Health.HEALTHY;
  }
}
