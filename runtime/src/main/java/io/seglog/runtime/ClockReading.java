package io.seglog.runtime;

import java.util.concurrent.TimeUnit;

/** A wall-clock time, possibly of another host, and the local monotonic time at which it held. */
public record ClockReading(long epochMillis, long nanoTime) {
  /** Returns the present time by this reading. Jumps of the local wall clock do not affect it. */
  public long extrapolateMillis(Clock localClock) {
    return epochMillis + TimeUnit.NANOSECONDS.toMillis(localClock.getNanoTime() - nanoTime);
  }
}
