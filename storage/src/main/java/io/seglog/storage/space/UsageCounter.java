package io.seglog.storage.space;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.FileCursor;
import io.seglog.storage.inventory.Inventory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Counts the live extents of data files after deletes, by reading their indexes on a worker. A file
 * is counted at once when about half of its live bytes were deleted, and otherwise at a low rate.
 */
public final class UsageCounter {
  private static final double URGENT_DELETED_RATIO = 0.5;
  private static final int MAX_FILES_PER_ROUND = 64;
  private static final int AUDIT_PERIOD_TICKS = 60 * StoreLimits.TICKS_PER_SECOND;

  private final Inventory inventory;
  private final DiskSpace space;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final Deque<DataFile> selectedFiles = new ArrayDeque<>();
  private final FileCursor cursor;
  private long nextAuditLogNumber;
  private boolean closed;

  public UsageCounter(
      Inventory inventory, DiskSpace space, DiskWorker worker, Consumer<IOException> errorHandler) {
    this.inventory = inventory;
    this.space = space;
    this.worker = worker;
    this.errorHandler = errorHandler;
    cursor = new FileCursor(inventory.files);
  }

  /** Counts the urgent files, and at least one, unless a round is running. */
  public void startRound() {
    if (inventory.files.tickCount % AUDIT_PERIOD_TICKS == 0) {
      auditNextFile();
    }
    if (!selectedFiles.isEmpty()) {
      return;
    }
    var candidates =
        new PriorityQueue<>(Comparator.comparingDouble(UsageCounter::estimateDeletedRatio));
    for (DataFile file : cursor.getSlice()) {
      if (file.checkpointed && estimateDeletedRatio(file) > 0) {
        candidates.add(file);
        if (candidates.size() > MAX_FILES_PER_ROUND) {
          candidates.remove();
        }
      }
    }
    while (!candidates.isEmpty()) {
      DataFile file = candidates.remove();
      if (candidates.isEmpty()
          || space.isLow()
          || estimateDeletedRatio(file) >= URGENT_DELETED_RATIO) {
        file.readerCount++;
        selectedFiles.addFirst(file);
      }
    }
    cursor.finishVisit(selectedFiles.size() == MAX_FILES_PER_ROUND);
    countNextFile();
  }

  public void close() {
    closed = true;
  }

  /**
   * Requests a count of each file in turn. No span leads to a duplicate that format version 1 left,
   * so no delete does that for its file.
   */
  private void auditNextFile() {
    List<DataFile> files = inventory.files.findFiles(nextAuditLogNumber, Long.MAX_VALUE);
    if (files.isEmpty()) {
      nextAuditLogNumber = 0;
    } else {
      files.getFirst().uncountedDeletedBytes++;
      nextAuditLogNumber = files.getFirst().name.lastLogNumber() + 1;
    }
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
    long countedBytes = file.uncountedDeletedBytes;
    worker.submitQuery(
        () ->
            DataFile.Usage.fromExtents(
                inventory.files.indexes.queryIndex(file, inventory::listLiveExtents)),
        indexedUsage -> {
          DataFile.Usage usage = addUnindexedChunks(file, indexedUsage);
          file.uncountedDeletedBytes -= countedBytes;
          file.hasUnpunchedGarbage |= file.isFinal() && usage.sizeBytes() < file.usage.sizeBytes();
          file.usage = usage;
          inventory.files.markChanged(file);
          if (usage.extentCount() == 0) {
            inventory.files.removeEmptyFile(file);
          }
          finishFile();
        },
        error -> {
          errorHandler.accept(error);
          finishFile();
        });
  }

  /** Keeps a file whose index omits chunks for as long as a replica may have one of them. */
  private DataFile.Usage addUnindexedChunks(DataFile file, DataFile.Usage usage) {
    return usage.extentCount() == 0
            && file.mayHaveUnindexedChunks
            && inventory.hasSpanIn(file.name.firstLogNumber(), file.name.lastLogNumber())
        ? new DataFile.Usage(1, file.sizeBytes)
        : usage;
  }

  private void finishFile() {
    selectedFiles.remove().readerCount--;
    space.reclaimFiles();
    countNextFile();
  }
}
