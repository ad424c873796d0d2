package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.AffinityGroupStatus;
import io.seglog.protocol.message.FragmentReport;
import io.seglog.protocol.message.LeaderCapacity;
import io.seglog.protocol.message.MoveFragmentRequest;
import io.seglog.protocol.message.ReportFragmentsRequest;
import io.seglog.protocol.message.ReportFragmentsResponse;
import io.seglog.protocol.message.ReserveCapacityRequest;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Gathers each of the groups that hash to this broker on few leaders. Its state comes from reports
 * and expires, and each receiver admits load for itself, so two coordinators of a group do no harm.
 */
final class AffinityCoordinator {
  /** Exceeds a round of reports. */
  private static final long PLAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(550);

  /** A plan waits while the number of known leaders grows faster than this per delay. */
  private static final double MAX_PLANNED_GROWTH = 1.1;

  private static final int GATHERING_PLAN_COUNT = 6;

  private static final long REPORT_LIFETIME_NANOS = 3 * Fragment.MAX_REPORT_INTERVAL_NANOS;
  private static final long STATUS_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_REQUESTS_PER_PLAN = 128;

  private final RpcNode rpc;
  private final Membership membership;
  private final Environment environment;
  private final long minBytesPerSecond;
  private final LongAdder mergeCount;
  private final Map<Long, Coordination> coordinationsByLabel = new TreeMap<>();

  AffinityCoordinator(Broker broker) {
    rpc = broker.controlLoop().rpc();
    membership = broker.controlLoop().membership();
    environment = rpc.getEnvironment();
    minBytesPerSecond = broker.context().settings().getValue(BrokerSettings.MIN_GROUP_RATE);
    mergeCount =
        environment
            .metrics()
            .registerCounter(
                "affinity_merges",
                "Fragments of affinity groups that were sent to another leader.");
    environment
        .eventLoop()
        .scheduleRepeating(
            REPORT_LIFETIME_NANOS,
            () -> coordinationsByLabel.values().removeIf(Coordination::expireReports));
  }

  ReportFragmentsResponse handleReport(ReportFragmentsRequest request) {
    var response = ReportFragmentsResponse.newBuilder();
    for (FragmentReport fragment : request.getFragmentsList()) {
      LeaderCapacity.Builder capacity = request.getCapacity().toBuilder();
      if (fragment.getOutlier()) {
        capacity.setSettledShare(capacity.getSettledShare() + fragment.getShare());
      }
      var leader =
          new AffinityGroup.Leader(
              request.getBrokerId(), fragment, capacity.build(), getNanoTime());
      response.addGroups(
          coordinationsByLabel
              .computeIfAbsent(fragment.getLabel(), Coordination::new)
              .addReport(leader));
    }
    return response.build();
  }

  private long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  private Endpoint getEndpoint(AffinityGroup.Leader leader) {
    return Endpoint.ofControlLoop(
        Objects.requireNonNull(membership.findMember(leader.brokerId())).info());
  }

  private final class Coordination {
    private final long label;
    private final AffinityGroup group = new AffinityGroup();
    private AffinityGroupStatus status = AffinityGroupStatus.getDefaultInstance();
    private long statusEndNanos = getNanoTime();
    private int checkedLeaderCount;
    private int scatteredPlanCount;
    private boolean planning;

    Coordination(long label) {
      this.label = label;
    }

    AffinityGroupStatus addReport(AffinityGroup.Leader leader) {
      group.putLeader(leader);
      if (!planning && group.getLeaderCount() > 1) {
        planning = true;
        environment.eventLoop().schedule(PLAN_DELAY_NANOS, this::startPlan);
      }
      if (getNanoTime() - statusEndNanos >= 0) {
        status = group.createStatus(isScattered());
        statusEndNanos = getNanoTime() + STATUS_LIFETIME_NANOS;
      }
      return status;
    }

    /** Also drops the reports of failed brokers. Returns whether none remains. */
    boolean expireReports() {
      group.removeLeaders(leader -> {
        Member member = membership.findMember(leader.brokerId());
        return member == null
            || !member.acceptsLoad()
            || getNanoTime() - leader.reportNanos() > REPORT_LIFETIME_NANOS;
      });
      return group.getLeaderCount() == 0;
    }

    /** A group that has begun to gather may finish under the same rules. */
    private boolean isScattered() {
      return group.isScattered()
          || (scatteredPlanCount > 0
              && scatteredPlanCount < GATHERING_PLAN_COUNT
              && group.getLeaderCount() > 1);
    }

    private void startPlan() {
      int previousLeaderCount = checkedLeaderCount;
      checkedLeaderCount = group.getLeaderCount();
      if (expireReports() || group.getBytesPerSecond() < minBytesPerSecond) {
        planning = false;
      } else if (group.getLeaderCount() > MAX_PLANNED_GROWTH * previousLeaderCount + 1
          && !group.isMostlyGathered()) {
        // A plan for part of the group would choose receivers that cannot take the rest.
        environment.eventLoop().schedule(PLAN_DELAY_NANOS, this::startPlan);
      } else {
        scatteredPlanCount = isScattered() ? scatteredPlanCount + 1 : 0;
        requestNextMerge(scatteredPlanCount > 0, new HashSet<>(), new HashSet<>());
      }
    }

    private void requestNextMerge(
        boolean scattered, Set<Integer> triedIds, Set<Integer> refusingIds) {
      Optional<AffinityGroup.Merge> plan =
          expireReports() || triedIds.size() + refusingIds.size() >= MAX_REQUESTS_PER_PLAN
              ? Optional.empty()
              : group.planMerge(scattered, brokerId -> !triedIds.contains(brokerId));
      planning = plan.isPresent();
      plan.ifPresent(merge -> {
        triedIds.add(merge.receiver().brokerId());
        List<Endpoint> donors =
            merge.donors().stream().map(AffinityCoordinator.this::getEndpoint).toList();
        rpc.call(
            getEndpoint(merge.receiver()),
            BalancingMethods.RESERVE_CAPACITY,
            ReserveCapacityRequest.newBuilder()
                .setLabel(label)
                .setAddedShare((float) merge.getShare())
                .setAddedRangeCount(merge.getRangeCount())
                .setScattered(scattered)
                .build(),
            BalancingMethods.TIMEOUT_NANOS,
            result -> {
              if (result.isSuccess() && result.getValue().getGranted()) {
                group.applyMerge(merge, result.getValue().getCapacity());
                donors.forEach(donor -> requestMove(donor, merge.receiver().brokerId()));
              } else if (result.isSuccess() && refusingIds.add(merge.receiver().brokerId())) {
                // Another group was faster. The broker may still take a smaller part.
                group.updateCapacity(merge.receiver(), result.getValue().getCapacity());
                triedIds.remove(merge.receiver().brokerId());
              }
              requestNextMerge(scattered, triedIds, refusingIds);
            });
      });
    }

    /** A donor that misses the request reports its fragment again. */
    private void requestMove(Endpoint donor, int destinationId) {
      mergeCount.increment();
      rpc.call(
          donor,
          BalancingMethods.MOVE_FRAGMENT,
          MoveFragmentRequest.newBuilder().setLabel(label).setDestinationId(destinationId).build(),
          BalancingMethods.TIMEOUT_NANOS,
          _ -> {});
    }
  }
}
