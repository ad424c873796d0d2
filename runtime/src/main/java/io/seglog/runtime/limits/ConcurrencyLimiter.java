package io.seglog.runtime.limits;

import io.seglog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Runs a limited number of asynchronous tasks at a time, in submission order. */
public final class ConcurrencyLimiter {
  private final EventLoop eventLoop;
  private final Queue<Consumer<Runnable>> waitingTasks = new ArrayDeque<>();
  private int freeSlotCount;

  public ConcurrencyLimiter(EventLoop eventLoop, int maxRunningCount) {
    this.eventLoop = eventLoop;
    freeSlotCount = maxRunningCount;
  }

  /**
   * Starts {@code task} later, never inline, and passes the value that it reports to {@code
   * callback}.
   */
  public <T> void submitTask(Consumer<Consumer<T>> task, Consumer<T> callback) {
    waitingTasks.add(releaseSlot ->
        task.accept(value -> {
          releaseSlot.run();
          callback.accept(value);
        }));
    startNextTask();
  }

  /** Like {@link #submitTask}, but starts {@code task} inline if a slot is free. */
  public <T> void startOrQueueTask(Consumer<Consumer<T>> task, Consumer<T> callback) {
    if (freeSlotCount == 0) {
      submitTask(task, callback);
      return;
    }
    freeSlotCount--;
    task.accept(value -> {
      releaseSlot();
      callback.accept(value);
    });
  }

  private void startNextTask() {
    if (freeSlotCount > 0 && !waitingTasks.isEmpty()) {
      freeSlotCount--;
      Consumer<Runnable> task = waitingTasks.remove();
      eventLoop.execute(() -> task.accept(this::releaseSlot));
    }
  }

  private void releaseSlot() {
    freeSlotCount++;
    startNextTask();
  }
}
