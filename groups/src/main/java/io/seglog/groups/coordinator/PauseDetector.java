package io.seglog.groups.coordinator;

import io.seglog.runtime.Cancellable;
import java.util.concurrent.TimeUnit;

/** Detects a pause of this process or its control loop, during which no heartbeat was served. */
final class PauseDetector {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The shortest session timeout, 6 s, less the usual heartbeat interval of a third of it. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final CoordinatorContext context;
  private final Cancellable checkTimer;
  private long lastCheckNanos;
  private long runningSinceNanos;

  PauseDetector(CoordinatorContext context) {
    this.context = context;
    lastCheckNanos = context.getNanoTime();
    runningSinceNanos = lastCheckNanos;
    checkTimer = context.getEventLoop().scheduleRepeating(CHECK_INTERVAL_NANOS, this::detectPause);
  }

  /** Returns the time since the last pause ended, or else since this detector was created. */
  long getRunningNanos() {
    detectPause();
    return lastCheckNanos - runningSinceNanos;
  }

  void close() {
    checkTimer.cancel();
  }

  private void detectPause() {
    long nowNanos = context.getNanoTime();
    if (nowNanos - lastCheckNanos >= MIN_PAUSE_NANOS) {
      runningSinceNanos = nowNanos;
    }
    lastCheckNanos = nowNanos;
  }
}
