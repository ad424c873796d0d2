package io.seglog.client.producer;

import java.util.concurrent.TimeUnit;

/**
 * Limits a producer's backlog while brokers acknowledge steadily but late. A full buffer would add
 * no throughput, and would keep latency high for many seconds after the overload. Not thread-safe.
 */
final class BacklogLimit {
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The late acknowledgements after a failover span fewer windows. */
  private static final int SLOW_WINDOW_COUNT = 3;

  private static final long MIN_LIMIT_BYTES = 1 << 20;

  private long limitBytes = Long.MAX_VALUE;
  private int slowWindowCount;
  private boolean exceededInWindow;

  /** Ends a window. The limit lasts while it delays records and brokers make progress. */
  void recordWindow(long acknowledgedBytes, long meanLatencyNanos) {
    slowWindowCount = meanLatencyNanos > WINDOW_NANOS ? slowWindowCount + 1 : 0;
    boolean overloaded =
        acknowledgedBytes > 0 && (exceededInWindow || slowWindowCount >= SLOW_WINDOW_COUNT);
    limitBytes = overloaded ? Math.max(MIN_LIMIT_BYTES, acknowledgedBytes) : Long.MAX_VALUE;
    exceededInWindow = false;
  }

  boolean isExceeded(long backlogBytes) {
    exceededInWindow |= backlogBytes > limitBytes;
    return backlogBytes > limitBytes;
  }
}
