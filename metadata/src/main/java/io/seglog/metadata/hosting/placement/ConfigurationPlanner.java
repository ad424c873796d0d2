package io.seglog.metadata.hosting.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.placement.FailureDomains;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.raft.Configurations;
import io.seglog.raft.Leader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes the next single-member change of one shard. A move takes three changes: add a learner,
 * promote it, and remove a voter. Each follows from the configuration and the cluster alone, so a
 * new leader resumes a move.
 */
final class ConfigurationPlanner {
  /** Rebalancing adds no voter to a broker that has this multiple of the mean voter count. */
  private static final int MAX_LOAD_FACTOR = 2;

  private final Membership membership;
  private final Configuration configuration;
  private final Leader leader;
  private final List<MemberId> leavingMembers;
  private final ShardPlacement placement;
  private final List<Member> candidates;
  private final List<Member> stayingVoters;
  private final int stayingVoterCount;

  /**
   * Prepares one decision.
   *
   * @param placement the counts of all other shards
   * @param eligibleBrokers the brokers that may become members; the first one wins a tie
   */
  ConfigurationPlanner(
      Membership membership,
      LedShard shard,
      List<MemberId> leavingMembers,
      ShardPlacement placement,
      List<Member> eligibleBrokers) {
    this.membership = membership;
    this.leavingMembers = leavingMembers;
    this.placement = placement;
    configuration = shard.configuration();
    leader = shard.leader();
    // A broker that returned with an empty disk may replace its own former identity.
    Set<Integer> memberBrokerIds =
        Configurations.listMembers(configuration).stream()
            .filter(member -> !isLost(member))
            .map(MemberId::getBrokerId)
            .collect(Collectors.toSet());
    candidates =
        eligibleBrokers.stream()
            .filter(broker -> !memberBrokerIds.contains(broker.getBrokerId()))
            .toList();
    List<MemberId> stayingIds = new ArrayList<>(configuration.getVotersList());
    stayingIds.removeAll(leavingMembers);
    stayingVoterCount = stayingIds.size();
    stayingVoters =
        stayingIds.stream()
            .flatMap(id -> Stream.ofNullable(membership.findMember(id.getBrokerId())))
            .toList();
  }

  /** Returns the change that replaces a leaving member, corrects the voter count or ends a move. */
  Optional<Configuration> planRequiredChange() {
    if (configuration.getLearnersCount() > 0) {
      return planLearnerChange(configuration.getLearners(0)).filter(this::keepsQuorum);
    }
    int targetVoterCount = computeTargetVoterCount();
    if (stayingVoterCount < targetVoterCount && !candidates.isEmpty()) {
      Comparator<Member> costOrder = placement.createCostOrder(stayingVoters);
      return listSafeCandidates().stream()
          .min(costOrder)
          .or(() -> candidates.stream().min(costOrder))
          .map(this::addLearner);
    }
    if (configuration.getVotersCount() > targetVoterCount) {
      return selectExcessVoter().map(this::removeMember).filter(this::keepsQuorum);
    }
    return Optional.empty();
  }

  /** Returns the first change of a move that lowers the cost of a voter. */
  Optional<Configuration> planRebalancingMove() {
    int brokerCount = candidates.size() + stayingVoterCount;
    int maxVoterCount = MAX_LOAD_FACTOR * placement.getTotalVoterCount() / brokerCount;
    return planMove(
        listSafeCandidates().stream()
            .filter(candidate -> placement.getVoterCount(candidate.getBrokerId()) <= maxVoterCount)
            .toList());
  }

  /** Like {@link #planRebalancingMove}, but accepts any destination. */
  Optional<Configuration> planSpreadingMove() {
    return planMove(candidates);
  }

  /**
   * A move has one voter more between its promotion and its removal. 2+2+2 voters survive any
   * outage meanwhile, unlike 3+2+1.
   */
  private List<Member> listSafeCandidates() {
    FailureDomains domains = FailureDomains.of(membership);
    Map<String, Boolean> safetyByDomain = new HashMap<>();
    return candidates.stream()
        .filter(candidate ->
            safetyByDomain.computeIfAbsent(
                domains.getDomain(candidate.getBrokerId()), _ -> keepsSpread(domains, candidate)))
        .toList();
  }

  private boolean keepsSpread(FailureDomains domains, Member candidate) {
    return domains
        .findDominantDomain(
            Stream.concat(
                    configuration.getVotersList().stream()
                        .filter(voter -> !isLost(voter))
                        .map(MemberId::getBrokerId),
                    Stream.of(candidate.getBrokerId()))
                .toList())
        .isEmpty();
  }

  private Optional<Configuration> planMove(List<Member> destinations) {
    List<Member> voters = new ArrayList<>(stayingVoters);
    voters.sort(placement.createCostOrder(stayingVoters).reversed());
    for (Member voter : voters) {
      List<Member> otherVoters = new ArrayList<>(voters);
      otherVoters.remove(voter);
      Comparator<Member> costOrder = placement.createCostOrder(otherVoters);
      Optional<Member> replacement =
          destinations.stream()
              .min(costOrder)
              .filter(candidate -> costOrder.compare(candidate, voter) < 0);
      if (replacement.isPresent()) {
        return replacement.map(this::addLearner);
      }
    }
    return Optional.empty();
  }

  private Optional<Configuration> planLearnerChange(MemberId learner) {
    if (leavingMembers.contains(learner)) {
      return Optional.of(removeMember(learner));
    }
    if (!leader.isInSync(learner)) {
      return Optional.empty();
    }
    // A lost voter cannot return, so keeping it during the promotion would only enlarge the quorum.
    boolean hasOddVoterCount = configuration.getVotersCount() % 2 == 1;
    return configuration.getVotersList().stream()
        .filter(voter -> hasOddVoterCount && isLost(voter))
        .findFirst()
        .map(this::removeMember)
        .or(() -> Optional.of(Configurations.promoteLearner(configuration, learner)));
  }

  /** A shard grows with six brokers and shrinks only below five, so one restart changes nothing. */
  private int computeTargetVoterCount() {
    int brokerCount = stayingVoterCount + candidates.size();
    int requiredBrokerCount =
        configuration.getVotersCount() >= ShardPlacement.MAX_VOTER_COUNT
            ? ShardPlacement.MAX_VOTER_COUNT
            : ShardPlacement.BROKER_COUNT_FOR_MAX_VOTERS;
    return brokerCount >= requiredBrokerCount
        ? ShardPlacement.MAX_VOTER_COUNT
        : ShardPlacement.MIN_VOTER_COUNT;
  }

  /**
   * Prefers a lost voter, then an unavailable leaving one, any leaving one, and the costliest one.
   */
  private Optional<MemberId> selectExcessVoter() {
    int localBrokerId = membership.getLocalMember().getBrokerId();
    Comparator<Member> removalOrder =
        placement
            .createCostOrder(stayingVoters)
            .thenComparing(voter -> voter.getBrokerId() != localBrokerId);
    return leavingMembers.stream()
        .min(Comparator.comparing(this::isLost).reversed().thenComparing(leader::isCaughtUp))
        .or(() ->
            stayingVoters.stream()
                .max(removalOrder)
                .map(voter -> ShardPlacement.toMemberId(voter.identity())))
        .filter(voter -> Configurations.isVoter(configuration, voter));
  }

  private boolean keepsQuorum(Configuration next) {
    return next.getVotersList().stream().filter(leader::isCaughtUp).count()
        > next.getVotersCount() / 2;
  }

  private boolean isLost(MemberId member) {
    return membership.isLost(ShardPlacement.toBrokerIdentity(member));
  }

  private Configuration addLearner(Member broker) {
    return Configurations.addLearner(configuration, ShardPlacement.toMemberId(broker.identity()));
  }

  private Configuration removeMember(MemberId member) {
    return Configurations.removeMember(configuration, member);
  }
}
