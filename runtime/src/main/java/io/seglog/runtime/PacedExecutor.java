package io.seglog.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs tasks on a loop in rounds that are a minimum interval apart. After a longer pause, a task is
 * not delayed. Confined to that loop.
 */
public final class PacedExecutor implements Executor {
  private final EventLoop eventLoop;
  private final Clock clock;
  private final long intervalNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nextRoundNanos;

  public PacedExecutor(Environment environment, long intervalNanos) {
    this.intervalNanos = intervalNanos;
    eventLoop = environment.eventLoop();
    clock = environment.clock();
    nextRoundNanos = clock.getNanoTime();
  }

  @Override
  public void execute(Runnable task) {
    if (tasks.isEmpty()) {
      eventLoop.schedule(
          Math.clamp(nextRoundNanos - clock.getNanoTime(), 0, intervalNanos), this::runRound);
    }
    tasks.add(task);
  }

  private void runRound() {
    nextRoundNanos = clock.getNanoTime() + intervalNanos;
    // A task stays queued while it runs, so that a task which it adds joins this round.
    while (!tasks.isEmpty()) {
      tasks.element().run();
      tasks.remove();
    }
  }
}
