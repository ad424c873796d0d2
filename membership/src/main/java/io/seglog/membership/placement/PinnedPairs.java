package io.seglog.membership.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.placement.FailureDomains.Colocation;
import io.seglog.membership.placement.PeerSet.FollowerPair;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps the local broker's follower pairs while a few brokers join or leave. One new broker shifts
 * the ranks of a whole ring, so most leaders would otherwise roll their ranges to another pair.
 * Thread-safe.
 */
final class PinnedPairs {
  /** A pair is kept until the cluster's size has changed by this fraction. */
  private static final double MAX_SIZE_CHANGE = 0.1;

  /** Exceeds the number of data loops, each of which uses one index at a time. */
  private static final int MAX_PAIR_COUNT = 128;

  private record Pin(FollowerPair pair, int brokerCount) {}

  private final Membership membership;
  private final NavigableMap<Long, Pin> pinsByIndex = new TreeMap<>();

  PinnedPairs(Membership membership) {
    this.membership = membership;
  }

  /** Returns the pair in use at {@code pairIndex}. {@code topology} would give {@code ringPair}. */
  synchronized FollowerPair resolvePair(long pairIndex, FollowerPair ringPair, Topology topology) {
    int brokerCount = topology.getBrokers().size();
    Pin pin = pinsByIndex.get(pairIndex);
    if (pin != null
        && Math.abs(brokerCount - pin.brokerCount()) <= MAX_SIZE_CHANGE * pin.brokerCount()
        && classifyPair(pin.pair(), topology).compareTo(classifyPair(ringPair, topology)) <= 0) {
      return pin.pair();
    }
    pinsByIndex.put(pairIndex, new Pin(ringPair, brokerCount));
    if (pinsByIndex.size() > MAX_PAIR_COUNT) {
      pinsByIndex.pollFirstEntry();
    }
    return ringPair;
  }

  private Colocation classifyPair(FollowerPair pair, Topology topology) {
    Member local = membership.getLocalMember();
    return topology
        .getFailureDomains()
        .classifyReplicas(local.getBrokerId(), List.of(pair.firstId(), pair.secondId()));
  }
}
