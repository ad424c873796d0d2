package io.seglog.metadata.hosting.placement;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.MemberId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the voters and leaders on each broker, and ranks brokers as voters of a shard. */
public final class ShardPlacement {
  /** The voters of each shard in a small cluster, and thus the smallest cluster. */
  public static final int MIN_VOTER_COUNT = 3;

  static final int MAX_VOTER_COUNT = 5;
  static final int BROKER_COUNT_FOR_MAX_VOTERS = 6;

  /** The cost of one voter: its peers in the same failure domains first, then its other shards. */
  record Cost(int datacenterPeerCount, int rackPeerCount, int voterCount)
      implements Comparable<Cost> {
    private static final Comparator<Cost> ORDER =
        Comparator.comparingInt(Cost::datacenterPeerCount)
            .thenComparingInt(Cost::rackPeerCount)
            .thenComparingInt(Cost::voterCount);

    @Override
    public int compareTo(Cost other) {
      return ORDER.compare(this, other);
    }
  }

  private final Map<Integer, Integer> voterCountsByBroker = new HashMap<>();
  private final Map<Integer, Integer> leaderCountsByBroker = new HashMap<>();

  /** By the leader's data center, the new shards in which each broker campaigns first. */
  private final Map<String, Map<Integer, Integer>> successorCountsByDatacenter = new HashMap<>();

  private int totalVoterCount;

  ShardPlacement(List<ShardInfo> shards) {
    for (ShardInfo shard : shards) {
      shard.getVoterIdsList().forEach(this::countVoter);
      if (shard.hasLeaderId()) {
        countLeader(shard.getLeaderId());
      }
    }
  }

  /** Returns the voters of each shard of a new cluster, with the intended leader first. */
  public static List<List<MemberId>> assignInitialVoters(List<Member> brokers, int shardCount) {
    var placement = new ShardPlacement(List.of());
    int voterCount = computeVoterCount(brokers.size());
    List<List<MemberId>> votersByShard = new ArrayList<>();
    while (votersByShard.size() < shardCount) {
      votersByShard.add(placement.assignVoters(brokers, voterCount));
    }
    return votersByShard;
  }

  /** Returns well-spread voters among {@code brokers}, the first of which is the first voter. */
  public static List<MemberId> selectVoters(List<Member> brokers) {
    return new ShardPlacement(List.of())
        .assignVoters(brokers, Math.min(brokers.size(), computeVoterCount(brokers.size())));
  }

  /** Returns the number of voters that each shard reaches with {@code brokerCount} brokers. */
  public static int computeVoterCount(int brokerCount) {
    return brokerCount < BROKER_COUNT_FOR_MAX_VOTERS ? MIN_VOTER_COUNT : MAX_VOTER_COUNT;
  }

  public static MemberId toMemberId(BrokerIdentity broker) {
    return MemberId.newBuilder()
        .setBrokerId(broker.getBrokerId())
        .setStorageId(broker.getStorageId())
        .build();
  }

  public static BrokerIdentity toBrokerIdentity(MemberId member) {
    return BrokerIdentity.newBuilder()
        .setBrokerId(member.getBrokerId())
        .setStorageId(member.getStorageId())
        .build();
  }

  int getVoterCount(int brokerId) {
    return voterCountsByBroker.getOrDefault(brokerId, 0);
  }

  int getTotalVoterCount() {
    return totalVoterCount;
  }

  int getLeaderCount(int brokerId) {
    return leaderCountsByBroker.getOrDefault(brokerId, 0);
  }

  void countLeader(int brokerId) {
    leaderCountsByBroker.merge(brokerId, 1, Integer::sum);
  }

  /** Returns the cost of {@code broker} beside {@code voters}, which may include it. */
  Cost computeCost(Member broker, List<Member> voters) {
    int datacenterPeerCount = 0;
    int rackPeerCount = 0;
    for (Member voter : voters) {
      if (voter.getBrokerId() != broker.getBrokerId()
          && voter.info().getDatacenter().equals(broker.info().getDatacenter())) {
        datacenterPeerCount++;
        rackPeerCount += voter.info().getRack().equals(broker.info().getRack()) ? 1 : 0;
      }
    }
    return new Cost(datacenterPeerCount, rackPeerCount, getVoterCount(broker.getBrokerId()));
  }

  /** Orders brokers by their cost beside {@code voters}. */
  Comparator<Member> createCostOrder(List<Member> voters) {
    return Comparator.comparing(broker -> computeCost(broker, voters));
  }

  private List<MemberId> assignVoters(List<Member> brokers, int voterCount) {
    Comparator<Member> leaderOrder =
        Comparator.<Member>comparingInt(broker -> getLeaderCount(broker.getBrokerId()))
            .thenComparingInt(broker -> getVoterCount(broker.getBrokerId()));
    List<Member> candidates = new ArrayList<>(brokers);
    List<Member> voters = new ArrayList<>();
    while (voters.size() < voterCount) {
      Member voter =
          Collections.min(candidates, voters.isEmpty() ? leaderOrder : createCostOrder(voters));
      candidates.removeIf(candidate -> candidate.getBrokerId() == voter.getBrokerId());
      voters.add(voter);
      countVoter(voter.getBrokerId());
    }
    countLeader(voters.getFirst().getBrokerId());
    orderSuccessors(voters);
    return voters.stream().map(voter -> toMemberId(voter.identity())).toList();
  }

  /**
   * Voters campaign in their order. Those that fail together with the leader come last, and the
   * shards that lose their leaders in one outage get different new ones.
   */
  private void orderSuccessors(List<Member> voters) {
    String datacenter = voters.getFirst().info().getDatacenter();
    Map<Integer, Integer> countsByBroker =
        successorCountsByDatacenter.computeIfAbsent(datacenter, _ -> new HashMap<>());
    List<Member> successors = voters.subList(1, voters.size());
    successors.sort(
        Comparator.<Member, Boolean>comparing(
                voter -> voter.info().getDatacenter().equals(datacenter))
            .thenComparingInt(voter -> countsByBroker.getOrDefault(voter.getBrokerId(), 0)));
    successors.stream()
        .findFirst()
        .ifPresent(voter -> countsByBroker.merge(voter.getBrokerId(), 1, Integer::sum));
  }

  private void countVoter(int brokerId) {
    voterCountsByBroker.merge(brokerId, 1, Integer::sum);
    totalVoterCount++;
  }
}
