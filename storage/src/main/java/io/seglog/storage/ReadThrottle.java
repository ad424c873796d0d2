package io.seglog.storage;

import io.seglog.runtime.Environment;

/**
 * Gives group commits priority over disk reads, which share the device's queue with them. While
 * commits are slow, a worker idles after each read, for a bounded time so that reads never starve.
 */
final class ReadThrottle {
  private static final long SLOW_COMMIT_NANOS = 3_000_000;
  private static final int IDLE_TIME_FACTOR = 7;
  private static final long MAX_IDLE_NANOS = 500_000_000;

  private final StoreContext context;
  private final SharedLog log;

  ReadThrottle(StoreContext context, SharedLog log) {
    this.context = context;
    this.log = log;
  }

  /**
   * Runs {@code callback}, possibly inline, when the worker whose read began at {@code startNanos}
   * may read again.
   */
  void awaitNextRead(long startNanos, Runnable callback) {
    if (log.getRecentCommitNanos() < SLOW_COMMIT_NANOS) {
      callback.run();
      return;
    }
    Environment environment = context.environment();
    long readNanos = environment.clock().getNanoTime() - startNanos;
    context.metrics().throttledReads.increment();
    environment
        .eventLoop()
        .schedule(Math.min(IDLE_TIME_FACTOR * readNanos, MAX_IDLE_NANOS), callback);
  }
}
