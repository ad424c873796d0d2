package io.seglog.runtime;

/** Runs a task once on its loop, however often it was requested since its last run started. */
public final class CoalescedTask {
  private final EventLoop eventLoop;
  private final Runnable wrappedTask;
  private boolean requested;

  public CoalescedTask(EventLoop eventLoop, Runnable task) {
    this.eventLoop = eventLoop;
    wrappedTask =
        () -> {
          requested = false;
          task.run();
        };
  }

  public void requestRun() {
    if (!requested) {
      requested = true;
      eventLoop.execute(wrappedTask);
    }
  }
}
