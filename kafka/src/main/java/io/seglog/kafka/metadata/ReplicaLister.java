package io.seglog.kafka.metadata;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Builds the replica lists of Kafka partitions. A classic Java group with {@code client.rack}
 * rebalances whenever the data centers in a list change, unless the missing broker is still listed
 * as offline. Each list therefore spans three data centers, or all of them if there are fewer.
 */
final class ReplicaLister {
  private static final int REPLICA_COUNT = 3;
  private static final Comparator<Member> AVAILABILITY_ORDER =
      Comparator.comparing(Member::mayAcceptSegments).thenComparing(member -> !member.isDead());

  private final Membership membership;
  private List<Member> cachedMembers = List.of();
  private Collection<Member> cachedSubstitutes = List.of();

  ReplicaLister(Membership membership) {
    this.membership = membership;
  }

  /** Returns the replicas of the active segment, followed by brokers that substitute for others. */
  List<Integer> listReplicaIds(Route route) {
    var replicaIds = new ArrayList<Integer>(REPLICA_COUNT);
    replicaIds.add(route.getLeaderId());
    replicaIds.addAll(route.getFollowerIdsList());
    addMissingDatacenters(replicaIds);
    if (route.getFollowerIdsCount() == 0) {
      addEligibleFollowers(route.getLeaderId(), replicaIds);
    }
    return replicaIds;
  }

  /**
   * A range without an active segment has no followers, which Kafka's tools would report as below
   * {@code min.insync.replicas}. Its substitutes count as in sync if they could follow its leader.
   */
  boolean isInSync(Route route, int brokerId) {
    if (brokerId == route.getLeaderId() || route.getFollowerIdsList().contains(brokerId)) {
      return true;
    }
    Member member = membership.findMember(brokerId);
    return route.getFollowerIdsCount() == 0 && member != null && member.mayAcceptSegments();
  }

  private void addMissingDatacenters(List<Integer> replicaIds) {
    var datacenters = new HashSet<String>();
    for (int brokerId : replicaIds) {
      Member member = membership.findMember(brokerId);
      if (member != null && !member.isDead()) {
        datacenters.add(member.info().getDatacenter());
      }
    }
    for (Member substitute : listSubstitutes()) {
      if (datacenters.size() < REPLICA_COUNT
          && datacenters.add(substitute.info().getDatacenter())
          && !replicaIds.contains(substitute.getBrokerId())) {
        replicaIds.add(substitute.getBrokerId());
      }
    }
  }

  private void addEligibleFollowers(int leaderId, List<Integer> replicaIds) {
    List<Member> members = membership.listMembers();
    int firstIndex =
        Searches.findFirstIndex(
            members.size(), index -> members.get(index).getBrokerId() > leaderId);
    for (int step = 0; step < members.size() && replicaIds.size() < REPLICA_COUNT; step++) {
      Member member = members.get((firstIndex + step) % members.size());
      if (member.mayAcceptSegments() && !replicaIds.contains(member.getBrokerId())) {
        replicaIds.add(member.getBrokerId());
      }
    }
  }

  /** Returns the most available broker of each data center. */
  @SuppressWarnings("ReferenceEquality") // The member table replaces its list at each change.
  private Collection<Member> listSubstitutes() {
    List<Member> members = membership.listMembers();
    if (members != cachedMembers) {
      var substitutesByDatacenter = new TreeMap<String, Member>();
      for (Member member : members) {
        if (!isRemoved(member)) {
          substitutesByDatacenter.merge(
              member.info().getDatacenter(), member, BinaryOperator.maxBy(AVAILABILITY_ORDER));
        }
      }
      cachedMembers = members;
      cachedSubstitutes = substitutesByDatacenter.values();
    }
    return cachedSubstitutes;
  }

  private boolean isRemoved(Member member) {
    return member.isDead()
        && (member.state() == BrokerState.DECOMMISSIONING || membership.isLost(member.identity()));
  }
}
