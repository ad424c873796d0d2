package io.seglog.security;

import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.RateLimiter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's use of a principal's byte rate. After each transfer the connection waits until
 * the principal's debt at that moment is repaid, so connections take turns in arrival order.
 */
public final class ByteQuota {
  /** Short, because other principals wait behind a burst. */
  static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Makes a byte quota also limit the rate of small transfers. */
  private static final int TRANSFER_COST_BYTES = 256;

  /** The debt that one transfer by each of a principal's connections may cause in total. */
  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Environment environment;
  private final @Nullable Principal principal;
  private final Supplier<@Nullable RateLimiter> limiterSource;
  private final LongAdder transferredBytes;
  private final ThrottleMeter meter;
  private final Runnable resumeListener;
  private boolean suspended;
  private long resumeAtNanos;

  /** Starts with the principal's current debt, so that reconnecting evades no delay. */
  ByteQuota(
      Environment environment,
      @Nullable Principal principal,
      Supplier<@Nullable RateLimiter> limiterSource,
      LongAdder transferredBytes,
      ThrottleMeter meter,
      Runnable resumeListener) {
    this.environment = environment;
    this.principal = principal;
    this.limiterSource = limiterSource;
    this.transferredBytes = transferredBytes;
    this.meter = meter;
    this.resumeListener = resumeListener;
    takeTokens(0);
  }

  public boolean isLimited() {
    return limiterSource.get() != null;
  }

  /** Returns whether the next transfer must wait for the resume listener. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Returns the rest of the suspension, rounded up. */
  public int getDelayMillis() {
    long delayNanos = suspended ? resumeAtNanos - environment.clock().getNanoTime() : 0;
    return Math.clamp(Math.ceilDiv(delayNanos, 1_000_000), 0, Integer.MAX_VALUE);
  }

  /** Returns how many of {@code maxBytes} the next transfer may take, and at least 1. */
  public int limitBytes(int maxBytes) {
    RateLimiter limiter = limiterSource.get();
    if (limiter == null) {
      return maxBytes;
    }
    long shareNanos =
        MAX_DEBT_NANOS / (principal == null ? 1 : Math.max(1, principal.getConnectionCount()));
    long durationNanos =
        limiter.takeTokens(0) == 0 ? Math.max(BURST_NANOS, shareNanos) : shareNanos;
    return Math.clamp(limiter.countTokens(durationNanos), 1, Math.max(1, maxBytes));
  }

  /** Counts a transfer, unless it is empty. */
  public void chargeBytes(int sizeBytes) {
    if (sizeBytes > 0) {
      transferredBytes.add(sizeBytes);
      takeTokens((long) sizeBytes + TRANSFER_COST_BYTES);
    }
  }

  private void takeTokens(long tokenCount) {
    RateLimiter limiter = limiterSource.get();
    long delayNanos = limiter == null ? 0 : limiter.takeTokens(tokenCount);
    if (delayNanos > 0) {
      if (principal != null) {
        principal.recordQuotaDelay();
      }
      long nowNanos = environment.clock().getNanoTime();
      long addedNanos = delayNanos - (suspended ? Math.max(0, resumeAtNanos - nowNanos) : 0);
      // A new connection inherits a delay, but may never transfer anything.
      if (tokenCount > 0 && addedNanos > 0) {
        meter.addDelayNanos(addedNanos);
      }
      resumeAtNanos = nowNanos + delayNanos;
      if (!suspended) {
        suspended = true;
        environment.eventLoop().schedule(delayNanos, this::resumeIfDue);
      }
    }
  }

  private void resumeIfDue() {
    long remainingNanos = resumeAtNanos - environment.clock().getNanoTime();
    if (remainingNanos > 0) {
      environment.eventLoop().schedule(remainingNanos, this::resumeIfDue);
    } else {
      suspended = false;
      resumeListener.run();
    }
  }
}
