package io.seglog.replication;

import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.RateLimiter;
import java.util.concurrent.TimeUnit;

/**
 * Limits the copies into, or out of, one broker to a rate that follows its append latency. The rate
 * grows while it is the limit and appends are fast, and falls when they are slow. Thread-safe.
 */
public final class RepairThrottle {
  /** Repair continues at this rate however slow appends are, because it may not be the cause. */
  private static final long MIN_BYTES_PER_SECOND = 32 << 20;

  /** The minimum rate for small segments, which cost CPU time rather than bandwidth. */
  private static final int MIN_SEGMENTS_PER_SECOND = 256;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final double INCREASE_FACTOR = 1.15;
  private static final double DECREASE_FACTOR = 0.75;

  /** Keeps the rate near the measured one while something else limits the copies. */
  private static final double MAX_HEADROOM_FACTOR = 1.5;

  private final Clock clock;
  private final long minBytesPerSecond;
  private final long maxBytesPerSecond;
  private final long latencyLimitNanos;
  private final RateLimiter limiter;
  private double bytesPerSecond;
  private long intervalStartNanos;
  private long intervalBytes;
  private boolean appendsSlow;

  public RepairThrottle(Clock clock, long maxBytesPerSecond, long latencyLimitNanos) {
    this.clock = clock;
    this.maxBytesPerSecond = maxBytesPerSecond;
    this.latencyLimitNanos = latencyLimitNanos;
    minBytesPerSecond = Math.min(MIN_BYTES_PER_SECOND, maxBytesPerSecond);
    bytesPerSecond = (double) minBytesPerSecond;
    limiter = new RateLimiter(clock, bytesPerSecond, BURST_NANOS);
    intervalStartNanos = clock.getNanoTime();
  }

  /** Records how long an append took, or a write that one would have waited for. */
  public synchronized void recordLatency(long latencyNanos) {
    appendsSlow |= latencyNanos > latencyLimitNanos;
  }

  /** Returns the nanoseconds until the bytes that are already reserved may be copied. */
  public long getBacklogNanos() {
    return limiter.takeTokens(0);
  }

  /** Returns the nanoseconds to wait before copying {@code sizeBytes}. */
  public synchronized long reserveBytes(long sizeBytes) {
    long elapsedNanos = clock.getNanoTime() - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      adjustRate(elapsedNanos);
    }
    intervalBytes += sizeBytes;
    return limiter.takeTokens(sizeBytes);
  }

  /** As {@link #reserveBytes}, for the first bytes of a segment. */
  public long reserveSegment(long sizeBytes) {
    return reserveBytes(Math.max(sizeBytes, minBytesPerSecond / MIN_SEGMENTS_PER_SECOND));
  }

  /** Returns the part of a reservation that a short read did not use. */
  public void releaseBytes(long sizeBytes) {
    reserveBytes(-sizeBytes);
  }

  private void adjustRate(long elapsedNanos) {
    double measuredBytesPerSecond = (double) intervalBytes * 1e9 / (double) elapsedNanos;
    double newBytesPerSecond =
        appendsSlow
            ? Math.min(bytesPerSecond, measuredBytesPerSecond) * DECREASE_FACTOR
            : Math.min(
                bytesPerSecond * INCREASE_FACTOR, measuredBytesPerSecond * MAX_HEADROOM_FACTOR);
    bytesPerSecond =
        Math.clamp(newBytesPerSecond, (double) minBytesPerSecond, (double) maxBytesPerSecond);
    limiter.setRate(bytesPerSecond);
    intervalStartNanos += elapsedNanos;
    intervalBytes = 0;
    appendsSlow = false;
  }
}
