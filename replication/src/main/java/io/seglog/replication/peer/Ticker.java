package io.seglog.replication.peer;

import io.seglog.protocol.Segments;
import io.seglog.runtime.Clock;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.PauseDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The one timer of a data loop's write path. It runs only while a task has work. Timeouts count its
 * ticks, so they exclude this process's pauses and stretch when its host is oversubscribed.
 */
public final class Ticker {
  public static final int TICKS_PER_SECOND = 20;
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND;

  /** Runs at each tick. */
  public interface Task {
    /** Returns whether the task needs further ticks. */
    boolean onTick();
  }

  private final EventLoop eventLoop;
  private final Clock clock;
  private final List<Task> tasks = new ArrayList<>();
  private final PauseDetector pauseDetector;
  private boolean scheduled;
  private long tick;
  private long tickDurationNanos;

  Ticker(EventLoop eventLoop, Clock clock) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    long nowNanos = clock.getNanoTime();
    pauseDetector =
        new PauseDetector(
            Segments.READ_LEASE_NANOS, nowNanos, nowNanos - Segments.READ_LEASE_NANOS);
  }

  static long convertToTicks(long durationNanos) {
    return Math.ceilDiv(durationNanos, TICK_NANOS);
  }

  public static long convertToNanos(long durationTicks) {
    return durationTicks * TICK_NANOS;
  }

  public void addTask(Task task) {
    tasks.add(task);
  }

  /** Starts the timer if it has stopped. */
  public void requestTick() {
    if (!scheduled) {
      scheduled = true;
      pauseDetector.recordTimerStart(clock.getNanoTime());
      eventLoop.scheduleTick(TICK_NANOS, this::runTasks);
    }
  }

  public long getTick() {
    return tick;
  }

  /** Returns the real duration of the latest tick, in ticks. It exceeds 1 after a pause. */
  public long getTickDuration() {
    return tickDurationNanos / TICK_NANOS;
  }

  /** Returns a time that advances no faster than real time. */
  public int getSeconds() {
    return (int) (tick / TICKS_PER_SECOND);
  }

  long getNanoTime() {
    return clock.getNanoTime();
  }

  /**
   * Returns whether the process has just paused for longer than a read lease, so that the timeouts
   * have not yet detected the peers that it lost meanwhile.
   */
  public boolean hasRecentPause() {
    long nowNanos = clock.getNanoTime();
    return (scheduled && pauseDetector.isRunOverdue(nowNanos))
        || nowNanos - pauseDetector.getPauseEndNanos() < Segments.READ_LEASE_NANOS;
  }

  private void runTasks() {
    long nowNanos = clock.getNanoTime();
    tickDurationNanos = nowNanos - pauseDetector.getLastRunNanos();
    pauseDetector.recordRun(nowNanos);
    scheduled = false;
    tick++;
    boolean needed = false;
    for (Task task : tasks) {
      needed |= task.onTick();
    }
    if (needed) {
      requestTick();
    }
  }
}
