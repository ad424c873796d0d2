package io.seglog.runtime.system;

import java.util.concurrent.TimeUnit;

/**
 * Discards the connections that waited too long in one listener's accept queue. When clients
 * reconnect faster than a broker serves them, the queue grows until each connection times out
 * before its answer, and no client succeeds any more.
 */
final class AcceptQueuePolicy {
  /**
   * A client that closes earlier has not timed out, and may have sent data that needs no answer.
   */
  private static final long MIN_TIMEOUT_MILLIS = 1000;

  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Fewer timeouts in a row are those of a minority, and the other clients are better off waiting.
   */
  private static final int COLLAPSE_TIMEOUT_COUNT = 16;

  private int consecutiveTimeoutCount;
  private long maxWaitMillis = Long.MAX_VALUE;
  private long lastTimeoutNanos;

  /**
   * Returns whether to close a connection unread: if its client has timed out, or if many others
   * just did and it has waited for half as long.
   */
  boolean shouldDiscard(boolean closedByPeer, long waitMillis, long nowNanos) {
    if (nowNanos - lastTimeoutNanos > MEMORY_NANOS) {
      maxWaitMillis = Long.MAX_VALUE;
    }
    boolean timedOut = closedByPeer && waitMillis >= MIN_TIMEOUT_MILLIS;
    consecutiveTimeoutCount = timedOut ? consecutiveTimeoutCount + 1 : 0;
    if (consecutiveTimeoutCount >= COLLAPSE_TIMEOUT_COUNT) {
      maxWaitMillis = Math.min(maxWaitMillis, waitMillis / 2);
      lastTimeoutNanos = nowNanos;
    }
    return timedOut || waitMillis > maxWaitMillis;
  }
}
