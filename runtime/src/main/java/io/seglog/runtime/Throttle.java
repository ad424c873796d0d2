package io.seglog.runtime;

/** Suspends the traffic of one connection until its latest requested delay has passed. */
public final class Throttle {
  private final Environment environment;
  private final Runnable changeListener;
  private boolean suspended;
  private long resumeAtNanos;

  /** {@code changeListener} runs after each change of {@link #isSuspended}. */
  public Throttle(Environment environment, Runnable changeListener) {
    this.environment = environment;
    this.changeListener = changeListener;
  }

  public boolean isSuspended() {
    return suspended;
  }

  /** Has no effect if {@code delayNanos} is 0. */
  public void suspendFor(long delayNanos) {
    if (delayNanos == 0) {
      return;
    }
    long deadlineNanos = environment.clock().getNanoTime() + delayNanos;
    if (!suspended || deadlineNanos - resumeAtNanos > 0) {
      resumeAtNanos = deadlineNanos;
    }
    if (!suspended) {
      suspended = true;
      environment.eventLoop().schedule(delayNanos, this::resumeIfDue);
      changeListener.run();
    }
  }

  private void resumeIfDue() {
    long remainingNanos = resumeAtNanos - environment.clock().getNanoTime();
    if (remainingNanos > 0) {
      environment.eventLoop().schedule(remainingNanos, this::resumeIfDue);
    } else {
      suspended = false;
      changeListener.run();
    }
  }
}
