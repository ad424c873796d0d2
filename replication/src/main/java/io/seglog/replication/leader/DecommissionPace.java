package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the rolls away from a decommissioning broker over time, and further while appends or
 * rolls are slow. Nobody waits for them, and at full speed they would saturate that broker and the
 * shard leaders.
 */
final class DecommissionPace {
  /** The rate at which all leaders together move one broker's active replicas. */
  private static final int REPLICAS_PER_SECOND = 90;

  private static final int MAX_DURATION_SECONDS = 60;

  private static final long MAX_APPEND_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A roll takes a read and a commit of its shard, whose leader is usually on another host. */
  private static final int MAX_ROLL_TICKS = 3;

  /** A second with a slow append or roll counts as this fraction, so a decommission always ends. */
  private static final double SLOW_SECOND_PROGRESS = 0.125;

  private record Schedule(double startSeconds, int durationSeconds) {}

  private record StartedRoll(RangeLeaderStateMachine range, long startTick) {}

  private final Map<Integer, Schedule> schedulesByBrokerId = new HashMap<>();
  private final List<StartedRoll> startedRolls = new ArrayList<>();
  private double progressSeconds;
  private boolean slow;

  /** Returns whether the range's roll away from {@code broker}, which is leaving, should start. */
  boolean isRollDue(Member broker, RangeId rangeId) {
    if (!isPaced(broker)) {
      return true;
    }
    Schedule schedule =
        schedulesByBrokerId.computeIfAbsent(
            broker.getBrokerId(),
            _ ->
                new Schedule(
                    progressSeconds,
                    Math.clamp(
                        broker.load().getActiveReplicaCount() / REPLICAS_PER_SECOND,
                        1,
                        MAX_DURATION_SECONDS)));
    double fraction = (double) (Hashes.mixBits(rangeId.hashCode()) & 0xffff) / 0x10000;
    return progressSeconds - schedule.startSeconds() >= fraction * schedule.durationSeconds();
  }

  /** Returns whether further rolls become due in the next second. */
  boolean isRunning() {
    return schedulesByBrokerId.values().stream()
        .anyMatch(schedule ->
            progressSeconds - schedule.startSeconds() <= schedule.durationSeconds() + 1);
  }

  void recordRollStart(RangeLeaderStateMachine range, long tick) {
    if (!schedulesByBrokerId.isEmpty()) {
      startedRolls.add(new StartedRoll(range, tick));
    }
  }

  /** Runs at each tick. */
  void sampleLatency(WritePipeline pipeline, long tick) {
    if (schedulesByBrokerId.isEmpty()) {
      startedRolls.clear();
      return;
    }
    startedRolls.removeIf(roll ->
        roll.range().getPhase() == RangeLeaderStateMachine.Phase.ENDED
            || !roll.range().isInTransition());
    slow |=
        pipeline.getRecentLatencyNanos() >= MAX_APPEND_LATENCY_NANOS
            || (!startedRolls.isEmpty()
                && tick - startedRolls.getFirst().startTick() >= MAX_ROLL_TICKS);
  }

  /** Also forgets the brokers that have left, or have been activated again. */
  void advanceSecond(Membership membership) {
    progressSeconds += slow ? SLOW_SECOND_PROGRESS : 1;
    slow = false;
    schedulesByBrokerId.keySet().removeIf(brokerId -> !isPaced(membership.findMember(brokerId)));
  }

  private static boolean isPaced(@Nullable Member broker) {
    return broker != null
        && broker.state() == BrokerState.DECOMMISSIONING
        && !broker.load().getRefusesSegments();
  }
}
