package io.seglog.storage.log;

import io.seglog.storage.context.StoreContext;

/**
 * Gives group commits priority over other disk work, which shares the device's queue with them.
 * That work runs in short steps, and idles after each for a multiple of its duration. The multiple
 * grows with the duration of recent commits, and is bounded so that nothing starves.
 */
public final class DiskPacer {
  private static final long SLOW_COMMIT_NANOS = 3_000_000;
  private static final double COMMIT_NANOS_PER_IDLE_FACTOR = 1_000_000;
  private static final int MAX_ADDED_IDLE_FACTOR = 7;
  private static final long MAX_IDLE_NANOS = 100_000_000;

  private final StoreContext context;
  private final SharedLog log;

  public DiskPacer(StoreContext context, SharedLog log) {
    this.context = context;
    this.log = log;
  }

  public boolean hasRecentCommits() {
    return log.getRecentCommitNanos() > 0;
  }

  public boolean areCommitsSlow() {
    return log.getRecentCommitNanos() > SLOW_COMMIT_NANOS;
  }

  /**
   * Runs {@code callback}, possibly inline, when the work whose last step began at {@code
   * startNanos} may continue.
   */
  public void awaitNextStep(long startNanos, int minIdleFactor, Runnable callback) {
    double addedFactor =
        (double) (log.getRecentCommitNanos() - SLOW_COMMIT_NANOS) / COMMIT_NANOS_PER_IDLE_FACTOR;
    idleAfterStep(
        startNanos, minIdleFactor + Math.clamp(addedFactor, 0, MAX_ADDED_IDLE_FACTOR), callback);
  }

  /** Like {@link #awaitNextStep}, but ignores the duration of commits. */
  public void idleAfterStep(long startNanos, double idleFactor, Runnable callback) {
    if (idleFactor == 0) {
      callback.run();
    } else {
      long idleNanos = (long) (idleFactor * (double) (context.getNanoTime() - startNanos));
      context.environment().eventLoop().schedule(Math.min(idleNanos, MAX_IDLE_NANOS), callback);
    }
  }
}
