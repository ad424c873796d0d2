package io.seglog.metadata.hosting.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.membership.placement.FailureDomains;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.raft.Configurations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Manages the members and the leadership of the shards that the local broker leads. Repairs start
 * at once. Moves that only improve the balance are limited to one per interval and broker.
 */
public final class ShardSupervisor {
  /** Shortens the replacement delay while one more failure would end the quorum. */
  private static final int URGENT_DELAY_DIVISOR = 15;

  /** The number of times, up to twice that delay, at which the shards start such replacements. */
  private static final int STAGGER_COUNT = 16;

  /** Shortens the replacement delay to the time that a returning voter may need to reconnect. */
  private static final int RETENTION_DELAY_DIVISOR = 6;

  /**
   * A silent voter that was needed for the spread. Gossip reports the return of its neighbors
   * before it answers, and every shard would then replace its voter there at once.
   */
  private record Retention(MemberId voter, long endTick) {}

  private final Membership membership;
  private final ShardMap shardMap;

  private final RandomGenerator random;
  private final long replacementDelayTicks;
  private final long rebalanceIntervalTicks;

  /** Processes that were unhealthy as members, which gossip may still report as eligible. */
  private final Map<BrokerIdentity, Long> exclusionEndTicks = new LinkedHashMap<>();

  /** The process of each broker that is suspected, and has been silent as a voter. */
  private final Map<Integer, BrokerIdentity> silentProcessesByBroker = new LinkedHashMap<>();

  private final Map<Integer, Retention> retentionsByShard = new LinkedHashMap<>();

  private long nextRebalanceTick;
  private long rebalancePauseEndTick;

  public ShardSupervisor(
      Membership membership,
      ShardMap shardMap,
      RandomGenerator random,
      long replacementDelayTicks,
      long rebalanceIntervalTicks) {
    this.membership = membership;
    this.shardMap = shardMap;
    this.random = random;
    this.replacementDelayTicks = replacementDelayTicks;
    this.rebalanceIntervalTicks = rebalanceIntervalTicks;
    nextRebalanceTick = rebalanceIntervalTicks;
  }

  /** Proposes at most one change for each of {@code shards}. */
  public void superviseShards(List<LedShard> shards, long tick) {
    exclusionEndTicks.values().removeIf(endTick -> endTick <= tick);
    retentionsByShard.values().removeIf(retention -> retention.endTick() <= tick);
    detectReturns(shards, tick);
    List<LedShard> stableShards = new ArrayList<>();
    for (LedShard shard : shards) {
      if (!shard.leader().canChangeConfiguration()) {
        continue;
      }
      List<MemberId> leavingMembers = findLeavingMembers(shard, tick);
      Configuration configuration = shard.configuration();
      boolean isMoving =
          configuration.getLearnersCount() > 0 || configuration.getVotersCount() % 2 == 0;
      if (isMoving || !leavingMembers.isEmpty() || lacksVoters(configuration)) {
        createPlanner(shard, leavingMembers)
            .planRequiredChange()
            .ifPresent(shard.leader()::proposeConfiguration);
      } else if (configuration.getVotersList().stream().allMatch(shard.leader()::isInSync)) {
        stableShards.add(shard);
      }
    }
    if (tick >= nextRebalanceTick && !stableShards.isEmpty() && !shardMap.listShards().isEmpty()) {
      // Jitter lets each broker see the moves of the others before it makes its own.
      nextRebalanceTick = tick + rebalanceIntervalTicks + random.nextLong(rebalanceIntervalTicks);
      Collections.shuffle(stableShards, random);
      if (!spreadVoters(stableShards) && tick >= rebalancePauseEndTick) {
        rebalanceOneShard(stableShards);
      }
    }
  }

  /**
   * Starts to transfer each of {@code shards} to its in-sync voter that leads the fewest shards.
   */
  public void transferAllLeadership(List<LedShard> shards) {
    var placement = new ShardPlacement(shardMap.listShards());
    for (LedShard shard : shards) {
      findSuccessor(shard, placement)
          .ifPresent(successor -> {
            shard.leader().transferLeadership(successor);
            placement.countLeader(successor.getBrokerId());
          });
    }
  }

  private boolean lacksVoters(Configuration configuration) {
    int voterCount = configuration.getVotersCount();
    return voterCount < ShardPlacement.MAX_VOTER_COUNT
        && voterCount < ShardPlacement.computeVoterCount(listEligibleBrokers().size());
  }

  /** Starts a move in every shard that depends on one failure domain. Returns whether any did. */
  private boolean spreadVoters(List<LedShard> shards) {
    FailureDomains domains = FailureDomains.of(membership);
    boolean started = false;
    for (LedShard shard : shards) {
      if (domains.findDominantDomain(listVoterIds(shard, List.of())).isPresent()) {
        Optional<Configuration> change = createPlanner(shard, List.of()).planSpreadingMove();
        change.ifPresent(shard.leader()::proposeConfiguration);
        started |= change.isPresent();
      }
    }
    return started;
  }

  /**
   * A return from an outage starts rolls and catch-up in every shard. A transfer would stall the
   * appends of the ranges that are rolling, and all leaders would copy a log to a new voter at
   * once.
   */
  private void detectReturns(List<LedShard> shards, long tick) {
    for (BrokerIdentity process : List.copyOf(silentProcessesByBroker.values())) {
      Member broker = membership.findMember(process.getBrokerId());
      if (broker == null || broker.liveness() == Liveness.ALIVE) {
        silentProcessesByBroker.remove(process.getBrokerId());
        if (broker != null && broker.identity().equals(process)) {
          rebalancePauseEndTick = tick + replacementDelayTicks;
        }
      }
    }
    for (LedShard shard : shards) {
      for (MemberId voter : shard.configuration().getVotersList()) {
        Member broker = membership.findMember(voter.getBrokerId());
        if (broker != null
            && broker.liveness() != Liveness.ALIVE
            && shard.leader().getUnhealthyTicks(voter)
                >= replacementDelayTicks / URGENT_DELAY_DIVISOR) {
          silentProcessesByBroker.put(broker.getBrokerId(), broker.identity());
        }
      }
    }
  }

  private void rebalanceOneShard(List<LedShard> shards) {
    var placement = new ShardPlacement(shardMap.listShards());
    int localLeaderCount = placement.getLeaderCount(getLocalBrokerId());
    for (LedShard shard : shards) {
      Optional<MemberId> successor =
          findSuccessor(shard, placement)
              .filter(
                  voter -> placement.getLeaderCount(voter.getBrokerId()) + 1 < localLeaderCount);
      if (successor.isPresent()) {
        shard.leader().transferLeadership(successor.get());
        return;
      }
    }
    for (LedShard shard : shards) {
      ConfigurationPlanner planner = createPlanner(shard, List.of());
      Optional<Configuration> change =
          planner.planRequiredChange().or(planner::planRebalancingMove);
      if (change.isPresent()) {
        shard.leader().proposeConfiguration(change.get());
        return;
      }
    }
  }

  private Optional<MemberId> findSuccessor(LedShard shard, ShardPlacement placement) {
    return shard.configuration().getVotersList().stream()
        .filter(
            voter -> voter.getBrokerId() != getLocalBrokerId() && shard.leader().isInSync(voter))
        .min(Comparator.comparingInt(voter -> placement.getLeaderCount(voter.getBrokerId())));
  }

  /** Returns the members to replace, and excludes the unhealthy ones from being added again. */
  private List<MemberId> findLeavingMembers(LedShard shard, long tick) {
    List<MemberId> leavingMembers = new ArrayList<>();
    List<MemberId> silentVoters = new ArrayList<>();
    List<MemberId> urgentVoters = listUrgentVoters(shard);
    for (MemberId member : Configurations.listMembers(shard.configuration())) {
      Member broker = membership.findMember(member.getBrokerId());
      boolean isUnhealthy =
          shard.leader().getUnhealthyTicks(member) >= replacementDelayTicks
              || urgentVoters.contains(member);
      boolean isLost = membership.isLost(ShardPlacement.toBrokerIdentity(member));
      if (isUnhealthy && !isLost && broker != null && broker.acceptsSegments()) {
        exclusionEndTicks.put(broker.identity(), tick + replacementDelayTicks);
      }
      if (isLost || (broker != null && mustLeave(broker, shard, member))) {
        leavingMembers.add(member);
      } else if (isUnhealthy) {
        leavingMembers.add(member);
        if (broker != null && Configurations.isVoter(shard.configuration(), member)) {
          silentVoters.add(member);
        }
      }
    }
    if (!silentVoters.isEmpty()
        && shard.configuration().getVotersCount() >= ShardPlacement.MAX_VOTER_COUNT) {
      long endTick = tick + replacementDelayTicks / RETENTION_DELAY_DIVISOR;
      findRetainedVoter(shard, leavingMembers, silentVoters)
          .ifPresent(
              voter -> retentionsByShard.put(shard.shardId(), new Retention(voter, endTick)));
      Retention retention = retentionsByShard.get(shard.shardId());
      if (retention != null && silentVoters.contains(retention.voter())) {
        leavingMembers.remove(retention.voter());
      }
    }
    return leavingMembers;
  }

  /**
   * Returns the silent voters if there are several, as in a data center outage. Gossip must agree,
   * so that a leader's own overload or cut link moves nothing.
   */
  private List<MemberId> listUrgentVoters(LedShard shard) {
    long minDelayTicks = replacementDelayTicks / URGENT_DELAY_DIVISOR;
    // A broker that received the logs of all its new shards at once would stall its appends.
    long delayTicks =
        minDelayTicks + minDelayTicks * (shard.shardId() % STAGGER_COUNT) / STAGGER_COUNT;
    List<MemberId> silentVoters =
        shard.configuration().getVotersList().stream()
            .filter(voter -> shard.leader().getUnhealthyTicks(voter) >= delayTicks)
            .filter(voter -> !shard.leader().isCaughtUp(voter) && isSuspected(voter))
            .toList();
    return silentVoters.size() > 1 ? silentVoters : List.of();
  }

  private boolean isSuspected(MemberId member) {
    Member broker = membership.findMember(member.getBrokerId());
    return broker != null && broker.liveness() != Liveness.ALIVE;
  }

  /**
   * Returns the silent voter to keep, because its replacement would give one failure domain a
   * majority, as during a data center outage. Four live voters of five still tolerate a failure.
   */
  private Optional<MemberId> findRetainedVoter(
      LedShard shard, List<MemberId> leavingMembers, List<MemberId> silentVoters) {
    Set<Integer> usableIds = new TreeSet<>(listVoterIds(shard, leavingMembers));
    listEligibleBrokers().forEach(broker -> usableIds.add(broker.getBrokerId()));
    FailureDomains domains = FailureDomains.of(membership);
    return silentVoters.stream()
        .filter(voter ->
            domains.isNeededForSpread(
                voter.getBrokerId(), usableIds, ShardPlacement.MAX_VOTER_COUNT))
        .findFirst();
  }

  private static List<Integer> listVoterIds(LedShard shard, List<MemberId> excludedMembers) {
    return shard.configuration().getVotersList().stream()
        .filter(voter -> !excludedMembers.contains(voter))
        .map(MemberId::getBrokerId)
        .toList();
  }

  private static boolean mustLeave(Member broker, LedShard shard, MemberId member) {
    // A dead learner gets no grace period, because it blocks all other changes.
    return broker.state() == BrokerState.DRAINING
        || broker.state() == BrokerState.DECOMMISSIONING
        || (broker.isDead() && !Configurations.isVoter(shard.configuration(), member));
  }

  private List<Member> listEligibleBrokers() {
    return membership.listMembers().stream()
        .filter(broker ->
            broker.acceptsSegments()
                && !membership.isLost(broker.identity())
                && !exclusionEndTicks.containsKey(broker.identity()))
        .toList();
  }

  private ConfigurationPlanner createPlanner(LedShard shard, List<MemberId> leavingMembers) {
    List<Member> eligibleBrokers = new ArrayList<>(listEligibleBrokers());
    Collections.shuffle(eligibleBrokers, random);
    List<ShardInfo> otherShards =
        shardMap.listShards().stream()
            .filter(info -> info.getShardId() != shard.shardId())
            .toList();
    return new ConfigurationPlanner(
        membership, shard, leavingMembers, new ShardPlacement(otherShards), eligibleBrokers);
  }

  private int getLocalBrokerId() {
    return membership.getLocalMember().getBrokerId();
  }
}
