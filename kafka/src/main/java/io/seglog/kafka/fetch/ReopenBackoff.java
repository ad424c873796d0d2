package io.seglog.kafka.fetch;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Paces a gateway's attempts to read a range that has failed, until the client must be told. */
final class ReopenBackoff {
  /** Covers a failover, also one that waits for the election of a shard's leader. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final long deadlineNanos;
  private long nextDelayNanos;

  ReopenBackoff(long firstFailureNanos) {
    deadlineNanos = firstFailureNanos + TIMEOUT_NANOS;
  }

  /** Returns the delay of the next attempt, or nothing after the timeout. A move needs no delay. */
  OptionalLong takeDelayNanos(long nowNanos) {
    long delayNanos = nextDelayNanos;
    nextDelayNanos = Math.clamp(2 * delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    return nowNanos - deadlineNanos < 0 ? OptionalLong.of(delayNanos) : OptionalLong.empty();
  }
}
