package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the task of each loaded range when it has work: every second while it is written, and
 * otherwise rarely. A run samples the write rate, plans a roll for age or aborts, expires
 * producers, and refreshes or unloads the range. Runs are spread over the ticks, so that many
 * ranges cause no pause.
 */
final class RangeMaintainer {
  private static final int INACTIVE_INTERVAL_SECONDS = 15;
  private static final long INACTIVE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long ABORT_ROLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_TASKS_PER_TICK = 8192;
  private static final int UNLOAD_SECONDS = 30;
  private static final int EXPIRY_INTERVAL_SECONDS = 10;

  // These bound the effect of a RANGE_CHANGE notice that a shard's earlier leader did not deliver.
  private static final int IDLE_REFRESH_SECONDS = 15;
  private static final int ACTIVE_REFRESH_SECONDS = 120;

  /**
   * A broker that hears no gossip may get no notice either, while its own calls and its clients
   * work. The shards then give its idle ranges to others, which the readers must learn.
   */
  private static final int SILENT_REFRESH_SECONDS = 2;

  /** The part of a range's state that only this class uses. */
  static final class MaintenanceTask {
    private final RangeLeaderStateMachine range;
    private ScheduledTask scheduled = new ScheduledTask();
    private boolean inactive;
    private int nextExpirySeconds;
    private int refreshDueSeconds = -1;

    /** This range's part of the loop's total. */
    private long twoCopyBytes;

    /** This range's part of the {@link AbortBudget}. */
    private int abortCount;

    /** Whether the read of a change that the shard has announced failed. */
    private boolean changeUnread;

    private boolean polling;

    MaintenanceTask(RangeLeaderStateMachine range) {
      this.range = range;
    }

    boolean isInactive() {
      return inactive;
    }
  }

  /** A queue entry. An obsolete one has no task, so that it retains no unloaded range. */
  private static final class ScheduledTask {
    @Nullable MaintenanceTask task;
  }

  private final LeaderContext context;
  private final RollScheduler rollScheduler;

  private final NavigableMap<Long, Deque<ScheduledTask>> tasksByTick = new TreeMap<>();

  private long twoCopyBytes;
  private boolean areAllPeersSilent;

  /** How many more ranges this period may seal, to free what small prefixes have borrowed. */
  private long reclaimCount;

  private int reclaimPeriodEndSeconds;

  RangeMaintainer(LeaderContext context, RollScheduler rollScheduler) {
    this.context = context;
    this.rollScheduler = rollScheduler;
    context
        .getLoop()
        .environment()
        .metrics()
        .registerGauge(
            "replication_two_copy_bytes",
            "Bytes of led active segments that have no third replica.",
            this::getTwoCopyBytes);
  }

  /** Returns the bytes of active segments that had no third replica at their last task. */
  long getTwoCopyBytes() {
    return twoCopyBytes;
  }

  /** Runs {@code task} within a second, after its load, a write or a change of its state. */
  void scheduleMaintenance(MaintenanceTask task) {
    task.inactive = false;
    scheduleTask(task, Ticker.TICKS_PER_SECOND);
  }

  /**
   * Reads a change that the shard has announced. The shard does not repeat a notice that it
   * delivered, so a failed read is retried within a second, and then at every task.
   */
  void readChange(MaintenanceTask task) {
    task.range.refreshState(result -> {
      if (result.isFailure()) {
        task.refreshDueSeconds = context.getSeconds();
        if (!task.changeUnread) {
          task.range.scheduleMaintenanceIfInactive();
        }
      }
      task.changeUnread = result.isFailure();
    });
  }

  void removeRange(MaintenanceTask task, boolean wasLast) {
    setTwoCopyBytes(task, 0);
    setAbortCount(task, 0);
    task.scheduled.task = null;
    task.inactive = false;
    if (wasLast) {
      tasksByTick.clear();
    }
  }

  void onTick(Collection<RangeLeaderStateMachine> loadedRanges) {
    long borrowedCount =
        context.admission().updateRangeReserve(context.table().countAdmittedRanges());
    reclaimCount = Math.min(reclaimCount, borrowedCount);
    if (borrowedCount > 0 && context.getSeconds() >= reclaimPeriodEndSeconds) {
      reclaimPeriodEndSeconds = context.getSeconds() + INACTIVE_INTERVAL_SECONDS;
      reclaimCount = borrowedCount;
    }
    boolean wereAllPeersSilent = areAllPeersSilent;
    areAllPeersSilent = context.getLoop().membership().areAllPeersSilent();
    if (areAllPeersSilent && !wereAllPeersSilent) {
      loadedRanges.stream()
          .filter(this::mustPollShard)
          .forEach(RangeLeaderStateMachine::scheduleMaintenanceIfInactive);
    }
    for (int count = 0;
        count < MAX_TASKS_PER_TICK
            && !tasksByTick.isEmpty()
            && tasksByTick.firstKey() <= context.getTick();
        count++) {
      Map.Entry<Long, Deque<ScheduledTask>> due = tasksByTick.firstEntry();
      MaintenanceTask task = due.getValue().remove().task;
      if (due.getValue().isEmpty()) {
        tasksByTick.pollFirstEntry();
      }
      if (task != null) {
        runTask(task);
      }
    }
  }

  private void runTask(MaintenanceTask task) {
    RangeLeaderStateMachine range = task.range;
    // Recoveries load ranges regardless of the limit.
    int unloadSeconds =
        context.admission().isAtLoadLimit(context.table().countLoadedRanges()) ? 1 : UNLOAD_SECONDS;
    if (range.getPhase() == RangeLeaderStateMachine.Phase.IDLE
        && range.getUnusedSeconds() >= unloadSeconds) {
      if (!range.hasUnknownProposal()) {
        range.endLeadership(
            Failures.create(ErrorCode.RANGE_UNAVAILABLE, "the idle range was unloaded"));
        return;
      }
      // No broker would hold or roll a segment that opens after the unloading. A read cannot rule
      // that out, but a repeated proposal ends the epoch.
      range.openSegmentIfIdle();
    }
    range.sampleActivity();
    ActiveSegment segment = range.getSegment();
    setTwoCopyBytes(task, segment == null ? 0 : segment.getTwoCopyBytes());
    setAbortCount(task, AbortBudget.countAborts(range));
    boolean inactive =
        range.getIdleNanos() >= INACTIVE_NANOS && !range.isInTransition() && task.twoCopyBytes == 0;
    long delaySeconds = inactive && !mustPollShard(range) ? INACTIVE_INTERVAL_SECONDS : 1;
    if (segment != null) {
      long dueNanos = segment.getOpenedAtNanos() + range.getMaxSegmentAgeNanos();
      long remainingNanos = dueNanos - context.getNanoTime();
      if (remainingNanos <= SECOND_NANOS) {
        rollScheduler.planAgeRoll(range, dueNanos);
      } else if (reclaimCount > 0 && exceedsShare(range)) {
        // An inactive range gets no successor, and then unloads.
        reclaimCount--;
        rollScheduler.planAgeRoll(range, context.getNanoTime() + SECOND_NANOS);
      } else if (context.admission().getAbortBudget().shouldRoll(range)) {
        rollScheduler.planAgeRoll(range, context.getNanoTime() + ABORT_ROLL_DELAY_NANOS);
        delaySeconds = 1;
      }
      delaySeconds = Math.clamp(remainingNanos / SECOND_NANOS, 1, delaySeconds);
      expireProducers(task, segment.getProducers());
    }
    task.inactive = delaySeconds > 1;
    scheduleTask(task, delaySeconds * Ticker.TICKS_PER_SECOND);
    if (!mustPollShard(range)) {
      refreshIfDue(task);
    } else if (!task.polling && range.getSecondsSinceShardRead() >= SILENT_REFRESH_SECONDS) {
      task.polling = true;
      range.refreshState(result -> {
        task.polling = false;
        if (result.isFailure() && mustPollShard(range)) {
          range.failReaders(
              Failures.create(
                  ErrorCode.RANGE_UNAVAILABLE,
                  "the leader reaches neither its peers nor the shard"));
        }
      });
    }
  }

  private boolean exceedsShare(RangeLeaderStateMachine range) {
    return range.getIdleNanos() >= TimeUnit.SECONDS.toNanos(UNLOAD_SECONDS)
        && requireNonNull(range.getPrefixUsage()).getRangeCount()
            > context.admission().computeRangeShare(context.table().countAdmittedRanges());
  }

  private boolean mustPollShard(RangeLeaderStateMachine range) {
    return areAllPeersSilent && range.getPhase() == RangeLeaderStateMachine.Phase.IDLE;
  }

  private void setTwoCopyBytes(MaintenanceTask task, long sizeBytes) {
    twoCopyBytes += sizeBytes - task.twoCopyBytes;
    task.twoCopyBytes = sizeBytes;
  }

  private void setAbortCount(MaintenanceTask task, int abortCount) {
    context.admission().getAbortBudget().updateCount(task.abortCount, abortCount);
    task.abortCount = abortCount;
  }

  private void scheduleTask(MaintenanceTask task, long delayTicks) {
    task.scheduled.task = null;
    task.scheduled = new ScheduledTask();
    task.scheduled.task = task;
    tasksByTick
        .computeIfAbsent(context.getTick() + delayTicks, _ -> new ArrayDeque<>())
        .add(task.scheduled);
  }

  /** Scans a table only near a limit on producers. Otherwise its next seal expires entries. */
  private void expireProducers(MaintenanceTask task, ProducerTable producers) {
    int nowSeconds = context.getSeconds();
    if (nowSeconds >= task.nextExpirySeconds
        && (producers.isNearlyFull()
            || context.admission().isAtProducerLimit(task.range, producers))) {
      task.nextExpirySeconds = nowSeconds + EXPIRY_INTERVAL_SECONDS;
      context.producerExpiry().evictExpiredProducers(producers, /* atLimit= */ true, nowSeconds);
    }
  }

  /** An election affects all ranges of its shard at once, so the active ones spread their reads. */
  private void refreshIfDue(MaintenanceTask task) {
    RangeLeaderStateMachine range = task.range;
    boolean idle = range.getPhase() == RangeLeaderStateMachine.Phase.IDLE;
    if ((!idle && range.getPhase() != RangeLeaderStateMachine.Phase.WRITING)
        || !range.mayHaveMissedNotice()) {
      task.refreshDueSeconds = -1;
      task.changeUnread = false;
    } else if (task.refreshDueSeconds < 0 && !idle) {
      task.refreshDueSeconds =
          context.getSeconds()
              + context
                  .getLoop()
                  .environment()
                  .random()
                  .nextInt(ACTIVE_REFRESH_SECONDS - 2 * INACTIVE_INTERVAL_SECONDS);
    } else if (idle
        ? range.getSecondsSinceShardRead() >= IDLE_REFRESH_SECONDS
        : context.getSeconds() >= task.refreshDueSeconds) {
      task.refreshDueSeconds =
          context.getSeconds() + ACTIVE_REFRESH_SECONDS - INACTIVE_INTERVAL_SECONDS;
      if (task.changeUnread) {
        readChange(task);
      } else {
        range.refreshState(/* deferrable= */ true, _ -> {});
      }
    }
  }
}
