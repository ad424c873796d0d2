package io.seglog.server.degradation;

import io.seglog.protocol.message.Degradation;
import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Whether the local broker is degraded, and for how long at least. A broker without load can look
 * healthy, as behind a narrow link, so each repetition doubles that time. Pauses and a slow disk
 * also show without load, so their first verdict ends with its evidence.
 */
final class DegradedState {
  private static final long MIN_HOLD_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_HOLD_NANOS = TimeUnit.MINUTES.toNanos(32);

  /** A new process runs uncompiled code, and is slow until then. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Clock clock;
  private @Nullable Degradation degradation;
  private long holdNanos;
  private long holdEndNanos;
  private long suppressionEndNanos;

  DegradedState(Clock clock) {
    this.clock = clock;
    holdEndNanos = clock.getNanoTime() - MAX_HOLD_NANOS;
    suppressionEndNanos = clock.getNanoTime() + WARM_UP_NANOS;
  }

  @Nullable Degradation getDegradation() {
    return degradation;
  }

  boolean isSuppressed() {
    return suppressionEndNanos - clock.getNanoTime() > 0;
  }

  boolean hasHoldExpired() {
    return clock.getNanoTime() - holdEndNanos >= 0;
  }

  /** Starts the state, or updates its evidence. */
  void setDegradation(Degradation evidence, boolean showsWithoutLoad) {
    if (degradation == null) {
      boolean isRepeated = clock.getNanoTime() - holdEndNanos < MAX_HOLD_NANOS;
      holdNanos = isRepeated ? Math.min(2 * holdNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
      holdEndNanos = clock.getNanoTime() + (showsWithoutLoad && !isRepeated ? 0 : holdNanos);
    }
    degradation = evidence;
  }

  void clearDegradation() {
    degradation = null;
  }

  /** Ends the state, and prevents the next one for as long as this one would have been held. */
  void suppressDegradation() {
    degradation = null;
    suppressionEndNanos = clock.getNanoTime() + holdNanos;
  }
}
