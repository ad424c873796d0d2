package io.seglog.runtime.limits;

import io.seglog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs tasks that each send one frame, in the rounds of a {@link Pacer}. Confined to one loop. */
public final class PacedExecutor implements Executor {
  private final EventLoop eventLoop;
  private final Pacer pacer;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Runnable roundTask = this::runRound;

  public PacedExecutor(EventLoop eventLoop, Pacer pacer) {
    this.eventLoop = eventLoop;
    this.pacer = pacer;
  }

  @Override
  public void execute(Runnable task) {
    if (tasks.isEmpty()) {
      eventLoop.executeAfter(pacer.getDelayNanos(), roundTask);
    }
    tasks.add(task);
  }

  private void runRound() {
    pacer.recordRound(tasks.size());
    // A task stays queued while it runs, so that a task which it adds joins this round.
    while (!tasks.isEmpty()) {
      tasks.element().run();
      tasks.remove();
    }
  }
}
