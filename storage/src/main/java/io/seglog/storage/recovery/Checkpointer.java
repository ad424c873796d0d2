package io.seglog.storage.recovery;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes the index of each complete log file, and then a catalog that excludes it from replay. One
 * worker does both in log order, so checkpoints are monotonic and never ahead of an index.
 */
public final class Checkpointer {
  private static final int USUAL_REPLAY_FILE_COUNT = 4;
  private static final int MAX_REPLAY_FILE_COUNT = 16;

  // The log bytes that justify storing one changed replica, below and from the usual file count.
  private static final int LOG_BYTES_PER_REPLICA = 32 << 10;
  private static final int MIN_LOG_BYTES_PER_REPLICA = 2 << 10;

  private final StoreContext context;
  private final Inventory inventory;
  private final CatalogFiles catalogFiles;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final List<DataFile> replayFiles = new ArrayList<>();

  /** Set while a task runs, and permanently once one has failed. Confined to the worker. */
  private boolean hasIncompleteTask;

  public Checkpointer(
      StoreContext context,
      StoreRecovery.RecoveredStore store,
      DiskWorker worker,
      Consumer<IOException> errorHandler) {
    this.context = context;
    inventory = store.inventory();
    catalogFiles = store.catalogFiles();
    this.worker = worker;
    this.errorHandler = errorHandler;
  }

  /** Captures the state at the end of {@code file}. The result stores it, once that is durable. */
  public Runnable prepareFileCompletion(DataFile file) {
    file.completionTick = inventory.files.tickCount;
    replayFiles.add(file);
    if (!isCheckpointDue()) {
      return () -> writeIndex(file);
    }
    CatalogFiles.Changes checkpoint = inventory.takeCheckpoint(file.name.number() + 1);
    List<DataFile> coveredFiles = List.copyOf(replayFiles);
    replayFiles.clear();
    return () -> {
      writeIndex(file);
      writeCatalog(checkpoint, coveredFiles);
    };
  }

  private boolean isCheckpointDue() {
    long replayBytes = (long) replayFiles.size() * context.limits().fileBytes();
    long bytesPerReplica =
        replayFiles.size() < USUAL_REPLAY_FILE_COUNT
            ? LOG_BYTES_PER_REPLICA
            : MIN_LOG_BYTES_PER_REPLICA;
    return replayFiles.size() >= MAX_REPLAY_FILE_COUNT
        || replayBytes >= inventory.getChangedReplicaCount() * bytesPerReplica;
  }

  private void writeIndex(DataFile file) {
    submitStep(() -> inventory.files.indexes.finishIndex(file), usage -> file.usage = usage);
  }

  private void writeCatalog(CatalogFiles.Changes checkpoint, List<DataFile> coveredFiles) {
    submitStep(
        () -> {
          context.metrics().writtenBytes.add(catalogFiles.writeChanges(checkpoint, false));
          context.metrics().checkpoints.increment();
          return coveredFiles;
        },
        files -> {
          for (DataFile file : files) {
            file.checkpointed = true;
            inventory.files.markChanged(file);
          }
        });
  }

  private <T> void submitStep(DiskWorker.Query<T> step, Consumer<T> onSuccess) {
    worker.submitQuery(
        () -> {
          if (hasIncompleteTask) {
            throw new IOException("an earlier checkpoint step failed");
          }
          hasIncompleteTask = true;
          T result = step.call();
          hasIncompleteTask = false;
          return result;
        },
        onSuccess,
        errorHandler);
  }
}
