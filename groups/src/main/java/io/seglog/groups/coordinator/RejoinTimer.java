package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNullElse;

import io.seglog.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Runs while the members of a failed coordinator may still join this one. */
final class RejoinTimer {
  private final CoordinatorContext context;
  private final Runnable expiryListener;
  private @Nullable Cancellable timer;
  private long deadlineNanos;

  RejoinTimer(CoordinatorContext context, Runnable expiryListener) {
    this.context = context;
    this.expiryListener = expiryListener;
  }

  boolean isRunning() {
    return timer != null;
  }

  long getRemainingNanos() {
    return Math.max(0, deadlineNanos - context.getNanoTime());
  }

  void start(long timeoutNanos) {
    deadlineNanos = context.getNanoTime() + timeoutNanos;
    timer =
        context
            .getEventLoop()
            .schedule(
                timeoutNanos,
                () -> {
                  timer = null;
                  expiryListener.run();
                });
  }

  void cancel() {
    requireNonNullElse(timer, Cancellable.NONE).cancel();
    timer = null;
  }
}
