package io.seglog.server.listener;

import io.seglog.runtime.Clock;
import io.seglog.runtime.metrics.RequestMetrics;
import java.util.concurrent.Executor;

/**
 * Times the push frames of one connection, from their first entry, or the start of their earliest
 * disk read, until they are sent. It runs the one send task of a {@code MessageBatcher}.
 */
final class PushTimer implements Executor {
  private final Executor pushExecutor;
  private final Clock clock;
  private final RequestMetrics metrics;
  private final Runnable timedTask = this::sendFrame;
  private Runnable sendTask = () -> {};
  private long startNanos;
  private boolean hasBatches;

  PushTimer(Executor pushExecutor, Clock clock, RequestMetrics metrics) {
    this.pushExecutor = pushExecutor;
    this.clock = clock;
    this.metrics = metrics;
  }

  @Override
  public void execute(Runnable task) {
    sendTask = task;
    startNanos = clock.getNanoTime();
    pushExecutor.execute(timedTask);
  }

  /** A frame without batches is not recorded. */
  void recordBatches(int sizeBytes) {
    hasBatches |= sizeBytes > 0;
  }

  /** Call this after the result of the read has been added to the frame. */
  void includeRead(long readStartNanos) {
    if (readStartNanos - startNanos < 0) {
      startNanos = readStartNanos;
    }
  }

  private void sendFrame() {
    if (hasBatches) {
      hasBatches = false;
      metrics.recordFetchNanos(clock.getNanoTime() - startNanos);
    }
    sendTask.run();
  }
}
