package io.seglog.runtime.loop;

/**
 * Detects a pause of the process or its event loop, as a gap between two runs of a periodic task.
 * An instance observes one task, because other tasks may run while that one's timer is overdue.
 */
public final class PauseDetector {
  private final long maxGapNanos;
  private long lastRunNanos;
  private long pauseEndNanos;

  /** A gap above {@code maxGapNanos} is a pause. The first pause ends at {@code nowNanos}. */
  public PauseDetector(long maxGapNanos, long nowNanos) {
    this(maxGapNanos, nowNanos, nowNanos);
  }

  /** For a task whose start must not count as a recent pause. */
  public PauseDetector(long maxGapNanos, long nowNanos, long pauseEndNanos) {
    this.maxGapNanos = maxGapNanos;
    this.pauseEndNanos = pauseEndNanos;
    lastRunNanos = nowNanos;
  }

  /** Returns whether this run ends a pause. */
  public boolean recordRun(long nowNanos) {
    boolean endsPause = isRunOverdue(nowNanos);
    if (endsPause) {
      pauseEndNanos = nowNanos;
    }
    lastRunNanos = nowNanos;
    return endsPause;
  }

  /** Records that the task's timer starts. The time for which it was stopped is no pause. */
  public void recordTimerStart(long nowNanos) {
    lastRunNanos = nowNanos;
  }

  /** Returns whether a run at {@code nowNanos} would end a pause. */
  public boolean isRunOverdue(long nowNanos) {
    return nowNanos - lastRunNanos > maxGapNanos;
  }

  /** Returns the time of the last run, or of a later start of the timer. */
  public long getLastRunNanos() {
    return lastRunNanos;
  }

  public long getPauseEndNanos() {
    return pauseEndNanos;
  }
}
