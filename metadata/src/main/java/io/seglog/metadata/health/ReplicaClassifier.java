package io.seglog.metadata.health;

import io.seglog.membership.Member;
import io.seglog.membership.MemberView;
import io.seglog.membership.Membership;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.Clock;
import io.seglog.runtime.config.Settings;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Classifies a replica by what gossip says about its broker. Thread-safe.
 *
 * @param absentStorageIds data directories that count as down before gossip says so
 */
public record ReplicaClassifier(
    Membership membership, Clock clock, long gracePeriodNanos, Set<Long> absentStorageIds) {
  private static final MemberView<Set<String>> FAILED_DATACENTERS =
      new MemberView<>(MemberView.Scope.CONFIRMED_STATUS, ReplicaClassifier::findFailedDatacenters);

  public ReplicaClassifier(Membership membership, Clock clock, Settings settings) {
    this(membership, clock, settings.getValue(MetadataSettings.REPAIR_GRACE_PERIOD));
  }

  public ReplicaClassifier(Membership membership, Clock clock, long gracePeriodNanos) {
    this(membership, clock, gracePeriodNanos, Set.of());
  }

  ReplicaClassifier withAbsentStorages(List<Long> storageIds) {
    return new ReplicaClassifier(membership, clock, gracePeriodNanos, Set.copyOf(storageIds));
  }

  /** Returns whether any incarnation runs on the replica's data directory. */
  public boolean isLive(BrokerIdentity replica) {
    return matchesMember(replica, member -> !member.isDead());
  }

  /** Returns whether the incarnation that an active segment names still runs. */
  public boolean isRunning(BrokerIdentity replica) {
    return matchesMember(
        replica,
        member ->
            !member.isDead() && member.identity().getIncarnation() == replica.getIncarnation());
  }

  boolean isRunningUnsuspected(BrokerIdentity replica) {
    return isRunning(replica)
        && matchesMember(replica, member -> member.liveness() == Liveness.ALIVE);
  }

  public boolean isReadable(BrokerIdentity replica) {
    return matchesMember(
        replica,
        member ->
            !member.isDead()
                && !member.load().getStorageDown()
                && !member.load().getStorageFailed());
  }

  /** Returns whether the broker runs, and its disk has been down for less than the grace period. */
  boolean isDiskExpectedToReturn(BrokerIdentity replica) {
    return matchesMember(
            replica,
            member ->
                !member.isDead()
                    && member.load().getStorageDown()
                    && !member.load().getStorageFailed())
        && !isLeaving(replica);
  }

  /** Returns whether the replica can copy what it lacks. */
  boolean isWritable(BrokerIdentity replica) {
    return matchesMember(replica, member -> !member.isDead() && !member.load().getRefusesSegments())
        && !isLeaving(replica);
  }

  /** Returns whether the replica is readable, and its broker is not leaving. */
  public boolean keepsCopies(BrokerIdentity replica) {
    return isReadable(replica) && !isLeaving(replica);
  }

  private boolean isLeaving(BrokerIdentity replica) {
    return matchesMember(replica, member -> member.state() == BrokerState.DECOMMISSIONING);
  }

  /** Returns whether the replica holds a usable copy, or will make one, and keeps it. */
  public boolean isHealthy(BrokerIdentity replica, ReplicaSet replicaSet) {
    return replicaSet.isComplete(replica) ? keepsCopies(replica) : isWritable(replica);
  }

  /** Returns whether the broker is down, and either only recently or with its whole data center. */
  boolean isExpectedToReturn(BrokerIdentity replica) {
    Member member = membership.findMember(replica.getBrokerId());
    if (member == null
        || membership.isLost(replica)
        || member.state() == BrokerState.DECOMMISSIONING) {
      return false;
    }
    // If the member has another directory, gossip may not have reported the replica's yet.
    return (member.isDead() || !runsOn(member, replica))
        && (computeRemainingGraceNanos(replica) > 0
            || membership.getView(FAILED_DATACENTERS).contains(member.info().getDatacenter()));
  }

  /** Returns the time until the grace period of a replica that is down ends, or else 0. */
  public long computeRemainingGraceNanos(BrokerIdentity replica) {
    Member member = membership.findMember(replica.getBrokerId());
    return member == null || (!member.isDead() && runsOn(member, replica))
        ? 0
        : Math.max(0, gracePeriodNanos - (clock.getNanoTime() - member.livenessSinceNanos()));
  }

  /** Returns the data centers that have several brokers, all of which are down. */
  private static Set<String> findFailedDatacenters(Membership membership) {
    var failedDatacenters = new TreeSet<String>();
    membership.listMembers().stream()
        .filter(member -> !membership.isLost(member.identity()))
        .collect(Collectors.groupingBy(member -> member.info().getDatacenter()))
        .forEach((datacenter, members) -> {
          if (members.size() > 1 && members.stream().allMatch(Member::isDead)) {
            failedDatacenters.add(datacenter);
          }
        });
    return failedDatacenters;
  }

  /** Returns the replicas that can serve the whole sealed segment now. */
  List<BrokerIdentity> listReadableCopies(ReplicaSet replicaSet) {
    return replicaSet.replicas().stream()
        .filter(replica -> replicaSet.isComplete(replica) && isReadable(replica))
        .toList();
  }

  private boolean matchesMember(BrokerIdentity replica, Predicate<Member> predicate) {
    Member member = membership.findMember(replica.getBrokerId());
    return member != null
        && !membership.isLost(replica)
        && runsOn(member, replica)
        && (absentStorageIds.isEmpty() || !absentStorageIds.contains(replica.getStorageId()))
        && predicate.test(member);
  }

  /** A directory that was replaced before gossip spread its record is never declared lost. */
  private static boolean runsOn(Member member, BrokerIdentity replica) {
    return member.identity().getStorageId() == replica.getStorageId();
  }
}
