package io.seglog.membership.placement;

import io.seglog.protocol.message.BrokerInfo;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The peers of one leader, and the pairs of them that follow its segments. There is at most one
 * pair per peer, so that few combinations of three failed brokers hold all copies of a segment.
 */
record PeerSet(List<BrokerInfo> peers, List<FollowerPair> followerPairs) {
  /** Two followers, with {@code firstId < secondId}. */
  record FollowerPair(int firstId, int secondId) {
    static FollowerPair of(BrokerInfo first, BrokerInfo second) {
      return new FollowerPair(
          Math.min(first.getBrokerId(), second.getBrokerId()),
          Math.max(first.getBrokerId(), second.getBrokerId()));
    }

    boolean containsBroker(BrokerInfo broker) {
      return firstId == broker.getBrokerId() || secondId == broker.getBrokerId();
    }
  }

  /** Returns every pair once, starting with that of the rotation {@code pairIndex}. */
  Stream<FollowerPair> streamPairs(long pairIndex) {
    return LongStream.range(pairIndex, pairIndex + followerPairs.size())
        .mapToObj(index -> followerPairs.get(Math.floorMod(index, followerPairs.size())));
  }

  /** Gives each peer the least used partner among those that share the fewest failure domains. */
  static PeerSet create(BrokerInfo leader, List<BrokerInfo> peers) {
    int peerCount = peers.size();
    int[][] overlaps = computeOverlaps(leader, peers);
    int minOverlap = Arrays.stream(overlaps).flatMapToInt(Arrays::stream).min().orElse(0);
    int[] partnerUseCounts = new int[peerCount];
    Set<FollowerPair> pairs = new LinkedHashSet<>();
    for (int index = 0; index < peerCount; index++) {
      int partnerIndex = -1;
      for (int distance = 1; distance < peerCount; distance++) {
        int otherIndex = (index + distance) % peerCount;
        if (overlaps[index][otherIndex] == minOverlap
            && (partnerIndex < 0 || partnerUseCounts[otherIndex] < partnerUseCounts[partnerIndex])
            && !pairs.contains(FollowerPair.of(peers.get(index), peers.get(otherIndex)))) {
          partnerIndex = otherIndex;
        }
      }
      if (partnerIndex >= 0) {
        partnerUseCounts[partnerIndex]++;
        pairs.add(FollowerPair.of(peers.get(index), peers.get(partnerIndex)));
      }
    }
    return new PeerSet(List.copyOf(peers), List.copyOf(pairs));
  }

  private static int[][] computeOverlaps(BrokerInfo leader, List<BrokerInfo> peers) {
    int[][] overlaps = new int[peers.size()][peers.size()];
    for (int i = 0; i < peers.size(); i++) {
      List<BrokerInfo> holders = List.of(leader, peers.get(i));
      int leaderOverlap = PlacementCosts.computeOverlap(List.of(leader), peers.get(i));
      for (int j = 0; j < peers.size(); j++) {
        overlaps[i][j] =
            i == j
                ? Integer.MAX_VALUE
                : leaderOverlap + PlacementCosts.computeOverlap(holders, peers.get(j));
      }
    }
    return overlaps;
  }
}
