package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the rolls away from a decommissioning broker over time. Nobody waits for them, and at
 * full speed they would saturate that broker and the shard leaders.
 */
final class DecommissionPace {
  /** The rate at which all leaders together move one broker's active replicas. */
  private static final int REPLICAS_PER_SECOND = 90;

  private static final int MAX_DURATION_SECONDS = 60;

  private record Schedule(int startSeconds, int durationSeconds) {}

  private final Map<Integer, Schedule> schedulesByBrokerId = new HashMap<>();
  private int nowSeconds;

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
                    nowSeconds,
                    Math.clamp(
                        broker.load().getActiveReplicaCount() / REPLICAS_PER_SECOND,
                        1,
                        MAX_DURATION_SECONDS)));
    return nowSeconds - schedule.startSeconds()
        >= Math.floorMod(Hashes.mixBits(rangeId.hashCode()), schedule.durationSeconds());
  }

  /** Returns whether further rolls become due in the next second. */
  boolean isRunning() {
    return schedulesByBrokerId.values().stream()
        .anyMatch(schedule -> nowSeconds - schedule.startSeconds() <= schedule.durationSeconds());
  }

  /** Also forgets the brokers that have left, or have been activated again. */
  void advanceSecond(Membership membership) {
    nowSeconds++;
    schedulesByBrokerId.keySet().removeIf(brokerId -> !isPaced(membership.findMember(brokerId)));
  }

  private static boolean isPaced(@Nullable Member broker) {
    return broker != null
        && broker.state() == BrokerState.DECOMMISSIONING
        && !broker.load().getRefusesSegments();
  }
}
