package io.seglog.storage.recovery;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.CatalogFiles.PageSet;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a catalog that excludes the complete log files from replay. One worker writes them in log
 * order, so checkpoints are monotonic.
 */
public final class Checkpointer {
  private static final int TARGET_REPLAY_FILE_COUNT = 4;
  private static final int MAX_REPLAY_FILE_COUNT = 16;

  /** Deleted batches of this fraction of a log file justify a checkpoint while space is low. */
  private static final int FORCED_GARBAGE_DIVISOR = 64;

  /** The log bytes that justify storing one changed replica. */
  private static final int LOG_BYTES_PER_REPLICA = 4 << 10;

  private final StoreContext context;
  private final Inventory inventory;
  private final CatalogFiles catalogFiles;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final List<DataFile> replayFiles = new ArrayList<>();

  /** The catalog pages that the next checkpoint rebuilds from the inventory. */
  private PageSet damagedPages = PageSet.EMPTY;

  /** The first log file that no requested checkpoint covers. */
  private long firstReplayNumber;

  /** The number of the first replica that no requested checkpoint covers. */
  private long firstNewSegmentNumber;

  private int replayUnitCount;
  private boolean isCheckpointForced;

  /** Set while a task runs, and permanently once one has failed. Confined to the worker. */
  private boolean hasIncompleteTask;

  public Checkpointer(
      StoreContext context,
      StoreRecovery.RecoveredStore store,
      DiskWorker worker,
      Consumer<IOException> errorHandler) {
    this.context = context;
    inventory = store.inventory();
    firstNewSegmentNumber = inventory.getNextSegmentNumber();
    catalogFiles = store.catalogFiles();
    this.worker = worker;
    this.errorHandler = errorHandler;
  }

  /**
   * Makes the next file completion a checkpoint if the files after the last one hold deleted
   * batches, which only a checkpoint lets the store free. Returns whether it did.
   */
  public boolean requestCheckpointForGarbage() {
    long deletedBytes = 0;
    for (DataFile file : inventory.files.findFiles(firstReplayNumber, Long.MAX_VALUE)) {
      deletedBytes += file.checkpointed ? 0 : file.uncountedDeletedBytes;
    }
    isCheckpointForced = deletedBytes >= context.limits().fileBytes() / FORCED_GARBAGE_DIVISOR;
    return isCheckpointForced;
  }

  /**
   * Makes the next file completion a checkpoint if many replicas were created or deleted after the
   * last one. Only a checkpoint releases their heap. Returns whether it did.
   */
  public boolean requestCheckpointForHeap() {
    boolean isDue =
        Math.max(
                inventory.getNextSegmentNumber() - firstNewSegmentNumber,
                inventory.getDeletedReplicaCount())
            >= context.limits().getMaxNewReplicaCount();
    isCheckpointForced |= isDue;
    return isDue;
  }

  /** Captures the state at the end of {@code file}. The result stores it, once that is durable. */
  public Runnable prepareFileCompletion(DataFile file, int sizeBytes) {
    file.completionTick = inventory.files.tickCount;
    replayFiles.add(file);
    replayUnitCount += context.limits().countUnits(sizeBytes);
    PageSet rebuiltPages = damagedPages;
    if (!rebuiltPages.equals(PageSet.EMPTY)) {
      inventory.markPagesChanged(rebuiltPages);
      damagedPages = PageSet.EMPTY;
    } else if (!isCheckpointForced && !isCheckpointDue()) {
      return () -> {};
    }
    isCheckpointForced = false;
    firstReplayNumber = file.name.number() + 1;
    firstNewSegmentNumber = inventory.getNextSegmentNumber();
    CatalogFiles.Changes checkpoint = inventory.takeCheckpoint(firstReplayNumber);
    List<DataFile> coveredFiles = List.copyOf(replayFiles);
    replayFiles.clear();
    replayUnitCount = 0;
    return () -> writeCatalog(checkpoint, rebuiltPages, coveredFiles);
  }

  private boolean isCheckpointDue() {
    long replayBytes = (long) replayUnitCount * context.limits().fileBytes();
    // The cleaner sorts only checkpointed files.
    int minFileCount = Math.min(TARGET_REPLAY_FILE_COUNT, context.limits().sortedFileCount());
    return replayUnitCount >= MAX_REPLAY_FILE_COUNT
        || (replayUnitCount >= minFileCount
            && replayBytes >= (long) inventory.getChangedReplicaCount() * LOG_BYTES_PER_REPLICA);
  }

  private void writeCatalog(
      CatalogFiles.Changes checkpoint, PageSet rebuiltPages, List<DataFile> coveredFiles) {
    worker.submitQuery(
        () -> {
          if (hasIncompleteTask) {
            throw new IOException("an earlier checkpoint failed");
          }
          hasIncompleteTask = true;
          context.metrics().writtenBytes.add(catalogFiles.writeChanges(checkpoint, false));
          context.metrics().writtenBytes.add(catalogFiles.rebuildPages(rebuiltPages));
          context.metrics().checkpoints.increment();
          hasIncompleteTask = false;
          return catalogFiles.getDamagedPages();
        },
        pages -> {
          damagedPages = pages;
          for (DataFile file : coveredFiles) {
            file.checkpointed = true;
            inventory.files.markChanged(file);
          }
        },
        errorHandler);
  }
}
