package io.seglog.metadata.routing;

import io.seglog.protocol.ClientMethods;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The timeout of an operation that may wait for a backlog. If it failed while its shard still
 * answers, its retry would join the same queue, and the shard would do the work twice.
 */
final class BacklogTimer implements Cancellable {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop eventLoop;
  private final BooleanSupplier isBacklogged;
  private final Runnable timeoutTask;
  private long remainingNanos;
  private Cancellable timer;

  /** Runs {@code timeoutTask} after {@code timeoutNanos}, once {@code isBacklogged} is false. */
  BacklogTimer(
      EventLoop eventLoop, long timeoutNanos, BooleanSupplier isBacklogged, Runnable timeoutTask) {
    this.eventLoop = eventLoop;
    this.isBacklogged = isBacklogged;
    this.timeoutTask = timeoutTask;
    remainingNanos = ClientMethods.MAX_BACKLOG_WAIT_NANOS - timeoutNanos;
    timer = eventLoop.schedule(timeoutNanos, this::checkBacklog);
  }

  @Override
  public void cancel() {
    timer.cancel();
  }

  private void checkBacklog() {
    if (remainingNanos > 0 && isBacklogged.getAsBoolean()) {
      remainingNanos -= CHECK_INTERVAL_NANOS;
      timer = eventLoop.schedule(CHECK_INTERVAL_NANOS, this::checkBacklog);
    } else {
      timeoutTask.run();
    }
  }
}
