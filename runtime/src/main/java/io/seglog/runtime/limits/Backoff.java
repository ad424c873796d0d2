package io.seglog.runtime.limits;

import io.seglog.protocol.message.Failure;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Exponential retry delays with jitter. */
public record Backoff(long initialDelayNanos, long maxDelayNanos) {
  public static Backoff ofMillis(long initialDelayMillis, long maxDelayMillis) {
    return new Backoff(
        TimeUnit.MILLISECONDS.toNanos(initialDelayMillis),
        TimeUnit.MILLISECONDS.toNanos(maxDelayMillis));
  }

  /** Returns the delay before the retry that follows {@code retryCount} earlier retries. */
  public long computeDelayNanos(int retryCount, RandomGenerator random) {
    long limitNanos = Math.min(maxDelayNanos, initialDelayNanos << Math.min(retryCount, 20));
    return random.nextLong(limitNanos / 2, limitNanos + 1);
  }

  /** Also waits for the retry delay that {@code failure} requests, plus up to half of it. */
  public long computeDelayNanos(int retryCount, Failure failure, RandomGenerator random) {
    long requestedNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, failure.getRetryDelayMillis()));
    return computeDelayNanos(retryCount, random)
        + requestedNanos
        + random.nextLong(requestedNanos / 2 + 1);
  }
}
