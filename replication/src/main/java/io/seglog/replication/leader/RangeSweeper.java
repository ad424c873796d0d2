package io.seglog.replication.leader;

import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Visits every loaded range once per second. It starts planned rolls at a bounded rate, expires
 * producers, and refreshes or unloads quiet ranges.
 */
final class RangeSweeper {
  /** Rolls start in groups, because a Raft round costs as much as about 10 rolls. */
  private static final int GROUP_INTERVAL_TICKS = 4;

  /** Leaves the shards' capacity to the recoveries for which clients are waiting. */
  private static final int MAX_HANDOVERS_PER_GROUP = 128;

  /** Other rolls mostly follow a failure, when the remaining brokers have the least spare CPU. */
  private static final int MAX_ROLLS_PER_GROUP = 64;

  /** Nobody waits for these rolls, and a rotation makes every broker start them at once. */
  private static final int MAX_REGROUP_ROLLS_PER_SECOND = 4;

  private static final int MAX_SLOWDOWN_FACTOR = 16;
  private static final int MAX_POSTPONEMENT_FACTOR = 3;
  // Placement is checked every second for a while after a change, and otherwise less often.
  private static final int UNSETTLED_SECONDS = 30;
  private static final int SETTLED_SWEEP_SECONDS = 10;

  private static final int UNLOAD_SECONDS = 30;
  private static final int EXPIRY_INTERVAL_SECONDS = 10;

  // These bound the effect of a lost RANGE_CHANGE notice.
  private static final int IDLE_REFRESH_SECONDS = 15;
  private static final int ACTIVE_REFRESH_SECONDS = 120;

  private static final int REFRESH_STEP_SECONDS = 4;

  private record DueRoll(LedRange range, int epoch) {}

  private record AgeRoll(long dueNanos, DueRoll roll) {}

  private final LeaderContext context;
  private final int refreshPhaseSeconds;

  /** Ordered by shard, so that a group needs few Raft rounds. */
  private final Queue<DueRoll> dueRolls;

  /** The segments that reach their age limit before the next visit. A sweep finds overdue ones. */
  private final Queue<AgeRoll> ageRolls =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos() - second.dueNanos()));

  private final DecommissionPace decommissionPace = new DecommissionPace();
  private long lastSampleNanos;
  private int lastRegroupSeconds;
  private boolean sweepRequested;
  private int unsettledSecondsLeft;
  private long nextGroupTick;
  private long postponementLimitTick;
  private long postponementEndTick = Long.MIN_VALUE;

  RangeSweeper(LeaderContext context) {
    this.context = context;
    dueRolls =
        new PriorityQueue<>(
            Comparator.comparing(
                roll -> roll.range().getRangeId(),
                RangeId.createShardOrder(context.getLoop().identity().getBrokerId())));
    refreshPhaseSeconds =
        Math.floorMod(context.getLoop().identity().getIncarnation(), ACTIVE_REFRESH_SECONDS);
  }

  /** Looks for ranges to roll at the next tick. */
  void requestSweep() {
    unsettledSecondsLeft = UNSETTLED_SECONDS;
    sweepRequested = true;
  }

  /**
   * Requests a sweep, but starts no roll for one failure timeout. After the loss of a replica or a
   * recovery, other clients are waiting for the same CPUs and shards. Repeated calls extend the
   * delay only up to a limit, so that rolls cannot starve.
   */
  void postponeRolls() {
    long delayTicks = context.peers().timeouts().failureTicks();
    if (context.getTick() > postponementEndTick + 2 * delayTicks) {
      postponementLimitTick = context.getTick() + MAX_POSTPONEMENT_FACTOR * delayTicks;
    }
    postponementEndTick = Math.min(postponementLimitTick, context.getTick() + delayTicks);
    requestSweep();
  }

  /** Starts a new sample interval, after a time in which no range was loaded. */
  void resetSampleTime() {
    lastSampleNanos = context.getNanoTime();
  }

  void onTick(Collection<LedRange> loadedRanges) {
    boolean newSecond = context.getTick() % Ticker.TICKS_PER_SECOND == 0;
    if (newSecond) {
      maintainRanges(List.copyOf(loadedRanges));
      decommissionPace.advanceSecond(context.getLoop().membership());
      unsettledSecondsLeft = Math.max(0, unsettledSecondsLeft - 1);
      sweepRequested |=
          unsettledSecondsLeft > 0
              || context.getSeconds() % SETTLED_SWEEP_SECONDS == 0
              || context.planner().shouldHandOver();
    }
    if (context.getTick() < postponementEndTick) {
      return;
    }
    if (sweepRequested && dueRolls.isEmpty()) {
      sweepRequested = false;
      new RollPass().findDueRolls(loadedRanges);
    }
    if (dueRolls.isEmpty() && context.getTick() >= nextGroupTick) {
      while (!ageRolls.isEmpty() && ageRolls.element().dueNanos() - context.getNanoTime() <= 0) {
        dueRolls.add(ageRolls.remove().roll());
      }
    }
    if (!dueRolls.isEmpty() && context.getTick() >= nextGroupTick) {
      nextGroupTick = context.getTick() + GROUP_INTERVAL_TICKS;
      startDueRolls(loadedRanges);
    }
  }

  private void startDueRolls(Collection<LedRange> loadedRanges) {
    // Unfinished recoveries and rolls use up the limit, so slow shards get less optional work.
    long transitionCount = loadedRanges.stream().filter(LedRange::isInTransition).count();
    int windowSize = Math.min(MAX_ROLLS_PER_GROUP, context.peers().computeShardWindowSize());
    long remainingRolls =
        context.planner().shouldHandOver()
            ? MAX_HANDOVERS_PER_GROUP
            : Math.max(windowSize / MAX_SLOWDOWN_FACTOR, windowSize - transitionCount);
    while (remainingRolls > 0 && !dueRolls.isEmpty()) {
      DueRoll roll = dueRolls.remove();
      if (roll.range().getEpoch() == roll.epoch() && roll.range().startPlannedRoll(null)) {
        remainingRolls--;
      }
    }
  }

  private void maintainRanges(List<LedRange> ranges) {
    long elapsedNanos = Math.max(1, context.getNanoTime() - lastSampleNanos);
    resetSampleTime();
    ageRolls.clear();
    long producerCount = 0;
    for (LedRange range : ranges) {
      range.sampleActivity(elapsedNanos);
      ActiveSegment segment = range.getSegment();
      if (segment != null) {
        planAgeRoll(range, segment);
        expireProducers(segment.getProducers());
        producerCount += segment.getProducers().getProducerCount();
      }
      refreshOrUnload(range);
    }
    context.admission().setProducerCount(producerCount);
  }

  /** Scans a table only near a limit on producers. Otherwise its next seal expires entries. */
  private void expireProducers(ProducerTable producers) {
    int nowSeconds = context.getSeconds();
    if (nowSeconds % EXPIRY_INTERVAL_SECONDS == 0
        && (producers.isNearlyFull() || context.admission().isAtProducerLimit(producers))) {
      context.producerExpiry().evictExpiredProducers(producers, /* atLimit= */ true, nowSeconds);
    }
  }

  private void planAgeRoll(LedRange range, ActiveSegment segment) {
    if (isAtAgeLimit(range, segment, lastSampleNanos)) {
      sweepRequested = true;
    } else if (isAtAgeLimit(range, segment, lastSampleNanos + TimeUnit.SECONDS.toNanos(1))) {
      ageRolls.add(
          new AgeRoll(
              segment.getOpenedAtNanos() + range.getMaxSegmentAgeNanos(),
              new DueRoll(range, range.getEpoch())));
    }
  }

  private static boolean isAtAgeLimit(LedRange range, ActiveSegment segment, long nowNanos) {
    return nowNanos - segment.getOpenedAtNanos() >= range.getMaxSegmentAgeNanos();
  }

  /**
   * Active ranges are refreshed in the order of their name hashes, so the reads of one step share a
   * request to each of a few shards. Each broker is at another point of that order.
   */
  private boolean isRefreshDue(LedRange range, boolean idle) {
    int ageSeconds = range.getSecondsSinceShardRead();
    if (idle) {
      return ageSeconds >= IDLE_REFRESH_SECONDS;
    }
    long hashSeconds =
        (long) range.getRangeId().getTopicId().getNameHash()
            * ACTIVE_REFRESH_SECONDS
            / Integer.MAX_VALUE;
    return ageSeconds
        > Math.floorMod(
            context.getSeconds()
                + refreshPhaseSeconds
                - hashSeconds
                + hashSeconds % REFRESH_STEP_SECONDS,
            ACTIVE_REFRESH_SECONDS);
  }

  private void refreshOrUnload(LedRange range) {
    boolean idle = range.getPhase() == LedRange.Phase.IDLE;
    if (idle && range.getUnusedSeconds() >= UNLOAD_SECONDS) {
      range.endLeadership(
          Failures.create(ErrorCode.RANGE_UNAVAILABLE, "the idle range was unloaded"));
    } else if ((idle || range.getPhase() == LedRange.Phase.WRITING) && isRefreshDue(range, idle)) {
      range.refreshState(_ -> {});
    }
  }

  /** Compares each segment with the placement that a new segment would get now. */
  private final class RollPass {
    private final boolean handingOver = context.planner().shouldHandOver();
    private final FollowerOffer offer = new FollowerOffer(context, decommissionPace);
    private final long nowNanos = context.getNanoTime();

    void findDueRolls(Collection<LedRange> ranges) {
      for (LedRange range : ranges) {
        if (needsRoll(range)) {
          dueRolls.add(new DueRoll(range, range.getEpoch()));
        }
      }
      int elapsedSeconds =
          Math.min(SETTLED_SWEEP_SECONDS, context.getSeconds() - lastRegroupSeconds);
      if (dueRolls.isEmpty() && elapsedSeconds > 0) {
        lastRegroupSeconds = context.getSeconds();
        ranges.stream()
            .filter(this::needsRegrouping)
            .sorted(Comparator.comparingLong(LedRange::getBytesPerSecond).reversed())
            .limit((long) elapsedSeconds * MAX_REGROUP_ROLLS_PER_SECOND)
            .forEach(range -> dueRolls.add(new DueRoll(range, range.getEpoch())));
      }
    }

    private boolean needsRegrouping(LedRange range) {
      ActiveSegment segment = range.getSegment();
      return segment != null
          && range.getBytesPerSecond() > 0
          && !range.hasRequestedFollowers()
          && offer.regroups(segment, nowNanos)
          && !range.isAtSegmentLimit();
    }

    private boolean needsRoll(LedRange range) {
      ActiveSegment segment = range.getSegment();
      boolean handoverDue =
          handingOver
              && decommissionPace.isRollDue(
                  context.getLoop().membership().getLocalMember(), range.getRangeId());
      if (range.getPhase() != LedRange.Phase.WRITING || segment == null) {
        return handoverDue && range.getPhase() == LedRange.Phase.IDLE;
      }
      return handoverDue || isAtAgeLimit(range, segment, nowNanos) || offer.improvesOn(segment);
    }
  }
}
