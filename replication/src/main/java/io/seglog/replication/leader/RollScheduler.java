package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.protocol.RangeId;
import io.seglog.replication.BackgroundBudget;
import io.seglog.replication.peer.Ticker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ranges that should roll or be handed over, and starts those rolls at a bounded rate.
 */
final class RollScheduler {
  /** Rolls start in groups, because a Raft round costs as much as about 10 rolls. */
  private static final int GROUP_INTERVAL_TICKS = 4;

  /** Leaves the shards' capacity to the recoveries for which clients are waiting. */
  private static final int MAX_HANDOVERS_PER_GROUP = 128;

  /** Other rolls mostly follow a failure, when the remaining brokers have the least spare CPU. */
  private static final int MAX_ROLLS_PER_GROUP = 64;

  /** Nobody waits for these rolls, and a rotation makes every broker start them at once. */
  private static final int MAX_REGROUP_ROLLS_PER_SECOND = 4;

  /** Limits those rolls to about 5% of the cost of the appends. */
  private static final int BYTES_PER_REGROUP_ROLL = 1 << 20;

  private static final int MAX_SLOWDOWN_FACTOR = 16;
  private static final int MAX_POSTPONEMENT_FACTOR = 3;
  // Placement is checked every second for a while after a change, and otherwise less often.
  private static final int UNSETTLED_SECONDS = 30;
  private static final int SETTLED_SWEEP_SECONDS = 10;

  private static final int MAX_CHECKED_RANGES_PER_TICK = 4096;

  /** Ranges whose write rates are within this power of two roll in the order of their shards. */
  private static final int RATE_CLASS_BITS = 4;

  /**
   * {@code replacesFollowers} says that the roll has no other cause. It is dropped if the followers
   * have returned by its turn.
   */
  private record DueRoll(
      RangeLeaderStateMachine range, int epoch, int rateClass, boolean replacesFollowers) {
    DueRoll(RangeLeaderStateMachine range, boolean replacesFollowers) {
      this(range, range.getEpoch(), classifyRate(range), replacesFollowers);
    }

    DueRoll(RangeLeaderStateMachine range) {
      this(range, /* replacesFollowers= */ false);
    }

    private static int classifyRate(RangeLeaderStateMachine range) {
      return range.isInactive()
          ? -1
          : (Long.SIZE - Long.numberOfLeadingZeros(range.getBytesPerSecond())) / RATE_CLASS_BITS;
    }

    boolean isObsolete() {
      return range.getEpoch() != epoch || range.getPhase() == RangeLeaderStateMachine.Phase.ENDED;
    }
  }

  private record AgeRoll(long dueNanos, DueRoll roll) {}

  private final LeaderContext context;

  /**
   * The busiest ranges come first, and then the order is by shard, so that a group needs few Raft
   * rounds.
   */
  private final Queue<DueRoll> dueRolls;

  /** The segments that reach their age limit before the next task. A sweep finds overdue ones. */
  private final Queue<AgeRoll> ageRolls =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos() - second.dueNanos()));

  /** One range of each unavailable shard for which a roll was skipped. */
  private final Map<ShardActivity, RangeId> skippedRangesByShard = new LinkedHashMap<>();

  private final DecommissionPace decommissionPace = new DecommissionPace();
  private final DegradationPace degradationPace;
  private final ReturnedBrokers returnedBrokers;
  private final Runnable groupTask = this::startDueRolls;
  private @Nullable RollPass pass;
  private int lastRegroupSeconds;
  private long lastRegroupBytes;
  private boolean sweepRequested;
  private int unsettledSecondsLeft;
  private long nextGroupTick;
  private long postponementLimitTick;
  private long postponementEndTick = Long.MIN_VALUE;

  RollScheduler(LeaderContext context) {
    this.context = context;
    returnedBrokers = new ReturnedBrokers(context.getLoop().environment().clock());
    context
        .getLoop()
        .membership()
        .addListener(context.getLoop().environment().eventLoop(), returnedBrokers::recordMember);
    degradationPace = new DegradationPace(context.getLoop().environment().clock());
    context
        .getLoop()
        .membership()
        .addListener(context.getLoop().environment().eventLoop(), degradationPace::recordMember);
    dueRolls =
        new PriorityQueue<>(
            Comparator.comparingInt(DueRoll::rateClass)
                .reversed()
                .thenComparing(
                    roll -> roll.range().getRangeId(),
                    RangeId.createShardOrder(context.getLoop().identity().getBrokerId())));
    context
        .getLoop()
        .environment()
        .metrics()
        .registerGauge(
            "replication_planned_age_rolls",
            "Rolls that are planned for a segment's age limit.",
            ageRolls::size);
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

  /**
   * Rolls the active segment of {@code range} at {@code dueNanos}, which is less than a second
   * away.
   */
  void planAgeRoll(RangeLeaderStateMachine range, long dueNanos) {
    if (dueNanos - context.getNanoTime() <= 0) {
      sweepRequested |= admitRoll(range);
    } else {
      ageRolls.add(new AgeRoll(dueNanos, new DueRoll(range)));
    }
  }

  void onTick(Collection<RangeLeaderStateMachine> loadedRanges) {
    boolean newSecond = context.getTick() % Ticker.TICKS_PER_SECOND == 0;
    decommissionPace.sampleLatency(context.pipeline(), context.getTick());
    if (newSecond) {
      removeObsoleteAgeRolls();
      probeUnavailableShards();
      decommissionPace.advanceSecond(context.getLoop().membership());
      unsettledSecondsLeft = Math.max(0, unsettledSecondsLeft - 1);
      sweepRequested |=
          unsettledSecondsLeft > 0
              || decommissionPace.isRunning()
              || context.getSeconds() % SETTLED_SWEEP_SECONDS == 0
              || context.planner().shouldHandOver();
    }
    if (context.getTick() < postponementEndTick) {
      return;
    }
    if (pass == null && sweepRequested && dueRolls.isEmpty()) {
      sweepRequested = false;
      pass = new RollPass(List.copyOf(loadedRanges).iterator());
    }
    if (pass != null && !pass.checkNextRanges()) {
      pass = null;
    }
    if (dueRolls.isEmpty() && context.getTick() >= nextGroupTick) {
      while (!ageRolls.isEmpty() && ageRolls.element().dueNanos() - context.getNanoTime() <= 0) {
        dueRolls.add(ageRolls.remove().roll());
      }
    }
    if (!dueRolls.isEmpty() && context.getTick() >= nextGroupTick) {
      if (context.planner().shouldHandOver()) {
        startDueRolls();
      } else {
        context.peers().budget().requestTurn(groupTask);
      }
    }
  }

  /**
   * While sweeps keep {@code dueRolls} filled, they roll these segments instead. Each entry would
   * stay until that backlog ends, and keep its range in the heap even after its unloading.
   */
  private void removeObsoleteAgeRolls() {
    if (!ageRolls.isEmpty()
        && context.getNanoTime() - ageRolls.element().dueNanos() > TimeUnit.SECONDS.toNanos(1)) {
      ageRolls.removeIf(ageRoll -> ageRoll.roll().isObsolete());
    }
  }

  private void startDueRolls() {
    nextGroupTick = context.getTick() + GROUP_INTERVAL_TICKS;
    boolean handingOver = context.planner().shouldHandOver();
    // Unfinished recoveries and rolls use up the limit, so slow shards get less optional work.
    long transitionCount = context.table().countRangesInTransition();
    int windowSize = context.peers().computeShardWindowSize();
    long remainingRolls =
        handingOver
            ? MAX_HANDOVERS_PER_GROUP
            : Math.clamp(
                windowSize - transitionCount,
                Math.min(windowSize, MAX_ROLLS_PER_GROUP) / MAX_SLOWDOWN_FACTOR,
                MAX_ROLLS_PER_GROUP);
    BackgroundBudget budget = context.peers().budget();
    var offer = new FollowerOffer(context, decommissionPace, degradationPace, returnedBrokers);
    ShardActivity lastShard = null;
    while (remainingRolls > 0 && !dueRolls.isEmpty()) {
      ShardActivity shard = context.shard().getActivity(dueRolls.element().range().getRangeId());
      if (!handingOver && !budget.hasBalance() && !shard.equals(lastShard)) {
        return;
      }
      DueRoll roll = dueRolls.remove();
      if (isStillDue(roll, offer)
          && admitRoll(roll.range())
          && roll.range().startPlannedRoll(null, context.planner().areRollsOptional())) {
        decommissionPace.recordRollStart(roll.range(), context.getTick());
        remainingRolls--;
        if (!handingOver) {
          budget.chargeWork(
              BackgroundBudget.READ_COST_NANOS
                  + BackgroundBudget.COMMAND_COST_NANOS
                  + (shard.equals(lastShard) ? 0 : BackgroundBudget.GROUP_COST_NANOS));
        }
        lastShard = shard;
      }
    }
  }

  private static boolean isStillDue(DueRoll roll, FollowerOffer offer) {
    ActiveSegment segment = roll.range().getSegment();
    return !roll.isObsolete()
        && (!roll.replacesFollowers()
            || (segment != null && offer.shouldReplaceFollowers(roll.range(), segment)));
  }

  /**
   * Returns false if the shard of {@code range} is unavailable. The roll would only time out, and
   * delay those of other shards, so it is left to the sweep after that shard's return.
   */
  private boolean admitRoll(RangeLeaderStateMachine range) {
    ShardActivity activity = context.shard().getActivity(range.getRangeId());
    if (activity.availability.isUnavailable()) {
      skippedRangesByShard.putIfAbsent(activity, range.getRangeId());
      return false;
    }
    return true;
  }

  private void probeUnavailableShards() {
    for (RangeId rangeId : List.copyOf(skippedRangesByShard.values())) {
      context
          .shard()
          .getRange(
              rangeId,
              _ -> {
                if (!context.shard().getActivity(rangeId).availability.isUnavailable()) {
                  sweepRequested |= skippedRangesByShard.values().remove(rangeId);
                }
              });
    }
  }

  private static boolean isAtAgeLimit(
      RangeLeaderStateMachine range, ActiveSegment segment, long nowNanos) {
    return nowNanos - segment.getOpenedAtNanos() >= range.getMaxSegmentAgeNanos();
  }

  /** Compares each segment with the placement that a new segment would get now. */
  private final class RollPass {
    private final boolean handingOver = context.planner().shouldHandOver();
    private final FollowerOffer offer =
        new FollowerOffer(context, decommissionPace, degradationPace, returnedBrokers);
    private final long nowNanos = context.getNanoTime();

    private final Iterator<RangeLeaderStateMachine> ranges;
    private final List<RangeLeaderStateMachine> regroupedRanges = new ArrayList<>();

    RollPass(Iterator<RangeLeaderStateMachine> ranges) {
      this.ranges = ranges;
      degradationPace.startSweep();
    }

    /** Returns whether ranges remain for the next tick. */
    boolean checkNextRanges() {
      for (int count = 0; count < MAX_CHECKED_RANGES_PER_TICK && ranges.hasNext(); count++) {
        RangeLeaderStateMachine range = ranges.next();
        boolean due = needsRoll(range);
        if (due || needsOtherFollowers(range)) {
          if (admitRoll(range)) {
            dueRolls.add(new DueRoll(range, /* replacesFollowers= */ !due));
          }
        } else if (needsRegrouping(range) && admitRoll(range)) {
          regroupedRanges.add(range);
        }
      }
      if (!ranges.hasNext()) {
        planRegrouping();
      }
      return ranges.hasNext();
    }

    private void planRegrouping() {
      int elapsedSeconds =
          Math.min(SETTLED_SWEEP_SECONDS, context.getSeconds() - lastRegroupSeconds);
      long committedBytes = context.counters().getCommittedBytes();
      int rollCount =
          Math.clamp(
              (committedBytes - lastRegroupBytes) / BYTES_PER_REGROUP_ROLL,
              elapsedSeconds / SETTLED_SWEEP_SECONDS,
              elapsedSeconds * MAX_REGROUP_ROLLS_PER_SECOND);
      // Around an outage the current pair is about to change, and the shards have a backlog.
      if (dueRolls.isEmpty() && rollCount > 0 && !context.pipeline().hasUnsettledLink()) {
        lastRegroupSeconds = context.getSeconds();
        lastRegroupBytes = committedBytes;
        regroupedRanges.stream()
            .sorted(Comparator.comparingLong(RangeLeaderStateMachine::getBytesPerSecond).reversed())
            .limit(rollCount)
            .forEach(range -> dueRolls.add(new DueRoll(range)));
      }
    }

    private boolean needsRegrouping(RangeLeaderStateMachine range) {
      ActiveSegment segment = range.getSegment();
      return segment != null
          && range.getBytesPerSecond() > 0
          && !range.hasRequestedFollowers()
          && offer.regroups(segment, nowNanos)
          && !range.isAtSegmentLimit();
    }

    private boolean needsRoll(RangeLeaderStateMachine range) {
      ActiveSegment segment = range.getSegment();
      if (range.getPhase() != RangeLeaderStateMachine.Phase.WRITING || segment == null) {
        return range.getPhase() == RangeLeaderStateMachine.Phase.IDLE && isHandoverDue(range);
      }
      return isHandoverDue(range) || isAtAgeLimit(range, segment, nowNanos);
    }

    private boolean isHandoverDue(RangeLeaderStateMachine range) {
      if (!handingOver) {
        return false;
      }
      Member local = context.getLoop().membership().getLocalMember();
      return context.planner().canKeepLocalSegments()
          ? local.isDegraded() && degradationPace.isHandoverDue(local, range)
          : decommissionPace.isRollDue(local, range.getRangeId());
    }

    private boolean needsOtherFollowers(RangeLeaderStateMachine range) {
      ActiveSegment segment = range.getSegment();
      return range.getPhase() == RangeLeaderStateMachine.Phase.WRITING
          && segment != null
          && offer.shouldReplaceFollowers(range, segment);
    }
  }
}
