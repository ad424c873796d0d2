package io.seglog.runtime.system;

import java.util.concurrent.TimeUnit;

/**
 * Finds the network outages of one connection in its TCP state. What the peer sent during an outage
 * arrives with its next retransmission, up to two minutes after the outage has ended.
 *
 * <p>The peer's kernel acknowledges probes even if its process is paused or does not read, so an
 * idle or slow peer has no outage. {@code TCP_USER_TIMEOUT} cannot make that distinction.
 */
final class OutageMonitor {
  /** Keepalive has sent three probes by the time that the silence counts as an outage. */
  static final int KEEPALIVE_IDLE_SECONDS = 2;

  static final int KEEPALIVE_INTERVAL_SECONDS = 1;

  /** Linux's maximum, so that a connection survives an outage of two minutes. */
  static final int KEEPALIVE_PROBE_COUNT = 127;

  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MIN_UNANSWERED_COUNT = 2;

  /** Above the longest retransmission timeout, 120 s. */
  private static final long MAX_RETRANSMISSION_NANOS = TimeUnit.SECONDS.toNanos(130);

  /** How long the rest of the delayed bytes may take to follow the first. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  private boolean hasDelayedData;
  private long delayEndNanos;

  /**
   * Returns the delay until the next sample is due.
   *
   * @param silenceNanos the time since the last packet from the peer
   * @param unansweredCount the consecutive probes or retransmissions without an acknowledgement
   */
  long recordSample(long silenceNanos, int unansweredCount, long nowNanos) {
    if (silenceNanos < MIN_OUTAGE_NANOS) {
      return MIN_OUTAGE_NANOS - silenceNanos;
    }
    // Without such packets, the probes of a closed window have merely backed off.
    if (unansweredCount >= MIN_UNANSWERED_COUNT) {
      hasDelayedData = true;
      delayEndNanos = nowNanos + MAX_RETRANSMISSION_NANOS;
    }
    return MIN_SAMPLE_INTERVAL_NANOS;
  }

  /** Call this whenever bytes arrive. */
  void recordData(long nowNanos) {
    if (hasDelayedData && delayEndNanos - nowNanos > BACKLOG_NANOS) {
      delayEndNanos = nowNanos + BACKLOG_NANOS;
    }
  }

  /** Returns whether bytes that arrive now may have been sent before or during an outage. */
  boolean mayBeDelayed(long nowNanos) {
    return hasDelayedData && nowNanos - delayEndNanos < 0;
  }
}
