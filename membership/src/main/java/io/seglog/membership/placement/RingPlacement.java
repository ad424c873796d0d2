package io.seglog.membership.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.Placement;
import io.seglog.membership.VersionedCache;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.BrokerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Placement within the peer sets of a {@link Topology}, by the power of two choices. */
public final class RingPlacement implements Placement {
  private static final int FOLLOWER_COUNT = 2;
  private static final int MAX_SAMPLE_COUNT = 8;
  private static final int SUBSTITUTE_PEER_COUNT = 16;

  private final Membership membership;
  private final VersionedCache<Topology> topology;

  /** {@code topologyVersion} must increase after a member is added, lost, removed or relocated. */
  public RingPlacement(Membership membership, LongSupplier topologyVersion) {
    this.membership = membership;
    topology =
        new VersionedCache<>(topologyVersion, () -> new Topology(Topology.listBrokers(membership)));
  }

  @Override
  public List<Member> listPeers() {
    return listPeers(membership.getLocalMember());
  }

  private List<Member> listPeers(Member member) {
    return getPeerSet(member).peers().stream()
        .map(peer -> membership.findMember(peer.getBrokerId()))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public List<Member> selectFollowers(
      Member leader, IntPredicate isExcluded, RandomGenerator random) {
    List<PeerSet.FollowerPair> pairs = getPeerSet(leader).followerPairs();
    List<Member> first = sampleUsablePair(pairs, isExcluded, random);
    if (first.isEmpty()) {
      return selectFallbackFollowers(leader, isExcluded, random);
    }
    List<Member> second = sampleUsablePair(pairs, isExcluded, random);
    return second.isEmpty()
            || PlacementCosts.prefersFirst(computePairCost(first), computePairCost(second), random)
        ? first
        : second;
  }

  @Override
  public List<Member> selectRemoteFollowers(
      Member leader, IntPredicate isExcluded, RandomGenerator random) {
    FailureDomains domains = getFailureDomains();
    Predicate<Member> isColocated =
        member -> domains.sharesDomain(leader.getBrokerId(), member.getBrokerId());
    List<Member> healthyFollowers = selectFollowers(leader, isExcluded, random);
    List<Member> followers = new ArrayList<>(healthyFollowers);
    if (followers.removeIf(isColocated)) {
      List<Member> remotePeers =
          listPeers(leader).stream()
              .filter(isColocated.negate().and(Member::mayAcceptSegments))
              .toList();
      addFollowers(leader, followers, remotePeers, random);
      addFollowers(leader, followers, healthyFollowers, random);
    }
    return followers;
  }

  @Override
  public FailureDomains getFailureDomains() {
    return topology.getValue().getFailureDomains();
  }

  @Override
  public @Nullable Member selectNextLeader(IntPredicate isExcluded, RandomGenerator random) {
    List<Member> candidates = listCandidates(membership.getLocalMember(), 1, isExcluded);
    return candidates.isEmpty() ? null : sampleByLoad(candidates, random);
  }

  @Override
  public List<Member> selectRangeLeaders(int rangeCount, RandomGenerator random) {
    List<BrokerInfo> brokers = topology.getValue().getBrokers();
    List<Member> candidates =
        collectUsable(brokers, sampleUsableIndex(brokers, random), 2L * rangeCount, _ -> false);
    if (candidates.isEmpty()) {
      return List.of();
    }
    // No broker leads a second range of the topic before every broker leads one.
    List<Member> leaders = new ArrayList<>(rangeCount);
    for (int index = 0; index < rangeCount; index++) {
      Member candidate = candidates.get(index % candidates.size());
      int alternativeIndex = rangeCount + index;
      leaders.add(
          alternativeIndex < candidates.size()
              ? PlacementCosts.chooseByLoad(candidate, candidates.get(alternativeIndex), random)
              : candidate);
    }
    return leaders;
  }

  @Override
  public @Nullable Member selectAdditionalReplica(
      List<Integer> holderIds, IntPredicate isExcluded, ToLongFunction<Member> cost) {
    List<BrokerInfo> holders =
        holderIds.stream()
            .map(membership::findMember)
            .filter(Objects::nonNull)
            .map(Member::info)
            .toList();
    // Rendezvous hashing on the holders spreads equal costs over the cluster.
    long holdersHash = Hashes.mixBits(holderIds.hashCode());
    Comparator<Member> costOrder =
        Comparator.comparingLong(cost)
            .thenComparingLong(member -> Hashes.mixBits(holdersHash + member.getBrokerId()));
    Member best = null;
    int minOverlap = Integer.MAX_VALUE;
    for (BrokerInfo broker : topology.getValue().getBrokers()) {
      Member candidate = findUsable(broker.getBrokerId(), isExcluded);
      boolean cheaper =
          candidate != null && (best == null || costOrder.compare(candidate, best) < 0);
      // Overlaps compare names, so they are computed only for the few candidates that can win.
      if (candidate != null
          && (cheaper || minOverlap > 0)
          && !holderIds.contains(broker.getBrokerId())) {
        int overlap = PlacementCosts.computeOverlap(holders, broker);
        if (overlap < minOverlap || (overlap == minOverlap && cheaper)) {
          best = candidate;
          minOverlap = overlap;
        }
      }
    }
    return best;
  }

  private List<Member> sampleUsablePair(
      List<PeerSet.FollowerPair> pairs, IntPredicate isExcluded, RandomGenerator random) {
    for (int i = 0; i < MAX_SAMPLE_COUNT && !pairs.isEmpty(); i++) {
      PeerSet.FollowerPair pair = pairs.get(random.nextInt(pairs.size()));
      Member first = findUsable(pair.firstId(), isExcluded);
      Member second = findUsable(pair.secondId(), isExcluded);
      if (first != null && second != null) {
        return random.nextBoolean() ? List.of(first, second) : List.of(second, first);
      }
    }
    return List.of();
  }

  /**
   * Combines any usable peers when most pairs are unusable, as with a data center down. Two
   * followers in one domain survive its outage, unlike a follower in the leader's domain.
   */
  private List<Member> selectFallbackFollowers(
      Member leader, IntPredicate isExcluded, RandomGenerator random) {
    List<Member> candidates = listCandidates(leader, FOLLOWER_COUNT, isExcluded);
    FailureDomains domains = getFailureDomains();
    List<Member> remoteCandidates =
        candidates.stream()
            .filter(member -> !domains.sharesDomain(leader.getBrokerId(), member.getBrokerId()))
            .toList();
    List<Member> followers = new ArrayList<>(FOLLOWER_COUNT);
    addFollowers(leader, followers, remoteCandidates, random);
    addFollowers(leader, followers, candidates, random);
    return followers;
  }

  /** Fills {@code followers} with the candidates that share the fewest data centers and racks. */
  private static void addFollowers(
      Member leader, List<Member> followers, List<Member> candidates, RandomGenerator random) {
    while (followers.size() < FOLLOWER_COUNT) {
      List<BrokerInfo> holders = new ArrayList<>(List.of(leader.info()));
      List<Member> remaining = new ArrayList<>(candidates);
      for (Member follower : followers) {
        holders.add(follower.info());
        remaining.removeIf(candidate -> candidate.getBrokerId() == follower.getBrokerId());
      }
      if (remaining.isEmpty()) {
        return;
      }
      followers.add(sampleByLoad(filterByMinOverlap(remaining, holders), random));
    }
  }

  /**
   * Returns the usable peers or, if fewer than {@code minCount}, the next brokers in hash order.
   */
  private List<Member> listCandidates(Member leader, int minCount, IntPredicate isExcluded) {
    List<BrokerInfo> peers = getPeerSet(leader).peers();
    List<Member> usablePeers = collectUsable(peers, 0, peers.size(), isExcluded);
    if (usablePeers.size() >= minCount) {
      return usablePeers;
    }
    Topology current = topology.getValue();
    return collectUsable(
        current.getBrokers(),
        current.findIndex(leader.info()),
        SUBSTITUTE_PEER_COUNT,
        isExcluded.or(brokerId -> brokerId == leader.getBrokerId()));
  }

  /** Scans {@code brokers} cyclically from {@code startIndex}, at most once. */
  private List<Member> collectUsable(
      List<BrokerInfo> brokers, int startIndex, long maxCount, IntPredicate isExcluded) {
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < brokers.size() && members.size() < maxCount; i++) {
      Member member =
          findUsable(brokers.get((startIndex + i) % brokers.size()).getBrokerId(), isExcluded);
      if (member != null) {
        members.add(member);
      }
    }
    return members;
  }

  /** A scan that started at an unusable broker would favor the brokers that follow failed ones. */
  private int sampleUsableIndex(List<BrokerInfo> brokers, RandomGenerator random) {
    int index = 0;
    for (int i = 0; i < MAX_SAMPLE_COUNT; i++) {
      index = random.nextInt(brokers.size());
      if (findUsable(brokers.get(index).getBrokerId(), _ -> false) != null) {
        break;
      }
    }
    return index;
  }

  private @Nullable Member findUsable(int brokerId, IntPredicate isExcluded) {
    Member member = membership.findMember(brokerId);
    return member != null && member.acceptsSegments() && !isExcluded.test(brokerId) ? member : null;
  }

  private PeerSet getPeerSet(Member member) {
    return topology.getValue().getPeerSet(member.info());
  }

  private static List<Member> filterByMinOverlap(
      List<Member> candidates, List<BrokerInfo> holders) {
    List<Member> bestCandidates = new ArrayList<>();
    int minOverlap = Integer.MAX_VALUE;
    for (Member candidate : candidates) {
      int overlap = PlacementCosts.computeOverlap(holders, candidate.info());
      if (overlap < minOverlap) {
        minOverlap = overlap;
        bestCandidates.clear();
      }
      if (overlap == minOverlap) {
        bestCandidates.add(candidate);
      }
    }
    return bestCandidates;
  }

  private static Member sampleByLoad(List<Member> candidates, RandomGenerator random) {
    int count = candidates.size();
    int firstIndex = random.nextInt(count);
    int secondIndex = (firstIndex + 1 + random.nextInt(Math.max(1, count - 1))) % count;
    return PlacementCosts.chooseByLoad(
        candidates.get(firstIndex), candidates.get(secondIndex), random);
  }

  private static double computePairCost(List<Member> pair) {
    return PlacementCosts.computeLoadCost(pair.getFirst())
        + PlacementCosts.computeLoadCost(pair.getLast());
  }
}
