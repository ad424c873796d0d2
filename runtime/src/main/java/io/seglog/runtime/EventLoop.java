package io.seglog.runtime;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One thread that runs tasks, timers and network events. An exception from a task is fatal. */
public interface EventLoop extends Executor {
  /**
   * Runs {@code task} later, never inline, in submission order. Thread-safe. A task submitted by a
   * network handler runs after the other ready network events, so it can batch their work.
   */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} once after the delay. Call this and the cancellation on this loop. */
  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * As {@link #schedule}, but a {@code delayNanos} of 0 needs no timer, and cannot be cancelled.
   */
  default Cancellable executeAfter(long delayNanos, Runnable task) {
    if (delayNanos > 0) {
      return schedule(delayNanos, task);
    }
    execute(task);
    return Cancellable.NONE;
  }

  /**
   * As {@link #schedule}, for one run of a periodic task. The loop may move the run by up to 25 ms,
   * so that periodic tasks share wakeups.
   */
  default Cancellable scheduleTick(long delayNanos, Runnable task) {
    return schedule(delayNanos, task);
  }

  /**
   * Runs {@code task} with a fixed delay between runs. A pause of any length produces one run, so a
   * timeout that is counted in runs excludes this process's own pauses and stretches under load.
   */
  default Cancellable scheduleRepeating(long delayNanos, Runnable task) {
    return new RepeatingTimer(this, delayNanos, task);
  }

  /** Returns this loop's recent load. Call this on this loop; it costs about a clock read. */
  default LoopLoad getLoad() {
    return LoopLoad.IDLE;
  }

  /** Returns the policy by which this loop batches its work. Use it on this loop. */
  PacingPolicy getPacing();

  /** Returns a thread-safe callback that passes its argument to {@code callback} on this loop. */
  default <T> Consumer<T> bindCallback(Consumer<T> callback) {
    return value -> execute(() -> callback.accept(value));
  }
}
