package io.seglog.storage;

import io.seglog.runtime.DiskFile;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Loads a data file into the page cache once small reads of it have cost a quarter of a sequential
 * read. Many segments that catch up together then read at the disk's bandwidth instead of its
 * request rate, while a single sparse segment still reads only its own blocks.
 */
final class FilePrefetcher {
  /** A file is loaded at most once per period, which bounds the waste if the cache is too small. */
  private static final int PERIOD_TICKS = 60 * StoreLimits.TICKS_PER_SECOND;

  private final StoreContext context;
  private final Consumer<IOException> errorHandler;
  private final DiskWorker worker;
  private volatile boolean closed;

  FilePrefetcher(StoreContext context, Consumer<IOException> errorHandler) {
    this.context = context;
    this.errorHandler = errorHandler;
    worker = context.createWorker("prefetch");
  }

  /** Accounts for {@code requestCount} buffered reads of {@code file}. */
  void recordRequests(DataFile file, int requestCount) {
    if (file.ageTicks - file.requestPeriodStartTicks >= PERIOD_TICKS) {
      file.requestPeriodStartTicks = file.ageTicks;
      file.requestCount = 0;
    }
    int thresholdCount = 1 + file.sizeBytes / 4 / ChunkReader.REQUEST_COST_BYTES;
    if (file.requestCount < thresholdCount) {
      file.requestCount += requestCount;
      if (file.requestCount >= thresholdCount) {
        startPrefetch(file);
      }
    }
  }

  void close(Runnable callback) {
    closed = true;
    worker.awaitTasks(callback);
  }

  private void startPrefetch(DataFile file) {
    context.metrics().prefetchedFiles.increment();
    file.readerCount++;
    worker.submitTask(
        () -> readFile(file),
        () -> file.readerCount--,
        error -> {
          file.readerCount--;
          errorHandler.accept(error);
        });
  }

  /**
   * Reads backward. Reading forward starts the kernel's read-ahead, which can queue many MiB in
   * front of a group commit.
   */
  private void readFile(DataFile dataFile) throws IOException {
    int readBytes = context.limits().getMaxReadBytes();
    try (DiskFile file = context.directory().openFile(dataFile.number, dataFile.type);
        AlignedBuffer buffer = context.createBuffer()) {
      for (int i = (dataFile.sizeBytes - 1) / readBytes; i >= 0 && !closed; i--) {
        context
            .metrics()
            .readBytes
            .add(file.read(buffer.reserveBytes(readBytes), (long) i * readBytes));
      }
    }
  }
}
