package io.seglog.metadata.leader;

import io.seglog.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Spreads a burst of topic changes over half a second while this broker's shards seal segments.
 * Appends wait for each seal, and priority within a shard does not help them: the burst, and the
 * lookups and openings that follow it, would occupy the control loops of all members at once.
 */
final class BurstSmoother {
  private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SEAL_RECENCY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MIN_SLICE_TASK_COUNT = 8;

  private record Task(Runnable action, int sizeBytes) {}

  private final Environment environment;
  private final long maxQueuedBytes;
  private final LongAdder delayedCount;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private long queuedBytes;
  private long activeUntilNanos;
  private long lastSliceNanos;
  private int peakTaskCount;
  private int sliceTasksLeft;
  private boolean sliceScheduled;

  BurstSmoother(Environment environment, long maxQueuedBytes) {
    this.environment = environment;
    this.maxQueuedBytes = maxQueuedBytes;
    activeUntilNanos = environment.clock().getNanoTime();
    delayedCount =
        environment
            .metrics()
            .registerCounter(
                "shard_delayed_topic_changes",
                "Topic changes of a burst that were delayed in favor of seals.");
  }

  void recordSeal() {
    activeUntilNanos = environment.clock().getNanoTime() + SEAL_RECENCY_NANOS;
  }

  /** Runs {@code action} inline, or later in submission order. */
  void submitTask(Runnable action, int sizeBytes) {
    if (!sliceScheduled && isActive()) {
      sliceTasksLeft = MIN_SLICE_TASK_COUNT;
      scheduleSlice();
    }
    if (tasks.isEmpty() && (!sliceScheduled || sliceTasksLeft-- > 0)) {
      action.run();
      return;
    }
    delayedCount.increment();
    tasks.add(new Task(action, sizeBytes));
    queuedBytes += sizeBytes;
    peakTaskCount = Math.max(peakTaskCount, tasks.size());
    while (queuedBytes > maxQueuedBytes) {
      runFirstTask();
    }
  }

  private boolean isActive() {
    return environment.clock().getNanoTime() - activeUntilNanos < 0;
  }

  private void scheduleSlice() {
    sliceScheduled = true;
    lastSliceNanos = environment.clock().getNanoTime();
    environment.eventLoop().schedule(SLICE_INTERVAL_NANOS, this::runSlice);
  }

  /** Runs tasks at the rate that drains the longest queue of this burst in the maximum delay. */
  private void runSlice() {
    sliceScheduled = false;
    long elapsedNanos = environment.clock().getNanoTime() - lastSliceNanos;
    long taskCount =
        isActive()
            ? Math.max(
                MIN_SLICE_TASK_COUNT, Math.ceilDiv(peakTaskCount * elapsedNanos, MAX_DELAY_NANOS))
            : tasks.size();
    if (taskCount < tasks.size()) {
      scheduleSlice();
    } else {
      peakTaskCount = 0;
    }
    for (long count = Math.min(taskCount, tasks.size()); count > 0; count--) {
      runFirstTask();
    }
  }

  private void runFirstTask() {
    Task task = tasks.remove();
    queuedBytes -= task.sizeBytes();
    task.action().run();
  }
}
