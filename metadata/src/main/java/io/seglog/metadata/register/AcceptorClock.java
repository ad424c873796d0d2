package io.seglog.metadata.register;

import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** Corrects a local clock that is behind by the time on which an acceptor's voters have agreed. */
final class AcceptorClock {
  private final Clock localClock;
  private long acceptorMillis = Long.MIN_VALUE;
  private long replyNanos;

  AcceptorClock(Clock localClock) {
    this.localClock = localClock;
    replyNanos = localClock.getNanoTime();
  }

  /** {@code timeMillis} is that of a command, which is the upper bound of its shard's time. */
  void observeTime(long timeMillis) {
    acceptorMillis = timeMillis;
    replyNanos = localClock.getNanoTime();
  }

  long getLatestMillis() {
    return Math.max(
        localClock.getEpochMillis(),
        acceptorMillis + TimeUnit.NANOSECONDS.toMillis(localClock.getNanoTime() - replyNanos));
  }
}
