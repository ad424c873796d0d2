package io.seglog.storage;

import io.seglog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads a log file into the page cache once many small reads of it have cost a quarter of a
 * sequential read. Many segments that catch up together then read at the disk's bandwidth instead
 * of its request rate, while a few segments still read only their own blocks.
 */
final class FilePrefetcher {
  /** A file is loaded at most once per period, which bounds the waste if the cache is too small. */
  private static final int PERIOD_TICKS = 60 * StoreLimits.TICKS_PER_SECOND;

  /** The few fast segments of a file stay below this, although they need many requests. */
  private static final int FILE_BYTES_PER_READ = 1 << 20;

  /** Enlarges the steps while no group commit can queue behind them. */
  private static final int IDLE_STEP_FACTOR = 16;

  private final StoreContext context;
  private final DataFiles files;
  private final Consumer<IOException> errorHandler;
  private final DiskPacer pacer;
  private final DiskWorker worker;
  private final Deque<DataFile> queuedFiles = new ArrayDeque<>();
  private boolean closed;

  FilePrefetcher(
      StoreContext context, DataFiles files, DiskPacer pacer, Consumer<IOException> errorHandler) {
    this.context = context;
    this.files = files;
    this.pacer = pacer;
    this.errorHandler = errorHandler;
    worker = context.createWorker("prefetch");
  }

  /** Accounts for one read that needed {@code requestCount} regions of {@code file}. */
  void recordRead(DataFile file, int requestCount) {
    if (!file.name.isLog() || file.indexBuilder != null) {
      return;
    }
    if (files.tickCount - file.requestPeriodStartTick >= PERIOD_TICKS) {
      file.requestPeriodStartTick = files.tickCount;
      file.readCount = 0;
      file.requestCount = 0;
    }
    if (!isWorthLoading(file)) {
      file.readCount++;
      file.requestCount += requestCount;
      if (isWorthLoading(file)) {
        enqueueFile(file);
      }
    }
  }

  void close(Runnable callback) {
    closed = true;
    worker.awaitTasks(callback);
  }

  private static boolean isWorthLoading(DataFile file) {
    return file.readCount > file.sizeBytes / FILE_BYTES_PER_READ
        && file.requestCount > file.sizeBytes / 4 / ChunkReader.REQUEST_COST_BYTES;
  }

  private void enqueueFile(DataFile file) {
    context.metrics().prefetchedFiles.increment();
    file.readerCount++;
    queuedFiles.add(file);
    if (queuedFiles.size() == 1) {
      loadFrom(0);
    }
  }

  private void loadFrom(int position) {
    DataFile file = queuedFiles.element();
    if (position == file.sizeBytes) {
      finishFile();
    } else if (!closed) {
      int stepBytes =
          context.limits().getMaxReadBytes() * (pacer.hasRecentCommits() ? 1 : IDLE_STEP_FACTOR);
      int sizeBytes = Math.min(stepBytes, file.sizeBytes - position);
      long startNanos = context.getNanoTime();
      worker.submitTask(
          () -> loadRegion(file, position, sizeBytes),
          () -> pacer.awaitNextStep(startNanos, 0, () -> loadFrom(position + sizeBytes)),
          error -> {
            finishFile();
            errorHandler.accept(error);
          });
    }
  }

  private void finishFile() {
    queuedFiles.remove().readerCount--;
    if (!queuedFiles.isEmpty()) {
      loadFrom(0);
    }
  }

  private void loadRegion(DataFile dataFile, int position, int sizeBytes) throws IOException {
    try (DiskFile file = context.directory().openDataFile(dataFile.name)) {
      file.prefetchRegions(List.of(new DiskFile.Region(position, sizeBytes)));
      // Reading the last byte waits for the device without copying the region.
      file.read(ByteBuffer.allocate(1), position + sizeBytes - 1L);
      context.metrics().readBytes.add(sizeBytes);
    }
  }
}
