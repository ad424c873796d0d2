package io.seglog.membership.placement;

import io.seglog.membership.MemberView;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The groups of brokers whose outage placement must survive: data centers if the cluster has three,
 * else racks if it has three, else single brokers. Immutable.
 */
public final class FailureDomains {
  /** With fewer domains, one of them holds a majority of any replica set. */
  private static final int MIN_DOMAIN_COUNT = 3;

  private static final MemberView<FailureDomains> VIEW =
      new MemberView<>(
          MemberView.Scope.TOPOLOGY,
          membership -> new FailureDomains(Topology.listBrokers(membership)));

  /** Which replicas of an active segment share a domain, in order of increasing risk. */
  public enum Colocation {
    NONE,
    /** Survives any one outage: the followers recover the segment, or the leader seals it. */
    BOTH_FOLLOWERS,
    /** An outage of the leader's domain leaves too few replicas for a recovery. */
    LEADER_AND_FOLLOWER
  }

  private record Level(String prefix, Function<BrokerInfo, String> label) {}

  private final Map<Integer, String> domainsByBrokerId = new HashMap<>();
  private final Map<String, Long> brokerCountsByDomain = new TreeMap<>();

  FailureDomains(List<BrokerInfo> brokers) {
    Level level =
        Stream.of(
                new Level("data center ", BrokerInfo::getDatacenter),
                new Level("rack ", broker -> broker.getDatacenter() + "/" + broker.getRack()))
            .filter(candidate ->
                brokers.stream().map(candidate.label()).distinct().limit(MIN_DOMAIN_COUNT).count()
                    == MIN_DOMAIN_COUNT)
            .findFirst()
            .orElse(new Level("broker ", broker -> String.valueOf(broker.getBrokerId())));
    brokers.stream()
        .collect(Collectors.groupingBy(level.label()))
        .forEach((label, members) -> {
          String domain = level.prefix() + label;
          brokerCountsByDomain.put(domain, (long) members.size());
          members.forEach(broker -> domainsByBrokerId.put(broker.getBrokerId(), domain));
        });
  }

  /** Returns the domains of the members that are not lost. */
  public static FailureDomains of(Membership membership) {
    return membership.getView(VIEW);
  }

  /** Returns a name such as {@code data center dc0}. An unknown broker is its own domain. */
  public String getDomain(int brokerId) {
    String domain = domainsByBrokerId.get(brokerId);
    return domain == null ? "broker " + brokerId : domain;
  }

  public Colocation classifyReplicas(int leaderId, List<Integer> followerIds) {
    for (int followerId : followerIds) {
      if (sharesDomain(leaderId, followerId)) {
        return Colocation.LEADER_AND_FOLLOWER;
      }
    }
    return followerIds.size() > 1 && sharesDomain(followerIds.getFirst(), followerIds.getLast())
        ? Colocation.BOTH_FOLLOWERS
        : Colocation.NONE;
  }

  /**
   * Returns a domain whose outage would leave no majority of {@code voterIds}, if another domain
   * has a spare broker to which moving a voter would improve the spread.
   */
  public Optional<String> findDominantDomain(List<Integer> voterIds) {
    Map<String, Long> voterCounts = countByDomain(voterIds);
    return voterCounts.entrySet().stream()
        .filter(entry -> 2 * entry.getValue() >= voterIds.size())
        .filter(entry -> hasSpareBroker(voterCounts, entry.getValue() - 2))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /**
   * Returns whether {@code voterCount} voters with a minority in each domain can be chosen from
   * {@code usableIds} and {@code brokerId}, but not from {@code usableIds} alone.
   */
  public boolean isNeededForSpread(int brokerId, Set<Integer> usableIds, int voterCount) {
    int maxPerDomain = voterCount / 2;
    Map<String, Long> usableCounts = countByDomain(usableIds);
    long selectableCount =
        usableCounts.values().stream().mapToLong(count -> Math.min(count, maxPerDomain)).sum();
    return selectableCount == voterCount - 1
        && usableCounts.getOrDefault(getDomain(brokerId), 0L) < maxPerDomain;
  }

  public boolean sharesDomain(int firstId, int secondId) {
    return getDomain(firstId).equals(getDomain(secondId));
  }

  private boolean hasSpareBroker(Map<String, Long> voterCounts, long maxVoterCount) {
    return brokerCountsByDomain.entrySet().stream()
        .anyMatch(entry -> {
          long voterCount = voterCounts.getOrDefault(entry.getKey(), 0L);
          return voterCount <= maxVoterCount && voterCount < entry.getValue();
        });
  }

  private Map<String, Long> countByDomain(Collection<Integer> brokerIds) {
    return brokerIds.stream()
        .collect(Collectors.groupingBy(this::getDomain, TreeMap::new, Collectors.counting()));
  }
}
