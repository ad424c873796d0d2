package io.seglog.membership.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.membership.Placement;
import io.seglog.membership.TestBrokers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RingPlacementTest {
  private final FixedMembership membership = new FixedMembership();
  private final Placement placement = new RingPlacement(membership, membership::getSize);
  private final RandomGenerator random = new SplittableRandom(1);

  /** Where two replicas share a ring, a rack that is frequent in a window gets a smaller share. */
  @ParameterizedTest
  @CsvSource({
    "3,3,3,0.3",
    "6,3,3,0.3",
    "9,3,9,0.3",
    "48,3,12,0.3",
    "100,3,3,0.3",
    "1000,3,24,0.3",
    "100,5,10,0.3",
    "90,1,3,0.3",
    "90,1,5,0.3",
    "400,1,10,0.5",
    "120,2,6,0.5"
  })
  void balancesFollowersOverBoundedReplicaSets(
      int brokerCount, int datacenterCount, int rackCount, double tolerance) {
    membership.addMembers(brokerCount, datacenterCount, rackCount);

    List<List<Member>> replicaSets = placeSegments(300);

    assertDiversity(replicaSets, Math.min(3, datacenterCount));
    assertThat(computeFollowerShares(replicaSets).values())
        .hasSize(brokerCount)
        .allSatisfy(share -> assertThat(share).isBetween(1 - tolerance, 1 + tolerance));
    assertThat(replicaSets.stream().map(RingPlacementTest::listIds).distinct().count())
        .isLessThanOrEqualTo(24L * brokerCount);
    assertThat(placement.listPeers()).hasSizeBetween(Math.min(16, brokerCount - 1), 32);
  }

  @ParameterizedTest
  @CsvSource({"6,3,3", "48,3,12", "999,3,24", "90,1,3"})
  void givesEachBrokerTwoLeadersInEveryRotation(
      int brokerCount, int datacenterCount, int rackCount) {
    membership.addMembers(brokerCount, datacenterCount, rackCount);

    for (int pairIndex = 0; pairIndex < 24; pairIndex++) {
      assertThat(computeFollowerShares(placeSegments(pairIndex, 1)).values())
          .hasSize(brokerCount)
          .containsOnly(1.0);
    }
  }

  @Test
  void keepsOnePairPerRotationAndReaches24FollowersIn12() {
    membership.addMembers(120, 3, 12);
    Member leader = membership.getLocalMember();

    assertThat(Stream.generate(() -> selectFollowerIds(_ -> false)).limit(50).distinct())
        .hasSize(1);
    assertThat(
            IntStream.range(0, 12)
                .mapToObj(index -> placement.findFollowerPair(leader, index, _ -> false))
                .flatMap(List::stream)
                .distinct())
        .hasSize(24);
  }

  @Test
  void keepsPairWhileFewBrokersJoin() {
    membership.addMembers(300, 3, 3);
    Function<Placement, List<List<Member>>> listPairs =
        source ->
            IntStream.range(0, 12)
                .mapToObj(index ->
                    source.findFollowerPair(membership.getLocalMember(), index, _ -> false))
                .toList();
    List<List<Member>> pairs = listPairs.apply(placement);

    membership.addMembers(30, 3, 3);
    List<List<Member>> ringPairs =
        listPairs.apply(new RingPlacement(membership, membership::getSize));
    // Only a ring pair with an added broker replaces an earlier pair.
    List<List<Member>> expectedPairs =
        IntStream.range(0, pairs.size())
            .mapToObj(index ->
                (listIds(ringPairs.get(index)).getLast() >= 300 ? ringPairs : pairs).get(index))
            .toList();
    assertThat(ringPairs).isNotEqualTo(expectedPairs);
    assertThat(listPairs.apply(placement)).isEqualTo(expectedPairs);

    membership.addMembers(30, 3, 3);
    assertThat(listPairs.apply(placement))
        .isEqualTo(listPairs.apply(new RingPlacement(membership, membership::getSize)));
  }

  @ParameterizedTest
  @CsvSource({
    "3,1,3,3",
    "6,1,3,3",
    "9,1,3,3",
    "10,1,3,3",
    "10,1,1,3",
    "20,2,1,10",
    "48,1,3,12",
    "114,6,3,12",
    "300,15,3,24"
  })
  void makesEveryAddedBrokerFollowerOfFewEarlierLeaders(
      int brokerCount, int addedCount, int datacenterCount, int rackCount) {
    membership.addMembers(brokerCount, datacenterCount, rackCount);
    List<RingPlacement> placements =
        Stream.generate(() -> new RingPlacement(membership, membership::getSize))
            .limit(brokerCount)
            .toList();
    List<List<List<Integer>>> previousPairs =
        IntStream.range(0, 12).mapToObj(index -> listLocalPairs(placements, index)).toList();

    membership.addMembers(addedCount, datacenterCount, rackCount);

    for (int pairIndex = 0; pairIndex < previousPairs.size(); pairIndex++) {
      List<List<Integer>> previous = previousPairs.get(pairIndex);
      List<List<Integer>> pairs = listLocalPairs(placements, pairIndex);
      assertThat(IntStream.range(brokerCount, brokerCount + addedCount))
          .allSatisfy(addedId ->
              assertThat(pairs).filteredOn(pair -> pair.contains(addedId)).hasSizeBetween(1, 4));
      assertThat(
              IntStream.range(0, brokerCount).filter(id -> !pairs.get(id).equals(previous.get(id))))
          .hasSizeLessThanOrEqualTo(Math.max(9, 4 * addedCount));
    }
  }

  /**
   * Returns the follower ids that each broker selects with its own element of {@code placements}.
   */
  private List<List<Integer>> listLocalPairs(List<RingPlacement> placements, int pairIndex) {
    List<List<Integer>> pairs = new ArrayList<>();
    for (RingPlacement localPlacement : placements) {
      membership.setLocalBrokerId(pairs.size());
      pairs.add(
          listIds(
              localPlacement.findFollowerPair(membership.getLocalMember(), pairIndex, _ -> false)));
    }
    return pairs;
  }

  @Test
  void favorsNewBrokersWithoutOverloadingThem() {
    membership.addMembers(315, 3, 3);
    IntStream.range(300, 315).forEach(id -> membership.setLoad(id, TestBrokers.createLoad(0, 100)));

    Map<Integer, Long> rangeCounts =
        Stream.generate(() -> placement.selectRangeLeaders(10, random))
            .limit(315 * 200)
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(Member::getBrokerId, Collectors.counting()));

    assertThat(
            IntStream.range(300, 315).mapToDouble(id -> rangeCounts.getOrDefault(id, 0L) / 2000.0))
        .allSatisfy(share -> assertThat(share).isBetween(1.2, 2.1));
    assertThat(computeFollowerShares(placeSegments(480)).tailMap(300).values())
        .hasSize(15)
        .allSatisfy(share -> assertThat(share).isBetween(0.95, 2.0));
  }

  @Test
  void replacesOnlyTheFailedFollowerByFourOthers() {
    membership.addMembers(120, 3, 12);
    List<Integer> pairIds = selectFollowerIds(_ -> false);
    int failedId = pairIds.getFirst();

    assertThat(Stream.generate(() -> selectFollowerIds(id -> id == failedId)).limit(200).distinct())
        .hasSize(4)
        .allMatch(ids -> ids.contains(pairIds.getLast()) && !ids.contains(failedId));
  }

  @Test
  void avoidsBusyAndFullBrokersButIgnoresSmallDifferences() {
    membership.addMembers(60, 3, 3);
    membership.setLoad(1, TestBrokers.createLoad(200 << 20, 80));
    membership.setLoad(2, TestBrokers.createLoad(50 << 20, 10));
    membership.setLoad(3, TestBrokers.createLoad(51 << 20, 70));

    Map<Integer, Double> shares = computeFollowerShares(placeSegments(1000));

    assertThat(shares.getOrDefault(1, 0.0)).isLessThan(0.5);
    assertThat(shares.getOrDefault(2, 0.0)).isLessThan(0.5);
    assertThat(shares.get(3)).isGreaterThan(0.8);
  }

  @Test
  void usesRemainingDatacentersAndDistinctRacksWhenOneIsDown() {
    membership.addMembers(120, 3, 12);
    membership.markDead(brokerId -> brokerId % 3 == 2);

    List<List<Member>> replicaSets = placeSegments(300);

    assertDiversity(replicaSets, 2);
    assertThat(computeFollowerShares(replicaSets).values())
        .hasSize(80)
        .allMatch(share -> share < 1.4);
  }

  @Test
  void returnsFewerFollowersOnlyIfTooFewAreUsable() {
    membership.addMembers(300, 3, 3);
    List<Integer> peerIds = listIds(placement.listPeers());
    List<Integer> distantIds =
        IntStream.range(1, 300).filter(id -> !peerIds.contains(id)).limit(2).boxed().toList();
    membership.markDead(brokerId -> brokerId != 0 && !distantIds.contains(brokerId));

    assertThat(selectFollowerIds(_ -> false)).isEqualTo(distantIds);
    assertThat(selectFollowerIds(id -> id == distantIds.getFirst()))
        .containsExactly(distantIds.getLast());
    assertThat(selectFollowerIds(distantIds::contains)).isEmpty();
    assertThat(placement.selectNextLeader(id -> id == distantIds.getFirst(), random))
        .isEqualTo(membership.findMember(distantIds.getLast()));
    assertThat(placement.selectNextLeader(distantIds::contains, random)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void placesSegmentsInClusterOfFewerThanThree(int brokerCount) {
    membership.addMembers(brokerCount, 3, 3);

    assertThat(selectFollowerIds(_ -> false)).hasSize(brokerCount - 1).doesNotContain(0);
  }

  @Test
  void spreadsRangeLeadersEvenlyOverUsableBrokers() {
    membership.addMembers(5, 3, 3);
    membership.markDead(brokerId -> brokerId == 3);

    assertThat(listIds(placement.selectRangeLeaders(8, random)))
        .containsExactly(0, 0, 1, 1, 2, 2, 4, 4);
    assertThat(placement.selectRangeLeaders(3, random)).hasSize(3).doesNotHaveDuplicates();
    membership.markDead(_ -> true);
    assertThat(placement.selectRangeLeaders(3, random)).isEmpty();
  }

  @Test
  void addsReplicaByDatacenterThenRackThenCost() {
    membership.addMembers(18, 3, 6);
    ToLongFunction<Member> cost = Member::getBrokerId;

    assertThat(placement.selectAdditionalReplica(List.of(0, 1), id -> id == 2, cost))
        .isEqualTo(membership.findMember(5));
    assertThat(placement.selectAdditionalReplica(List.of(6, 7, 8), _ -> false, cost))
        .isEqualTo(membership.findMember(3));
    assertThat(placement.selectAdditionalReplica(List.of(0, 99), id -> id != 0, cost)).isNull();
  }

  private List<Integer> selectFollowerIds(IntPredicate isExcluded) {
    return listIds(placement.selectFollowers(membership.getLocalMember(), 0, isExcluded, random));
  }

  /** Returns replica sets, each with its leader first. */
  private List<List<Member>> placeSegments(int segmentsPerLeader) {
    return placeSegments(0, segmentsPerLeader);
  }

  /** Places each leader's segments in consecutive rotations. */
  private List<List<Member>> placeSegments(int firstPairIndex, int segmentsPerLeader) {
    List<List<Member>> replicaSets = new ArrayList<>();
    for (Member leader : membership.listMembers()) {
      for (int i = 0; i < segmentsPerLeader && leader.acceptsSegments(); i++) {
        List<Member> followers =
            placement.selectFollowers(leader, firstPairIndex + i, _ -> false, random);
        replicaSets.add(List.of(leader, followers.get(0), followers.get(1)));
      }
    }
    return replicaSets;
  }

  /** Returns each follower's segment count relative to the mean. */
  private static NavigableMap<Integer, Double> computeFollowerShares(
      List<List<Member>> replicaSets) {
    NavigableMap<Integer, Double> shares = new TreeMap<>();
    replicaSets.forEach(replicas ->
        replicas
            .subList(1, 3)
            .forEach(follower -> shares.merge(follower.getBrokerId(), 1.0, Double::sum)));
    shares.replaceAll((_, count) -> count * shares.size() / (2.0 * replicaSets.size()));
    return shares;
  }

  private static void assertDiversity(List<List<Member>> replicaSets, int expectedDatacenterCount) {
    assertThat(replicaSets)
        .allMatch(replicas ->
            replicas.stream().map(member -> member.info().getRack()).distinct().count() == 3
                && replicas.stream().map(member -> member.info().getDatacenter()).distinct().count()
                    == expectedDatacenterCount);
  }

  private static List<Integer> listIds(List<Member> members) {
    return members.stream().map(Member::getBrokerId).sorted().toList();
  }
}
