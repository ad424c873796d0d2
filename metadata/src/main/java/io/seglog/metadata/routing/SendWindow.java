package io.seglog.metadata.routing;

import java.util.concurrent.TimeUnit;

/**
 * Limits the operations of one class that this broker has at a shard's leader. The limit follows
 * the round trip time, so a backlog waits at the brokers that cause it, and the leader keeps
 * answering each of them within the timeout of a request.
 */
final class SendWindow {
  /** The initial windows of all brokers add up to about this many operations. */
  private static final int INITIAL_CLUSTER_SIZE = 1024;

  private static final int MIN_SIZE = 8;
  private static final int MAX_SIZE = 8192;

  /** The window grows below this queueing delay, and shrinks above twice as much. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * Deferrable operations leave the leader's loop less queued work, which the others wait behind.
   */
  private static final long DEFERRABLE_TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** A longer round trip is not the latency of the network and the disks alone. */
  private static final long MAX_BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /**
   * The rise per answer of a deferrable base while the window is smallest. A delay that lasts then
   * is not caused by this window, and may be the distance of a new leader.
   */
  private static final long DEFERRABLE_BASE_RISE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int PAUSE_PER_EXCESS_DELAY = 4;
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final boolean isDeferrable;
  private final long targetDelayNanos;
  private int size = MIN_SIZE;
  private int usedCount;
  private long baseRoundTripNanos = MAX_BASE_NANOS;

  SendWindow(boolean isDeferrable) {
    this.isDeferrable = isDeferrable;
    targetDelayNanos = isDeferrable ? DEFERRABLE_TARGET_DELAY_NANOS : TARGET_DELAY_NANOS;
  }

  /**
   * Forgets what an earlier burst has shown, because all brokers may now start at once. Deferrable
   * operations keep their base round trip: after an outage they resume on congested brokers, whose
   * delay a new base would include.
   */
  void reset(int senderCount) {
    size = MIN_SIZE;
    restoreInitialSize(senderCount);
    if (!isDeferrable) {
      baseRoundTripNanos = MAX_BASE_NANOS;
    }
  }

  /**
   * Called after a backlog has ended. The window grows only while it is full, so under light load
   * each slow answer would otherwise shrink it for good, and the next failure would find it small.
   */
  void restoreInitialSize(int senderCount) {
    size = Math.max(size, INITIAL_CLUSTER_SIZE / Math.max(1, senderCount));
  }

  /** Returns 0 until half of the window is free, so that requests stay large. */
  int getFreeCount() {
    return usedCount > size / 2 ? 0 : size - usedCount;
  }

  /**
   * Returns how long a backlog of deferrable operations waits after an answer. The smallest windows
   * of all senders together still saturate a leader that lacks CPU time.
   */
  long computePauseNanos(long roundTripNanos) {
    long excessNanos = roundTripNanos - baseRoundTripNanos - targetDelayNanos;
    return isDeferrable && size == MIN_SIZE
        ? Math.clamp(PAUSE_PER_EXCESS_DELAY * excessNanos, 0, MAX_PAUSE_NANOS)
        : 0;
  }

  void startRequest(int operationCount) {
    usedCount += operationCount;
  }

  void endRequest(int operationCount, boolean isAnswered, long roundTripNanos) {
    if (isAnswered) {
      long riseNanos = isDeferrable && size == MIN_SIZE ? DEFERRABLE_BASE_RISE_NANOS : 0;
      baseRoundTripNanos =
          Math.min(Math.min(baseRoundTripNanos + riseNanos, MAX_BASE_NANOS), roundTripNanos);
    }
    long delayNanos = roundTripNanos - baseRoundTripNanos;
    if (delayNanos > 2 * targetDelayNanos) {
      size = Math.max(MIN_SIZE, size - Math.ceilDiv(operationCount, 2));
    } else if (isAnswered && delayNanos < targetDelayNanos && usedCount > size / 2) {
      size = Math.min(MAX_SIZE, size + operationCount);
    }
    usedCount -= operationCount;
  }
}
