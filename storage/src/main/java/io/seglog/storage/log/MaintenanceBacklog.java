package io.seglog.storage.log;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the complete log files that await the maintenance worker, which are their
 * indexes and checkpoints. At the bound the next group commit waits, so a blocked worker shows as a
 * backlogged and then as a hung log.
 */
public final class MaintenanceBacklog {
  /** A worker that keeps up never delays a commit, however large the index of one file is. */
  private static final int MIN_FILE_COUNT = 2;

  private final long limitBytes;
  private int fileCount;
  private long pendingBytes;
  private @Nullable Runnable waitingCommit;

  public MaintenanceBacklog(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Counts a file until the result is run, which shows that the worker has reached it. */
  public Runnable addFile(long memoryBytes) {
    fileCount++;
    pendingBytes += memoryBytes;
    return () -> {
      fileCount--;
      pendingBytes -= memoryBytes;
      Runnable commit = waitingCommit;
      waitingCommit = null;
      if (commit != null) {
        awaitCapacity(commit);
      }
    };
  }

  /** Runs {@code commit}, inline if the backlog is within its bound. At most one may wait. */
  void awaitCapacity(Runnable commit) {
    if (fileCount > MIN_FILE_COUNT && pendingBytes > limitBytes) {
      waitingCommit = commit;
    } else {
      commit.run();
    }
  }
}
