package io.seglog.kafka.metadata;

import io.seglog.membership.Member;
import io.seglog.membership.MemberView;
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

  private static final MemberView<Collection<Member>> SUBSTITUTES =
      new MemberView<>(MemberView.Scope.CONFIRMED_STATUS, ReplicaLister::listSubstitutes);
  private static final MemberView<List<Member>> ELIGIBLE_FOLLOWERS =
      new MemberView<>(
          MemberView.Scope.CONFIRMED_STATUS,
          table -> table.listMembers().stream().filter(Member::mayAcceptSegments).toList());

  private final Membership membership;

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
    for (Member substitute : membership.getView(SUBSTITUTES)) {
      if (datacenters.size() < REPLICA_COUNT
          && datacenters.add(substitute.info().getDatacenter())
          && !replicaIds.contains(substitute.getBrokerId())) {
        replicaIds.add(substitute.getBrokerId());
      }
    }
  }

  private void addEligibleFollowers(int leaderId, List<Integer> replicaIds) {
    List<Member> members = membership.getView(ELIGIBLE_FOLLOWERS);
    int firstIndex =
        Searches.findFirstIndex(
            members.size(), index -> members.get(index).getBrokerId() > leaderId);
    for (int step = 0; step < members.size() && replicaIds.size() < REPLICA_COUNT; step++) {
      Member member = members.get((firstIndex + step) % members.size());
      if (!replicaIds.contains(member.getBrokerId())) {
        replicaIds.add(member.getBrokerId());
      }
    }
  }

  /** Returns the most available broker of each data center. */
  private static Collection<Member> listSubstitutes(Membership membership) {
    var substitutesByDatacenter = new TreeMap<String, Member>();
    for (Member member : membership.listMembers()) {
      if (!isRemoved(membership, member)) {
        substitutesByDatacenter.merge(
            member.info().getDatacenter(), member, BinaryOperator.maxBy(AVAILABILITY_ORDER));
      }
    }
    return substitutesByDatacenter.values();
  }

  private static boolean isRemoved(Membership membership, Member member) {
    return member.isDead()
        && (member.state() == BrokerState.DECOMMISSIONING || membership.isLost(member.identity()));
  }
}
