package io.seglog.metadata.routing;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Runs the ticks of all busy shard clients in one wake-up. It has no timer while it is empty. */
final class SharedTicker {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final EventLoop eventLoop;
  private final Set<Runnable> tasks = new LinkedHashSet<>();
  private Cancellable timer = Cancellable.NONE;

  SharedTicker(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addTask(Runnable task) {
    if (tasks.add(task) && tasks.size() == 1) {
      timer =
          eventLoop.scheduleRepeating(TICK_NANOS, () -> List.copyOf(tasks).forEach(Runnable::run));
    }
  }

  void removeTask(Runnable task) {
    if (tasks.remove(task) && tasks.isEmpty()) {
      timer.cancel();
    }
  }
}
