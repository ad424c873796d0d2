package io.seglog.runtime.loop;

import java.util.concurrent.Executor;

/** Runs a task once on its loop, however often it was requested since its last run started. */
public final class CoalescedTask {
  private final Executor executor;
  private final Runnable wrappedTask;
  private boolean requested;

  public CoalescedTask(Executor executor, Runnable task) {
    this.executor = executor;
    wrappedTask =
        () -> {
          requested = false;
          task.run();
        };
  }

  public void requestRun() {
    if (!requested) {
      requested = true;
      executor.execute(wrappedTask);
    }
  }
}
