package io.seglog.metadata.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Wall-clock readings that a shard's voters took after one instant. Any majority of them includes a
 * right one, so its maximum is after that instant, and its minimum has passed. Neither bound
 * depends on the rate of the local clock.
 */
final class ClockSample {
  /** Readings that differ by more, apart from the sample's duration, wait for the other voters. */
  private static final long MAX_SKEW_MILLIS = 100;

  private final int majoritySize;
  private final Map<Integer, Long> timeMillisByBrokerId = new HashMap<>();
  private final Set<Integer> awaitedBrokerIds = new HashSet<>();

  ClockSample(int voterCount) {
    majoritySize = voterCount / 2 + 1;
  }

  void awaitVoter(int brokerId) {
    awaitedBrokerIds.add(brokerId);
  }

  void skipVoter(int brokerId) {
    awaitedBrokerIds.remove(brokerId);
  }

  void skipAllVoters() {
    awaitedBrokerIds.clear();
  }

  void addReading(int brokerId, long timeMillis) {
    timeMillisByBrokerId.put(brokerId, timeMillis);
    skipVoter(brokerId);
  }

  boolean isComplete(long elapsedMillis) {
    return timeMillisByBrokerId.size() >= majoritySize
        && (awaitedBrokerIds.isEmpty()
            || getLatestMillis() - getEarliestMillis() <= elapsedMillis + MAX_SKEW_MILLIS);
  }

  long getEarliestMillis() {
    return selectReading(timeMillisByBrokerId.size() - majoritySize);
  }

  long getLatestMillis() {
    return selectReading(majoritySize - 1);
  }

  private long selectReading(int rank) {
    return timeMillisByBrokerId.values().stream().sorted().toList().get(rank);
  }
}
