package io.seglog.runtime.limits;

import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** A token bucket that lets its user overdraw, and then wait. Thread-safe. */
public final class RateLimiter {
  private final Clock clock;
  private final long burstNanos;
  private double nanosPerToken;
  private long emptyAtNanos;

  /** Creates a full bucket that holds the tokens of {@code burstNanos}. */
  public RateLimiter(Clock clock, double tokensPerSecond, long burstNanos) {
    this.clock = clock;
    this.burstNanos = burstNanos;
    nanosPerToken = TimeUnit.SECONDS.toNanos(1) / tokensPerSecond;
    emptyAtNanos = clock.getNanoTime() - burstNanos;
  }

  /** Changes the rate for the tokens that are taken from now on. */
  public synchronized void setRate(double tokensPerSecond) {
    nanosPerToken = TimeUnit.SECONDS.toNanos(1) / tokensPerSecond;
  }

  /** Returns how many tokens accrue in {@code durationNanos}. */
  public synchronized long countTokens(long durationNanos) {
    return (long) ((double) durationNanos / nanosPerToken);
  }

  /** Takes {@code tokenCount} tokens, and returns the nanoseconds until any overdraft is repaid. */
  public synchronized long takeTokens(long tokenCount) {
    long nowNanos = clock.getNanoTime();
    long delayNanos =
        Math.max(emptyAtNanos - nowNanos, -burstNanos)
            + (long) (nanosPerToken * (double) tokenCount);
    emptyAtNanos = nowNanos + delayNanos;
    return Math.max(0, delayNanos);
  }

  /**
   * Takes one token and returns 0, unless the bucket is overdrawn; then returns the nanoseconds to
   * wait.
   */
  public synchronized long tryTakeToken() {
    long delayNanos = takeTokens(0);
    if (delayNanos == 0) {
      takeTokens(1);
    }
    return delayNanos;
  }
}
