package io.seglog.server.balancing;

import io.seglog.runtime.Clock;
import io.seglog.runtime.DecayingCounter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The load that this broker has moved, and that the smoothed and gossiped rates do not show yet.
 * Without it, a request of the source and one of the destination would each move the same surplus.
 */
final class RecentMoves {
  private static final Duration HALF_LIFE = Duration.ofSeconds(2);

  private final Clock clock;
  private final Map<Integer, DecayingCounter> changesByBrokerId = new HashMap<>();

  RecentMoves(Clock clock) {
    this.clock = clock;
  }

  void addMove(int sourceId, int destinationId, long bytesPerSecond) {
    addChange(sourceId, -bytesPerSecond);
    addChange(destinationId, bytesPerSecond);
  }

  long getChange(int brokerId) {
    DecayingCounter change = changesByBrokerId.get(brokerId);
    return change == null ? 0 : Math.round(change.getCount());
  }

  private void addChange(int brokerId, long bytesPerSecond) {
    changesByBrokerId
        .computeIfAbsent(brokerId, _ -> new DecayingCounter(clock, HALF_LIFE))
        .addWeight((double) bytesPerSecond);
  }
}
