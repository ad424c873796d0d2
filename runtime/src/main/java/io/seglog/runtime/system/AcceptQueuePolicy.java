package io.seglog.runtime.system;

import java.util.concurrent.TimeUnit;

/**
 * Discards the connections that waited too long in one listener's accept queue. When clients
 * reconnect faster than a broker serves them, the queue grows until each connection times out
 * before its answer, and no client succeeds any more.
 */
final class AcceptQueuePolicy {
  /** A client that closes earlier has not timed out, and may have sent data that needs no answer. */
  private static final long MIN_TIMEOUT_MILLIS = 1000;

  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long maxWaitMillis = Long.MAX_VALUE;
  private long lastTimeoutNanos;

  /**
   * Returns whether to close a connection unread: if its client has timed out, or if others just
   * did and it has waited for half as long.
   */
  boolean shouldDiscard(boolean closedByPeer, long waitMillis, long nowNanos) {
    if (nowNanos - lastTimeoutNanos > MEMORY_NANOS) {
      maxWaitMillis = Long.MAX_VALUE;
    }
    if (closedByPeer && waitMillis >= MIN_TIMEOUT_MILLIS) {
      maxWaitMillis = Math.min(maxWaitMillis, waitMillis / 2);
      lastTimeoutNanos = nowNanos;
    }
    return waitMillis > maxWaitMillis;
  }
}
