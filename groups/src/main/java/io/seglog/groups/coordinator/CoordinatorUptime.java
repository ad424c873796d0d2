package io.seglog.groups.coordinator;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.PauseDetector;
import java.util.concurrent.TimeUnit;

/**
 * The time since the control loop's last pause, during which no heartbeat was served. All groups
 * share one timer, which runs only while there is a group.
 */
final class CoordinatorUptime {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The shortest session timeout, 6 s, less the usual heartbeat interval of a third of it. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Environment environment;
  private final PauseDetector pauseDetector;
  private Cancellable checkTimer = Cancellable.NONE;
  private int groupCount;

  CoordinatorUptime(Environment environment) {
    this.environment = environment;
    pauseDetector = new PauseDetector(MIN_PAUSE_NANOS, environment.clock().getNanoTime());
  }

  /** Returns the group's start time, for {@link #getRunningNanos}. */
  long addGroup() {
    if (groupCount++ == 0) {
      pauseDetector.recordTimerStart(environment.clock().getNanoTime());
      checkTimer =
          environment
              .eventLoop()
              .scheduleRepeating(
                  CHECK_INTERVAL_NANOS,
                  () -> pauseDetector.recordRun(environment.clock().getNanoTime()));
    }
    return detectPause();
  }

  void removeGroup() {
    if (--groupCount == 0) {
      checkTimer.cancel();
    }
  }

  /** Returns the time since {@code startNanos} or the end of the last pause, whichever is later. */
  long getRunningNanos(long startNanos) {
    long nowNanos = detectPause();
    return Math.min(nowNanos - startNanos, nowNanos - pauseDetector.getPauseEndNanos());
  }

  /**
   * Returns the current time. Only the timer shows that the loop serves heartbeats, since one long
   * iteration may have calls of many groups.
   */
  private long detectPause() {
    long nowNanos = environment.clock().getNanoTime();
    if (pauseDetector.isRunOverdue(nowNanos)) {
      pauseDetector.recordRun(nowNanos);
    }
    return nowNanos;
  }
}
