package io.seglog.replication.maintenance;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.RepairOrder;
import io.seglog.replication.BackgroundBudget;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.Backoff;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs reconciliation steps for each added segment, one at a time, until it is reconciled. Segments
 * start within the {@link BackgroundBudget}, in the order of their shards.
 */
final class ReconciliationQueue {
  private static final Backoff RETRY_BACKOFF = Backoff.ofMillis(500, 30_000);

  /** Beyond this many running steps, repair orders are dropped; the shard repeats them. */
  private static final int MAX_RUNNING_COUNT = 8192;

  private static final int MAX_GROUP_SIZE = 64;

  private final EventLoop eventLoop;
  private final BackgroundBudget budget;
  private final Runnable groupTask = this::startGroup;

  /** The tasks that wait for their turn. Segment ids sort by name hash, and so by shard. */
  private final NavigableMap<SegmentId, Task> dueTasks = new TreeMap<>();

  private final RandomGenerator random;
  private final ReplicaReconciler reconciler;
  private final Map<SegmentId, Task> tasksBySegment = new HashMap<>();
  private @Nullable SegmentId lastStartedId;
  private int runningCount;

  ReconciliationQueue(
      Environment environment, BackgroundBudget budget, ReplicaReconciler reconciler) {
    this.budget = budget;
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

  /** Returns how many segments are due or in a step, as opposed to waiting for a retry. */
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

  /** Visits the shards cyclically, so that none starves. */
  private void startGroup() {
    int lastShardId = -1;
    for (int count = 0; count < MAX_GROUP_SIZE && !dueTasks.isEmpty(); count++) {
      SegmentId nextId = lastStartedId == null ? null : dueTasks.higherKey(lastStartedId);
      SegmentId segmentId = nextId == null ? dueTasks.firstKey() : nextId;
      int shardId = reconciler.getShardId(segmentId);
      if (!budget.hasBalance() && shardId != lastShardId) {
        break;
      }
      if (shardId != lastShardId) {
        // The checks share a request, and the updates that follow share an entry without a sample.
        budget.chargeWork(BackgroundBudget.GROUP_COST_NANOS / 2);
      }
      lastShardId = shardId;
      lastStartedId = segmentId;
      requireNonNull(dueTasks.remove(segmentId)).startStep();
    }
    if (!dueTasks.isEmpty()) {
      budget.requestTurn(groupTask);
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
        dueTasks.put(segmentId, this);
        budget.requestTurn(groupTask);
      }
    }

    void startStep() {
      requestedWhileRunning = false;
      reconciler.runStep(order, this::completeStep);
    }

    private void completeStep(ReplicaReconciler.Outcome outcome) {
      if (outcome == ReplicaReconciler.Outcome.CONTINUE) {
        startStep();
        return;
      }
      running = false;
      runningCount--;
      if (outcome == ReplicaReconciler.Outcome.RETRY_LATER) {
        retryTimer =
            eventLoop.schedule(
                RETRY_BACKOFF.computeDelayNanos(retryCount++, random), this::requestStep);
      } else if (requestedWhileRunning) {
        requestStep();
      } else {
        tasksBySegment.remove(segmentId);
      }
    }
  }
}
