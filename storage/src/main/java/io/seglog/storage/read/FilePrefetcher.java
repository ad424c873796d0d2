package io.seglog.storage.read;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.log.DiskPacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads log files into the page cache once small reads of one have cost half of a sequential read.
 * Many segments that catch up together then read at the disk's bandwidth instead of its request
 * rate, while a few segments still read only their own blocks.
 */
final class FilePrefetcher {
  /** A file is loaded at most once per period, which bounds the waste if the cache is too small. */
  private static final int PERIOD_TICKS = 60 * StoreLimits.TICKS_PER_SECOND;

  /** Readers move through the log in order, so the files after a busy one are loaded too. */
  private static final int READ_AHEAD_FILE_COUNT = 3;

  /** A pack file with more requests than this allows is read by more than a few topics. */
  private static final int SHARED_BYTES_PER_REQUEST = 512 << 10;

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

  /** Accounts for reads of {@code requestCount} regions of {@code file}, cached or not. */
  void recordRequests(DataFile file, int requestCount) {

    renewPeriod(file);
    file.requestCount += requestCount;
    if (!file.isFinal()
        && file.requestCount > file.sizeBytes / 2 / ChunkReader.REQUEST_COST_BYTES) {
      long number = file.name.number();
      files.findFiles(number, number + READ_AHEAD_FILE_COUNT).forEach(this::enqueueFile);
    }
  }

  ChunkReader.CacheState getCacheState(DataFile file) {
    if (hasPeriodEnded(file)) {
      return ChunkReader.CacheState.COLD;
    }
    if (file.prefetched) {
      return ChunkReader.CacheState.LOADED;
    }
    return !file.name.isLog() && file.requestCount > file.sizeBytes / SHARED_BYTES_PER_REQUEST
        ? ChunkReader.CacheState.SHARED
        : ChunkReader.CacheState.COLD;
  }

  void close(Runnable callback) {
    closed = true;
    worker.awaitTasks(callback);
  }

  private boolean hasPeriodEnded(DataFile file) {
    return files.tickCount - file.requestPeriodStartTick >= PERIOD_TICKS;
  }

  private void renewPeriod(DataFile file) {
    if (hasPeriodEnded(file)) {
      file.requestPeriodStartTick = files.tickCount;
      file.requestCount = 0;
      file.prefetchStarted = false;
      file.prefetched = false;
    }
  }

  private void enqueueFile(DataFile file) {
    renewPeriod(file);
    if (file.prefetchStarted || file.isFinal() || file.indexBuilder != null) {
      return;
    }
    file.prefetchStarted = true;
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
      file.prefetched = true;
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
