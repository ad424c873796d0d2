package io.seglog.metadata.state;

/** Arithmetic on wall-clock expiry times. */
public final class Expiry {
  public static final long NEVER = Long.MAX_VALUE;
  static final long IMMEDIATELY = Long.MIN_VALUE;

  private Expiry() {}

  /** Adds without overflow. A negative {@code lifetimeMillis} is unlimited. */
  static long computeExpiryMillis(long startMillis, long lifetimeMillis) {
    return lifetimeMillis < 0 || startMillis > NEVER - lifetimeMillis
        ? NEVER
        : startMillis + lifetimeMillis;
  }
}
