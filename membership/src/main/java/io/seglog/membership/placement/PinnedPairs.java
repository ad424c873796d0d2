package io.seglog.membership.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.placement.FailureDomains.Colocation;
import io.seglog.membership.placement.PeerSet.FollowerPair;
import io.seglog.protocol.message.BrokerInfo;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Keeps the local broker's follower pairs while a few brokers join or leave. One new broker shifts
 * the ranks of a whole ring, so most leaders would otherwise roll their ranges to another pair.
 * Only the few leaders that an added broker must follow change their pair. Thread-safe.
 */
final class PinnedPairs {
  /** A pair is kept until the cluster's size has changed by this fraction. */
  private static final double MAX_SIZE_CHANGE = 0.1;

  /** Exceeds the number of data loops, each of which uses one index at a time. */
  private static final int MAX_PAIR_COUNT = 128;

  /**
   * {@code initialBrokers} are those at the first use of the pair index. {@code currentPair} is the
   * result for {@code currentBrokers}.
   */
  private record Pin(
      FollowerPair pair,
      int brokerCount,
      List<BrokerInfo> initialBrokers,
      List<BrokerInfo> currentBrokers,
      FollowerPair currentPair) {}

  private final Membership membership;
  private final NavigableMap<Long, Pin> pinsByIndex = new TreeMap<>();

  PinnedPairs(Membership membership) {
    this.membership = membership;
  }

  /** Returns the pair in use at {@code pairIndex}. {@code topology} would give {@code ringPair}. */
  synchronized FollowerPair resolvePair(long pairIndex, FollowerPair ringPair, Topology topology) {
    List<BrokerInfo> brokers = topology.getBrokers();
    Pin pin = pinsByIndex.get(pairIndex);
    if (pin != null && Objects.equals(pin.currentBrokers(), brokers)) {
      return pin.currentPair();
    }
    FollowerPair pair = ringPair;
    int brokerCount = brokers.size();
    if (pin != null
        && Math.abs(brokerCount - pin.brokerCount()) <= MAX_SIZE_CHANGE * pin.brokerCount()
        && classifyPair(pin.pair(), topology).compareTo(classifyPair(ringPair, topology)) <= 0) {
      pair = pin.pair();
      brokerCount = pin.brokerCount();
    }
    List<BrokerInfo> initialBrokers = pin == null ? brokers : pin.initialBrokers();
    FollowerPair currentPair =
        findPairWithAddedBroker(pairIndex, initialBrokers, topology).orElse(pair);
    pinsByIndex.put(pairIndex, new Pin(pair, brokerCount, initialBrokers, brokers, currentPair));
    if (pinsByIndex.size() > MAX_PAIR_COUNT) {
      pinsByIndex.pollFirstEntry();
    }
    return currentPair;
  }

  /**
   * An added broker follows the earlier brokers whose ring pair names it. Rings of unequal size can
   * leave it without any, and it then follows the brokers of its own pair.
   */
  private Optional<FollowerPair> findPairWithAddedBroker(
      long pairIndex, List<BrokerInfo> initialBrokers, Topology topology) {
    Predicate<BrokerInfo> isAdded = broker -> !Topology.containsBroker(initialBrokers, broker);
    BiPredicate<BrokerInfo, BrokerInfo> hasFollower =
        (leader, follower) ->
            topology
                .getPeerSet(leader)
                .streamPairs(pairIndex)
                .limit(1)
                .anyMatch(pair -> pair.containsBroker(follower));
    BrokerInfo local = membership.getLocalMember().info();
    PeerSet peerSet = topology.getPeerSet(local);
    List<BrokerInfo> followers =
        peerSet.peers().stream()
            .filter(isAdded)
            .filter(added ->
                hasFollower.test(local, added)
                    || (hasFollower.test(added, local)
                        && topology.getPeerSet(added).peers().stream()
                            .filter(isAdded.negate())
                            .noneMatch(leader -> hasFollower.test(leader, added))))
            .toList();
    return peerSet
        .streamPairs(pairIndex)
        .filter(pair -> followers.stream().anyMatch(pair::containsBroker))
        .findFirst();
  }

  private Colocation classifyPair(FollowerPair pair, Topology topology) {
    Member local = membership.getLocalMember();
    return topology
        .getFailureDomains()
        .classifyReplicas(local.getBrokerId(), List.of(pair.firstId(), pair.secondId()));
  }
}
