package io.seglog.storage.space;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.log.SharedLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Deletes files in order, by truncating them in paced steps. A file system that discards freed
 * blocks occupies the device for about 20 ms per 64 MiB, and group commits queue behind that.
 */
final class FileDeleter {
  static final int STEP_BYTES = 4 << 20;

  private static final int IDLE_TIME_FACTOR = 10;
  private static final int QUEUED_FILES_PER_IDLE_FACTOR = 32;

  private final StoreContext context;
  private final SharedLog log;
  private final DiskWorker worker;
  private final DiskSpace space;
  private final Deque<String> paths = new ArrayDeque<>();

  FileDeleter(StoreContext context, SharedLog log, DiskWorker worker, DiskSpace space) {
    this.context = context;
    this.log = log;
    this.worker = worker;
    this.space = space;
  }

  /** Queues {@code path}. A crash can leave any prefix of the file. */
  void deleteFile(String path) {
    paths.add(path);
    if (paths.size() == 1) {
      startStep();
    }
  }

  private void startStep() {
    if (log.isStopped()) {
      return;
    }
    String path = paths.element();
    long startNanos = context.getNanoTime();
    worker.submitQuery(
        () -> shrinkFile(path),
        deleted -> space.awaitNextStep(startNanos, getIdleFactor(), () -> finishStep(deleted)),
        log::failLog);
  }

  /** A long queue shortens the idle time, so that deleting keeps up with writing. */
  private int getIdleFactor() {
    return Math.max(1, IDLE_TIME_FACTOR - paths.size() / QUEUED_FILES_PER_IDLE_FACTOR);
  }

  private void finishStep(boolean deleted) {
    if (deleted) {
      paths.remove();
    }
    if (!paths.isEmpty()) {
      startStep();
    }
  }

  /** Frees at most {@link #STEP_BYTES}, and returns whether the file no longer exists. */
  private boolean shrinkFile(String path) throws IOException {
    Disk disk = context.directory().disk();
    if (disk.exists(path)) {
      try (DiskFile file = disk.openFile(path)) {
        // Truncating within a block reads it, which fails at a bad sector.
        long remainingBytes = (file.getSizeBytes() & -Disk.BLOCK_SIZE_BYTES) - STEP_BYTES;
        if (remainingBytes > 0) {
          file.truncate(remainingBytes);
          return false;
        }
      }
      disk.deleteFile(path);
    }
    return true;
  }
}
