package io.seglog.storage.log;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Writes the index file of a complete log file once its batches leave the tail cache. Usually a
 * pack file replaces it before that, and its index never reaches the disk.
 */
public final class LogIndexer {
  private final StoreLimits limits;
  private final IndexFiles indexes;
  private final TailCache cache;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final Deque<DataFile> unindexedFiles = new ArrayDeque<>();

  /** Bounds the files that a start after a crash reads to rebuild their indexes. */
  private final int maxUnindexedCount;

  public LogIndexer(
      StoreLimits limits,
      IndexFiles indexes,
      TailCache cache,
      DiskWorker worker,
      Consumer<IOException> errorHandler) {
    this.limits = limits;
    this.indexes = indexes;
    this.cache = cache;
    this.worker = worker;
    this.errorHandler = errorHandler;
    maxUnindexedCount = 2 * limits.sortedFileCount() + 1;
  }

  /**
   * Takes a file whose last frame is durable. Sets its usage and runs {@code callback} before any
   * later task ends.
   */
  public void addFile(DataFile file, Runnable callback) {
    IndexBuilder builder = file.getIndexBuilder();
    worker.submitQuery(
        () -> DataFile.Usage.fromExtents(builder.listExtents(_ -> true)),
        usage -> {
          file.usage = usage;
          callback.run();
        },
        errorHandler);
    unindexedFiles.add(file);
    writeDueIndexes();
  }

  public void writeDueIndexes() {
    unindexedFiles.removeIf(file -> file.isRemoved() || file.bulk);
    while (unindexedFiles.stream().mapToInt(file -> limits.countUnits(file.sizeBytes)).sum()
            > maxUnindexedCount
        || (!unindexedFiles.isEmpty()
            && !cache.isCached(unindexedFiles.element().firstCacheAddress))) {
      writeIndex(unindexedFiles.remove());
    }
  }

  /** Writes all indexes, which shortens the next start. */
  public void close() {
    unindexedFiles.removeIf(DataFile::isRemoved);
    unindexedFiles.forEach(this::writeIndex);
    unindexedFiles.clear();
  }

  private void writeIndex(DataFile file) {
    file.firstCacheAddress = TailCache.NO_ADDRESS;
    file.readerCount++;
    worker.submitTask(() -> indexes.finishIndex(file), () -> file.readerCount--, errorHandler);
  }
}
