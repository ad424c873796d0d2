package io.seglog.storage.space;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Counts the live extents of data files after deletes, by reading their indexes on a worker. A file
 * is counted at once when about half of its live bytes were deleted, and otherwise at a low rate.
 */
public final class UsageCounter {
  private static final double URGENT_DELETED_RATIO = 0.5;
  private static final int MAX_FILES_PER_ROUND = 64;

  private final StoreContext context;
  private final Inventory inventory;
  private final DiskSpace space;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final Deque<DataFile> selectedFiles = new ArrayDeque<>();
  private boolean closed;

  public UsageCounter(
      StoreContext context,
      Inventory inventory,
      DiskSpace space,
      DiskWorker worker,
      Consumer<IOException> errorHandler) {
    this.context = context;
    this.inventory = inventory;
    this.space = space;
    this.worker = worker;
    this.errorHandler = errorHandler;
  }

  /** Counts the urgent files, and at least {@code minFileCount}, unless a round is running. */
  public void startRound(int minFileCount) {
    if (!selectedFiles.isEmpty()) {
      return;
    }
    var candidates =
        new PriorityQueue<>(Comparator.comparingDouble(UsageCounter::estimateDeletedRatio));
    for (DataFile file : inventory.files.getFiles()) {
      if (file.checkpointed && estimateDeletedRatio(file) > 0) {
        candidates.add(file);
        if (candidates.size() > MAX_FILES_PER_ROUND) {
          candidates.remove();
        }
      }
    }
    while (!candidates.isEmpty()) {
      DataFile file = candidates.remove();
      if (candidates.size() < minFileCount
          || space.isLow()
          || estimateDeletedRatio(file) >= URGENT_DELETED_RATIO) {
        file.readerCount++;
        selectedFiles.addFirst(file);
      }
    }
    countNextFile();
  }

  public void close() {
    closed = true;
  }

  private static double estimateDeletedRatio(DataFile file) {
    return file.usage.sizeBytes() == 0
        ? 1
        : (double) file.uncountedDeletedBytes / file.usage.sizeBytes();
  }

  private void countNextFile() {
    DataFile file = selectedFiles.peek();
    if (file == null || closed) {
      return;
    }
    file.uncountedDeletedBytes = 0;
    worker.submitQuery(
        () ->
            DataFile.Usage.fromExtents(
                inventory.files.indexes.queryIndexFile(file, inventory::listLiveExtents)),
        usage -> {
          file.usage = usage;
          if (usage.extentCount() == 0) {
            inventory.files.removeEmptyFile(file);
          }
          finishFile();
        },
        error -> {
          file.uncountedDeletedBytes++;
          errorHandler.accept(error);
          finishFile();
        });
  }

  private void finishFile() {
    selectedFiles.remove().readerCount--;
    space.reclaimFiles();
    countNextFile();
  }
}
