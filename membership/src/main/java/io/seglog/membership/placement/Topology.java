package io.seglog.membership.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.VersionedCache;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.BrokerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The brokers of each failure domain, on one ring per domain in the order of a hash of their ids. A
 * broker's peers are a window of each ring, centered on its own relative rank. Unlike windows of
 * hash values, windows of ranks make every broker the peer of equally many others.
 *
 * <p>Liveness and load play no part, so failures and restarts do not change any peer set.
 */
final class Topology {
  /** Peers in the domains from which followers normally come. */
  private static final int FOLLOWER_PEER_COUNT = 24;

  /** Peers in a broker's own domain, which replace those of a failed domain. */
  private static final int FALLBACK_PEER_COUNT = 6;

  /** With more racks than this, any window of a single ring spans enough of them. */
  private static final int MAX_RACK_RING_COUNT = 8;

  /** Rings of equal size put a window's start exactly between two ranks; all must round alike. */
  private static final double ROUNDING_BIAS = 1e-6;

  private static final Comparator<BrokerInfo> RING_ORDER =
      Comparator.comparingLong(broker -> Hashes.mixBits(broker.getBrokerId()));

  private record HashedBroker(long hash, BrokerInfo broker) {}

  private final List<BrokerInfo> brokers;
  private final List<List<BrokerInfo>> rings;
  private final VersionedCache<FailureDomains> failureDomains;
  private final Function<BrokerInfo, String> domainFunction;
  private final Map<Integer, PeerSet> peerSetsById = new ConcurrentHashMap<>();

  Topology(List<BrokerInfo> unorderedBrokers) {
    // Each join rebuilds the topology, so the sort should not load the brokers at each comparison.
    brokers =
        unorderedBrokers.stream()
            .map(broker -> new HashedBroker(Hashes.mixBits(broker.getBrokerId()), broker))
            .sorted(Comparator.comparingLong(HashedBroker::hash))
            .map(HashedBroker::broker)
            .toList();
    // While brokers join, most topologies serve only to find the local peers.
    failureDomains = new VersionedCache<>(() -> 0, () -> new FailureDomains(brokers));
    domainFunction =
        hasAtMost(1, BrokerInfo::getDatacenter)
                && hasAtMost(MAX_RACK_RING_COUNT, BrokerInfo::getRack)
            ? BrokerInfo::getRack
            : BrokerInfo::getDatacenter;
    rings =
        List.copyOf(
            brokers.stream()
                .collect(Collectors.groupingBy(domainFunction, TreeMap::new, Collectors.toList()))
                .values());
  }

  /** Returns the members that are not lost. */
  static List<BrokerInfo> listBrokers(Membership membership) {
    return membership.listMembers().stream()
        .filter(member -> !member.isDead() || !membership.isLost(member.identity()))
        .map(Member::info)
        .toList();
  }

  FailureDomains getFailureDomains() {
    return failureDomains.getValue();
  }

  /** Returns the brokers of all domains in hash order. */
  List<BrokerInfo> getBrokers() {
    return brokers;
  }

  /** Returns the index that {@code broker} has, or would have, in {@link #getBrokers}. */
  int findIndex(BrokerInfo broker) {
    return findRank(brokers, broker);
  }

  PeerSet getPeerSet(BrokerInfo broker) {
    return peerSetsById.computeIfAbsent(
        broker.getBrokerId(), _ -> PeerSet.create(broker, selectPeers(broker)));
  }

  private List<BrokerInfo> selectPeers(BrokerInfo broker) {
    List<BrokerInfo> ownRing =
        rings.stream().filter(ring -> isOwnRing(ring, broker)).findFirst().orElse(List.of(broker));
    double relativeRank = (findRank(ownRing, broker) + 0.5) / ownRing.size();
    List<BrokerInfo> peers = new ArrayList<>();
    for (List<BrokerInfo> ring : rings) {
      int windowSize = Math.min(ring.size(), computeWindowSize(isOwnRing(ring, broker)));
      long startRank = Math.round(relativeRank * ring.size() - windowSize / 2.0 + ROUNDING_BIAS);
      for (int i = 0; i < windowSize; i++) {
        BrokerInfo peer = ring.get(Math.floorMod(startRank + i, ring.size()));
        if (peer.getBrokerId() != broker.getBrokerId()) {
          peers.add(peer);
        }
      }
    }
    return peers;
  }

  /** The window of a broker's own ring includes the broker itself. */
  private int computeWindowSize(boolean ownRing) {
    if (rings.size() < 3) {
      return FOLLOWER_PEER_COUNT / rings.size() + (ownRing ? 1 : 0);
    }
    return ownRing
        ? FALLBACK_PEER_COUNT + 1
        : Math.max(1, FOLLOWER_PEER_COUNT / (rings.size() - 1));
  }

  private boolean isOwnRing(List<BrokerInfo> ring, BrokerInfo broker) {
    return domainFunction.apply(ring.getFirst()).equals(domainFunction.apply(broker));
  }

  private boolean hasAtMost(int valueCount, Function<BrokerInfo, String> attribute) {
    return brokers.stream().map(attribute).distinct().limit(valueCount + 1L).count() <= valueCount;
  }

  /** {@code brokers} is a result of {@link #getBrokers}. */
  static boolean containsBroker(List<BrokerInfo> brokers, BrokerInfo broker) {
    return Collections.binarySearch(brokers, broker, RING_ORDER) >= 0;
  }

  private static int findRank(List<BrokerInfo> ring, BrokerInfo broker) {
    int index = Collections.binarySearch(ring, broker, RING_ORDER);
    return index >= 0 ? index : -index - 1;
  }
}
