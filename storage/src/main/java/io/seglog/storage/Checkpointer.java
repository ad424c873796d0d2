package io.seglog.storage;

import io.seglog.storage.format.Catalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes the index of each complete log file, and then a catalog that excludes it from replay. One
 * worker does both in log order, so checkpoints are monotonic and never ahead of an index.
 */
final class Checkpointer {
  private static final int MAX_REPLAY_FILE_COUNT = 4;

  /** Below {@link #MAX_REPLAY_FILE_COUNT}, the log bytes that justify writing one catalog byte. */
  private static final int LOG_BYTES_PER_CATALOG_BYTE = 512;

  private final StoreContext context;
  private final Inventory inventory;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final List<DataFile> replayFiles = new ArrayList<>();

  /** Set while a task runs, and permanently once one has failed. Confined to the worker. */
  private boolean hasIncompleteTask;

  Checkpointer(
      StoreContext context,
      Inventory inventory,
      DiskWorker worker,
      Consumer<IOException> errorHandler) {
    this.context = context;
    this.inventory = inventory;
    this.worker = worker;
    this.errorHandler = errorHandler;
  }

  /** Captures the state at the end of {@code file}. The result stores it, once that is durable. */
  Runnable prepareFileCompletion(DataFile file) {
    List<Extent> extents = file.listLiveExtents();
    replayFiles.add(file);
    if (!isCheckpointDue()) {
      return () -> writeIndex(file, extents);
    }
    Catalog catalog = inventory.toCatalog();
    List<DataFile> coveredFiles = List.copyOf(replayFiles);
    replayFiles.clear();
    return () -> {
      writeIndex(file, extents);
      writeCatalog(catalog, coveredFiles);
    };
  }

  private boolean isCheckpointDue() {
    long catalogBytes = (long) inventory.getReplicas().size() * Catalog.ENTRY_BYTES;
    long replayBytes = (long) replayFiles.size() * context.limits().fileBytes();
    return replayFiles.size() >= MAX_REPLAY_FILE_COUNT
        || replayBytes >= catalogBytes * LOG_BYTES_PER_CATALOG_BYTE;
  }

  private void writeIndex(DataFile file, List<Extent> extents) {
    submitTask(() -> IndexFile.writeIndex(context, file, extents), file::markIndexed);
  }

  private void writeCatalog(Catalog catalog, List<DataFile> coveredFiles) {
    submitTask(
        () -> {
          context.directory().syncEntries();
          catalog.writeTo(context.directory());
        },
        () -> {
          context.metrics().checkpoints.increment();
          inventory.checkpointedFiles.addAll(coveredFiles);
        });
  }

  private void submitTask(DiskWorker.Task task, Runnable onSuccess) {
    worker.submitTask(
        () -> {
          if (hasIncompleteTask) {
            throw new IOException("an earlier checkpoint step failed");
          }
          hasIncompleteTask = true;
          task.run();
          hasIncompleteTask = false;
        },
        onSuccess,
        errorHandler);
  }
}
