package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Visits every loaded range once per second, and at each tick while rolls are overdue. It starts
 * planned rolls at a bounded rate, expires producers, and refreshes or unloads quiet ranges.
 */
final class RangeSweeper {
  /** Leaves the shards' capacity to the recoveries for which clients are waiting. */
  private static final int MAX_HANDOVERS_PER_TICK = 32;

  /** Other rolls mostly follow a failure, when the remaining brokers have the least spare CPU. */
  private static final int MAX_ROLLS_PER_TICK = 16;

  /** Limit on the rolls that only spread replicas over more data centers. */
  private static final int MAX_SPREADING_ROLLS_PER_SECOND = 32;

  private static final int UNLOAD_SECONDS = 30;
  private static final int EXPIRY_INTERVAL_SECONDS = 10;

  // These bound the effect of a lost RANGE_CHANGE notice.
  private static final int IDLE_REFRESH_SECONDS = 15;
  private static final int ACTIVE_REFRESH_SECONDS = 120;

  private final LeaderContext context;
  private final Membership membership;
  private long lastSampleNanos;
  private boolean sweepRequested;
  private long postponementEndTick = Long.MIN_VALUE;

  RangeSweeper(LeaderContext context) {
    this.context = context;
    membership = context.getLoop().membership();
  }

  /** Looks for ranges to roll at the next tick. */
  void requestSweep() {
    sweepRequested = true;
  }

  /**
   * Requests a sweep after the loss of a replica, but starts no roll for one failure timeout. The
   * failed broker also led ranges, whose clients are waiting for the same CPUs and shards.
   */
  void postponeRolls() {
    long delayTicks = context.peers().timeouts().failureTicks();
    if (context.getTick() > postponementEndTick + delayTicks) {
      postponementEndTick = context.getTick() + delayTicks;
    }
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
      requestSweep();
    }
    if (sweepRequested && !loadedRanges.isEmpty() && context.getTick() >= postponementEndTick) {
      sweepRequested = false;
      new RollPass(newSecond ? MAX_SPREADING_ROLLS_PER_SECOND : 0)
          .startRolls(List.copyOf(loadedRanges));
    }
  }

  private void maintainRanges(List<LedRange> ranges) {
    long elapsedNanos = Math.max(1, context.getNanoTime() - lastSampleNanos);
    resetSampleTime();
    long producerCount = 0;
    for (LedRange range : ranges) {
      range.sampleActivity(elapsedNanos);
      ActiveSegment segment = range.getSegment();
      if (segment != null) {
        expireProducers(segment.getProducers());
        producerCount += segment.getProducers().getProducerCount();
      }
      refreshOrUnload(range);
    }
    context.admission().setProducerCount(producerCount);
  }

  /** Scans a table only if new producers are refused. Otherwise its next seal expires entries. */
  private void expireProducers(ProducerTable producers) {
    int nowSeconds = context.getSeconds();
    if (nowSeconds % EXPIRY_INTERVAL_SECONDS == 0
        && context.admission().isAtProducerLimit(producers)) {
      context.producerExpiry().evictExpiredProducers(producers, /* atLimit= */ true, nowSeconds);
    }
  }

  private static void refreshOrUnload(LedRange range) {
    boolean idle = range.getPhase() == LedRange.Phase.IDLE;
    if (idle && range.getUnusedSeconds() >= UNLOAD_SECONDS) {
      range.endLeadership(
          Failures.create(ErrorCode.RANGE_UNAVAILABLE, "the idle range was unloaded"));
    } else if ((idle || range.getPhase() == LedRange.Phase.WRITING)
        && range.getSecondsSinceShardRead()
            >= (idle ? IDLE_REFRESH_SECONDS : ACTIVE_REFRESH_SECONDS)) {
      range.refreshState(_ -> {});
    }
  }

  /** Compares each segment with the placement that a new segment would get now. */
  private final class RollPass {
    private final boolean handingOver = context.planner().shouldHandOver();
    private final List<Member> offeredFollowers = context.planner().selectHealthyFollowers();
    private final String localDatacenter = membership.getLocalMember().info().getDatacenter();
    private final int offeredDatacenterCount = countRemoteDatacenters(offeredFollowers);
    private final long nowNanos = context.getNanoTime();
    private int remainingSpreadingRolls;

    RollPass(int maxSpreadingRolls) {
      remainingSpreadingRolls = maxSpreadingRolls;
    }

    void startRolls(List<LedRange> ranges) {
      // A random start keeps the ranges of a failed shard from taking every turn.
      int startIndex = context.getLoop().environment().random().nextInt(ranges.size());
      // Unfinished recoveries and rolls use up the limit, so slow shards get less optional work.
      int transitionCount = (int) ranges.stream().filter(LedRange::isInTransition).count();
      int maxRollCount =
          handingOver ? MAX_HANDOVERS_PER_TICK : Math.max(1, MAX_ROLLS_PER_TICK - transitionCount);
      int rollCount = 0;
      for (int i = 0; i < ranges.size(); i++) {
        LedRange range = ranges.get((startIndex + i) % ranges.size());
        if (needsRoll(range) && range.startPlannedRoll(null) && ++rollCount == maxRollCount) {
          requestSweep();
          return;
        }
      }
    }

    private boolean needsRoll(LedRange range) {
      ActiveSegment segment = range.getSegment();
      if (range.getPhase() != LedRange.Phase.WRITING || segment == null) {
        return handingOver && range.getPhase() == LedRange.Phase.IDLE;
      }
      return handingOver
          || nowNanos - segment.getOpenedAtNanos() >= range.getMaxSegmentAgeNanos()
          || (!offeredFollowers.isEmpty() && needsOtherFollowers(segment));
    }

    private boolean needsOtherFollowers(ActiveSegment segment) {
      var followers = new ArrayList<Member>(2);
      for (FollowerLink link : segment.listLinks()) {
        Member follower = membership.findMember(link.getFollower().getBrokerId());
        if (!segment.isLive(link) || follower == null || context.planner().isLeaving(follower)) {
          return true;
        }
        followers.add(follower);
      }
      if (offeredFollowers.size() != followers.size()) {
        return offeredFollowers.size() > followers.size();
      }
      return offeredDatacenterCount > countRemoteDatacenters(followers)
          && remainingSpreadingRolls-- > 0;
    }

    /** Counts the data centers of at most two followers, other than the local one. */
    private int countRemoteDatacenters(List<Member> followers) {
      int count = 0;
      String previous = localDatacenter;
      for (Member follower : followers) {
        String datacenter = follower.info().getDatacenter();
        if (!datacenter.equals(localDatacenter) && !datacenter.equals(previous)) {
          count++;
        }
        previous = datacenter;
      }
      return count;
    }
  }
}
