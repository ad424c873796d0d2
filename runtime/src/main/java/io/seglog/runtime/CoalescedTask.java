package io.seglog.runtime;

import java.util.concurrent.Executor;

/** Runs a task once on its loop, however often it was requested since its last run started. */
public final class CoalescedTask {
  private final Executor eventLoop;
  private final Runnable wrappedTask;
  private boolean requested;

  public CoalescedTask(Executor eventLoop, Runnable task) {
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
