package io.seglog.server.balancing;

import io.seglog.protocol.RangeId;
import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.DecayingCounter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The load that this broker has moved, and that the smoothed and gossiped rates do not show yet.
 * Without it, a request of the source and one of the destination would each move the same surplus.
 */
final class RecentMoves {
  private static final Duration HALF_LIFE = Duration.ofSeconds(2);

  /** The brokers around a hot range adapt to it, and must not lose it again meanwhile. */
  private static final long RANGE_COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Clock clock;
  private final SequencedMap<RangeId, Long> moveNanosByRange = new LinkedHashMap<>();
  private final Map<Integer, DecayingCounter> changesByBrokerId = new HashMap<>();

  RecentMoves(Clock clock) {
    this.clock = clock;
  }

  void addMove(RangeId rangeId, int sourceId, int destinationId, long bytesPerSecond) {
    moveNanosByRange.putLast(rangeId, clock.getNanoTime());
    addChange(sourceId, -bytesPerSecond);
    addChange(destinationId, bytesPerSecond);
  }

  boolean containsRange(RangeId rangeId) {
    while (!moveNanosByRange.isEmpty()
        && clock.getNanoTime() - moveNanosByRange.firstEntry().getValue() > RANGE_COOLDOWN_NANOS) {
      moveNanosByRange.pollFirstEntry();
    }
    return moveNanosByRange.containsKey(rangeId);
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
