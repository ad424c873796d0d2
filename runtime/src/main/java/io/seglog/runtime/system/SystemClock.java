package io.seglog.runtime.system;

import io.seglog.runtime.Clock;

/** The operating system's clocks. */
final class SystemClock implements Clock {
  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }
}
