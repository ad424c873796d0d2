package io.seglog.storage;

import io.seglog.runtime.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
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
  private final ReadThrottle throttle;
  private final DiskWorker worker;
  private final int readBytes;
  private final Deque<DataFile> files = new ArrayDeque<>();
  private boolean closed;

  FilePrefetcher(StoreContext context, ReadThrottle throttle, Consumer<IOException> errorHandler) {
    this.throttle = throttle;
    this.context = context;
    this.errorHandler = errorHandler;
    readBytes = context.limits().getMaxReadBytes();
    worker = context.createWorker("prefetch");
  }

  /**
   * Returns whether to read {@code file} through the page cache. Other files get direct reads,
   * because a cache miss can start the kernel's read-ahead, which queues many MiB in front of a
   * group commit.
   */
  static boolean isPrefetched(DataFile file) {
    return file.prefetched && !hasPeriodEnded(file);
  }

  private static boolean hasPeriodEnded(DataFile file) {
    return file.ageTicks - file.requestPeriodStartTicks >= PERIOD_TICKS;
  }

  /** Accounts for {@code requestCount} reads of {@code file}. */
  void recordRequests(DataFile file, int requestCount) {
    if (!file.hasIndexFile()) {
      // The file may still get direct writes, which must not race with buffered reads.
      return;
    }
    if (hasPeriodEnded(file)) {
      file.prefetched = false;
      file.requestPeriodStartTicks = file.ageTicks;
      file.requestCount = 0;
    }
    int thresholdCount = 1 + file.sizeBytes / 4 / ChunkReader.REQUEST_COST_BYTES;
    if (file.requestCount < thresholdCount) {
      file.requestCount += requestCount;
      if (file.requestCount >= thresholdCount) {
        enqueueFile(file);
      }
    }
  }

  void close(Runnable callback) {
    closed = true;
    worker.awaitTasks(callback);
  }

  private void enqueueFile(DataFile file) {
    context.metrics().prefetchedFiles.increment();
    file.readerCount++;
    files.add(file);
    if (files.size() == 1) {
      readBackward(file.sizeBytes);
    }
  }

  /**
   * Reads the first queued file from {@code endPosition} to its start, which avoids the kernel's
   * read-ahead.
   */
  private void readBackward(int endPosition) {
    if (endPosition == 0) {
      files.element().prefetched = true;
      finishFile();
    } else if (!closed) {
      DataFile file = files.element();
      int position = (endPosition - 1) / readBytes * readBytes;
      long startNanos = context.environment().clock().getNanoTime();
      worker.submitTask(
          () -> readRegion(file, position),
          () -> throttle.awaitNextRead(startNanos, () -> readBackward(position)),
          error -> {
            finishFile();
            errorHandler.accept(error);
          });
    }
  }

  private void finishFile() {
    files.remove().readerCount--;
    if (!files.isEmpty()) {
      readBackward(files.element().sizeBytes);
    }
  }

  private void readRegion(DataFile dataFile, int position) throws IOException {
    try (DiskFile file = context.directory().openFile(dataFile.number, dataFile.type);
        AlignedBuffer buffer = context.createBuffer()) {
      context.metrics().readBytes.add(file.read(buffer.reserveBytes(readBytes), position));
    }
  }
}
