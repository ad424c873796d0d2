package io.seglog.storage;

import io.seglog.storage.SegmentStore.Health;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.util.Deque;
import java.util.List;

/** Tracks free space, and recycles or deletes the data files that have no live extent. */
final class DiskSpace {

  /** Spare files that were not needed for this long are deleted. */
  private static final int SPARE_PERIOD_TICKS = 30 * StoreLimits.TICKS_PER_SECOND;

  /** One measurement of the file system. */
  record Reading(long freeBytes, long totalBytes) {
    static Reading measureDisk(StoreDirectory directory) throws IOException {
      return new Reading(directory.disk().getFreeBytes(), directory.disk().getTotalBytes());
    }
  }

  private final StoreContext context;
  private final Inventory inventory;
  private final SharedLog log;
  private final DiskWorker worker;
  private final FileDeleter deleter;
  private final Runnable healthListener;
  private Reading reading;
  private boolean measuring;
  private long tickCount;

  /** The lowest number of spare files in the current period. */
  private int unusedSpareCount;

  DiskSpace(
      StoreContext context,
      Inventory inventory,
      SharedLog log,
      DiskWorker worker,
      Reading reading,
      Runnable healthListener) {
    this.context = context;
    this.inventory = inventory;
    this.log = log;
    this.worker = worker;
    this.reading = reading;
    this.healthListener = healthListener;
    deleter = new FileDeleter(context, log, worker, this::isLow);
  }

  long getFreeBytes() {
    return reading.freeBytes
        + (long) inventory.spareFileNumbers.size() * context.limits().fileBytes();
  }

  long getTotalBytes() {
    return reading.totalBytes;
  }

  Health getHealth() {
    long reservedBytes = context.limits().reservedBytes();
    if (reading.freeBytes < reservedBytes) {
      return Health.FULL;
    }
    return reading.freeBytes / 2 < reservedBytes ? Health.NEARLY_FULL : Health.HEALTHY;
  }

  /** Returns whether the disk is close to {@link Health#NEARLY_FULL}, or beyond it. */
  boolean isLow() {
    return reading.freeBytes / 3 < context.limits().reservedBytes();
  }

  void recordCompletedFile() {

    measureDisk();
  }

  void handleTick() {
    tickCount++;
    reclaimFiles();
    deleteSurplusSpareFiles();
    if (tickCount % StoreLimits.TICKS_PER_SECOND == 0) {
      measureDisk();
    }
  }

  void reclaimFiles() {
    List<DataFile> unusedFiles =
        inventory.checkpointedFiles.stream()
            .filter(file -> file.getLiveExtentCount() == 0 && file.readerCount == 0)
            .toList();
    for (DataFile file : unusedFiles) {
      inventory.checkpointedFiles.remove(file);
      // A crash would otherwise undo the deletes that released the file, but not its removal.
      log.awaitDurability(result -> {
        if (result.isSuccess()) {
          reclaimFile(file);
        }
      });
    }
  }

  private void reclaimFile(DataFile file) {
    StoreDirectory directory = context.directory();
    context.metrics().reclaimedFiles.increment();
    if (!isLow() && file.type == FileType.LOG && file.sizeBytes >= context.limits().fileBytes()) {
      worker.submitTask(
          () -> directory.changeFileType(file.number, FileType.LOG, FileType.SPARE),
          () -> inventory.spareFileNumbers.add(file.number),
          log::failLog);
    } else {
      deleteFile(file.number, file.type);
    }
    deleteFile(file.number, FileType.INDEX);
  }

  private void deleteSurplusSpareFiles() {
    Deque<Long> spareNumbers = inventory.spareFileNumbers;
    long maxSpareCount = isLow() ? 0 : 1 + reading.freeBytes / 4 / context.limits().fileBytes();
    unusedSpareCount = Math.min(unusedSpareCount, spareNumbers.size());
    if (tickCount % SPARE_PERIOD_TICKS == 0) {
      maxSpareCount = Math.min(maxSpareCount, 1L + spareNumbers.size() - unusedSpareCount);
      unusedSpareCount = spareNumbers.size();
    }
    while (spareNumbers.size() > maxSpareCount) {
      deleteFile(spareNumbers.remove(), FileType.SPARE);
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
    Health oldHealth = getHealth();
    measuring = false;
    reading = newReading;
    if (getHealth() != oldHealth) {
      healthListener.run();
    }
  }
}
