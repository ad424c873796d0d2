package io.seglog.runtime;

/** A source of time. Thread-safe. */
public interface Clock {
  /** Returns monotonic time from an arbitrary origin. */
  long getNanoTime();

  /** Returns wall-clock time, which may jump in either direction. */
  long getEpochMillis();
}
