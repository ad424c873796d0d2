package io.seglog.runtime.system;

import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Discards the connections that waited too long in one listener's accept queue. When clients
 * reconnect faster than a broker serves them, the queue grows until each connection times out
 * before its answer, and no client succeeds any more.
 *
 * <p>The discarded clients return at once, and discarding them again can take all of a loop's time.
 * So the backlog is then limited too, which leaves the excess to the clients' SYN retransmissions.
 */
final class AcceptQueuePolicy {
  static final int UNLIMITED_BACKLOG = Integer.MAX_VALUE;

  /**
   * A client that closes earlier has not timed out, and may have sent data that needs no answer.
   */
  private static final long MIN_TIMEOUT_MILLIS = 1000;

  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Fewer timeouts in a row are those of a minority, and the other clients are better off waiting.
   */
  private static final int COLLAPSE_TIMEOUT_COUNT = 16;

  private static final int MIN_BACKLOG = 128;

  /** A limited backlog is the number of connections that were admitted within this time. */
  private static final long TARGET_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The limit ends once no connection has waited this long for {@code MEMORY_NANOS}. */
  private static final long CONGESTED_WAIT_MILLIS = 100;

  private final IntConsumer backlogSetter;
  private int consecutiveTimeoutCount;
  private long maxWaitMillis = Long.MAX_VALUE;
  private long lastTimeoutNanos;
  private int backlog = UNLIMITED_BACKLOG;
  private long lastCongestionNanos;
  private long windowStartNanos;
  private int admittedCount;

  AcceptQueuePolicy(IntConsumer backlogSetter) {
    this.backlogSetter = backlogSetter;
  }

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
      if (backlog == UNLIMITED_BACKLOG) {
        setBacklog(MIN_BACKLOG, nowNanos);
      }
    }
    boolean discards = timedOut || waitMillis > maxWaitMillis;
    if (backlog != UNLIMITED_BACKLOG) {
      admittedCount += discards ? 0 : 1;
      updateBacklog(waitMillis, nowNanos);
    }
    return discards;
  }

  /** The backlog shrinks gradually, because retransmissions arrive in bursts. */
  private void updateBacklog(long waitMillis, long nowNanos) {
    if (waitMillis >= CONGESTED_WAIT_MILLIS) {
      lastCongestionNanos = nowNanos;
    }
    long windowNanos = nowNanos - windowStartNanos;
    if (nowNanos - lastCongestionNanos > MEMORY_NANOS) {
      setBacklog(UNLIMITED_BACKLOG, nowNanos);
    } else if (windowNanos >= TARGET_WAIT_NANOS) {
      int targetCount = (int) (admittedCount * TARGET_WAIT_NANOS / windowNanos);
      setBacklog(Math.max(MIN_BACKLOG, Math.max(targetCount, backlog / 4 * 3)), nowNanos);
    }
  }

  private void setBacklog(int newBacklog, long nowNanos) {
    backlog = newBacklog;
    windowStartNanos = nowNanos;
    admittedCount = 0;
    backlogSetter.accept(newBacklog);
  }
}
