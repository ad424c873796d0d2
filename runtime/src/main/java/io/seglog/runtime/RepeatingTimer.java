package io.seglog.runtime;

/** Implements {@link EventLoop#scheduleRepeating} with one-shot timers. */
final class RepeatingTimer implements Cancellable {
  private final EventLoop eventLoop;
  private final long delayNanos;
  private final Runnable task;
  private Cancellable nextRun;
  private boolean cancelled;

  RepeatingTimer(EventLoop eventLoop, long delayNanos, Runnable task) {
    this.eventLoop = eventLoop;
    this.delayNanos = delayNanos;
    this.task = task;
    nextRun = eventLoop.scheduleTick(delayNanos, this::runTask);
  }

  private void runTask() {
    task.run();
    if (!cancelled) {
      nextRun = eventLoop.scheduleTick(delayNanos, this::runTask);
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    nextRun.cancel();
  }
}
