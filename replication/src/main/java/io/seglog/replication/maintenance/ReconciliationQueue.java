package io.seglog.replication.maintenance;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.RepairOrder;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.Backoff;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Runs reconciliation steps for each added segment, one at a time, until it is reconciled. */
final class ReconciliationQueue {
  private static final Backoff RETRY_BACKOFF = Backoff.ofMillis(500, 30_000);

  /** Beyond this many running steps, repair orders are dropped; the shard repeats them. */
  private static final int MAX_RUNNING_COUNT = 8192;

  private final EventLoop eventLoop;
  private final RandomGenerator random;
  private final ReplicaReconciler reconciler;
  private final Map<SegmentId, Task> tasksBySegment = new HashMap<>();
  private int runningCount;

  ReconciliationQueue(Environment environment, ReplicaReconciler reconciler) {
    this.reconciler = reconciler;
    eventLoop = environment.eventLoop();
    random = environment.random();
    environment
        .metrics()
        .registerGauge(
            "repair_pending_replicas",
            "Replicas that are being checked against their shard, or copied.",
            this::getSize);
  }

  int getSize() {
    return tasksBySegment.size();
  }

  /** Returns how many segments are in a step, as opposed to waiting for a retry. */
  int getRunningCount() {
    return runningCount;
  }

  void addSegment(SegmentId segmentId) {
    Task task = tasksBySegment.computeIfAbsent(segmentId, Task::new);
    // With a backoff above the audit interval, every attempt would be part of an audit's burst.
    task.retryCount = 0;
    task.requestStep();
  }

  void addOrder(RepairOrder order) {
    SegmentId segmentId = SegmentId.fromKey(order.getSegment());
    if (runningCount < MAX_RUNNING_COUNT || tasksBySegment.containsKey(segmentId)) {
      Task task = tasksBySegment.computeIfAbsent(segmentId, Task::new);
      task.order = order;
      task.requestStep();
    }
  }

  private final class Task {
    private final SegmentId segmentId;
    private RepairOrder order;
    private Cancellable retryTimer = Cancellable.NONE;
    private int retryCount;
    private boolean running;
    private boolean requestedWhileRunning;

    Task(SegmentId segmentId) {
      this.segmentId = segmentId;
      order = RepairOrder.newBuilder().setSegment(segmentId.toKey()).build();
    }

    void requestStep() {
      requestedWhileRunning = running;
      if (!running) {
        running = true;
        runningCount++;
        retryTimer.cancel();
        reconciler.runStep(order, this::completeStep);
      }
    }

    private void completeStep(ReplicaReconciler.Outcome outcome) {
      running = false;
      runningCount--;
      if (outcome == ReplicaReconciler.Outcome.RETRY_LATER) {
        retryTimer =
            eventLoop.schedule(
                RETRY_BACKOFF.computeDelayNanos(retryCount++, random), this::requestStep);
      } else if (outcome == ReplicaReconciler.Outcome.CONTINUE || requestedWhileRunning) {
        requestStep();
      } else {
        tasksBySegment.remove(segmentId);
      }
    }
  }
}
