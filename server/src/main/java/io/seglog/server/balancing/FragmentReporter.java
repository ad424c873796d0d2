package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.LeaderCapacity;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.ReportFragmentsRequest;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Samples the ranges that this broker leads, and reports each fragment to its coordinator. */
final class FragmentReporter {
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LOW_LOAD_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Limits the share of CPU time that sampling takes on a broker with very many ranges. */
  private static final long MIN_SAMPLE_NANOS_PER_RANGE = TimeUnit.MICROSECONDS.toNanos(50);

  /** With fewer appended bytes per range and round, sampling would cost a tenth of the appends. */
  private static final long MIN_BYTES_PER_SAMPLED_RANGE = 32;

  private static final int MAX_REPORTS_PER_ROUND = 128;

  /** While loads change by more than this factor per round, their ratios are unreliable. */
  private static final double MAX_STEADY_RATIO = 1.3;

  private static final int MAX_SKIPPED_ROUND_COUNT = 4;

  private final Broker broker;
  private final MembershipService membership;
  private final Clock clock;
  private final FragmentTable table;
  private final long minBytesPerSecond;
  private final LongAdder totalSampledCount;
  private double refreshedLoad;
  private double previousMeanLoad;
  private int skippedRoundCount;
  private long nextSampleNanos;
  private long lastSampleNanos;
  private int sampledRangeCount;

  FragmentReporter(Broker broker, FragmentTable table) {
    this.broker = broker;
    this.table = table;
    membership = broker.controlLoop().membership();
    clock = broker.controlLoop().environment().clock();
    minBytesPerSecond = broker.context().settings().getValue(BrokerSettings.MIN_GROUP_RATE);
    nextSampleNanos = clock.getNanoTime();
    lastSampleNanos = nextSampleNanos;
    totalSampledCount =
        broker
            .controlLoop()
            .environment()
            .metrics()
            .registerCounter("affinity_sampled_ranges", "Samples of a range's load and writers.");
  }

  void scheduleRound() {
    broker.getEventLoop().scheduleTick(ROUND_NANOS, this::runRound);
  }

  private void runRound() {
    double load = (double) MovePlanner.getLoad(membership.getLocalMember(), Role.LEADER);
    if (!areSimilar(load, refreshedLoad)) {
      refreshedLoad = load;
      membership.refreshLoads(membership.getPlacement().listPeers());
    }
    double meanLoad = table.computeMeanLoad();
    boolean steady = areSimilar(meanLoad, previousMeanLoad);
    previousMeanLoad = meanLoad;
    if (load == 0
        || !isSampleDue(load)
        || (!steady && ++skippedRoundCount <= MAX_SKIPPED_ROUND_COUNT)) {
      scheduleRound();
      return;
    }
    skippedRoundCount = 0;
    LoadMover.listRangeLoads(
        broker,
        ranges -> {
          table.setRanges(ranges);
          reportFragments();
          publishGroupLeaders();
          boolean lowLoad =
              table.getFragments().stream().noneMatch(Fragment::isChanging)
                  && table.getUnlabeledRanges().stream()
                      .allMatch(range -> range.bytesPerSecond() == 0);
          lastSampleNanos = clock.getNanoTime();
          sampledRangeCount = ranges.size();
          totalSampledCount.add(sampledRangeCount);
          nextSampleNanos =
              lastSampleNanos
                  + Math.max(
                      lowLoad ? LOW_LOAD_SAMPLE_NANOS : 0,
                      ranges.size() * MIN_SAMPLE_NANOS_PER_RANGE);
          scheduleRound();
        });
  }

  private boolean isSampleDue(double bytesPerSecond) {
    long nowNanos = clock.getNanoTime();
    long elapsedNanos = nowNanos - lastSampleNanos;
    return nowNanos - nextSampleNanos >= 0
        && (elapsedNanos >= LOW_LOAD_SAMPLE_NANOS
            || bytesPerSecond * (double) elapsedNanos / 1e9
                >= (double) (sampledRangeCount * MIN_BYTES_PER_SAMPLED_RANGE));
  }

  private void publishGroupLeaders() {
    List<Integer> leaderIds = table.listGroupLeaderIds();
    for (DataLoop loop : broker.dataLoops()) {
      loop.getEventLoop().execute(() -> loop.replication().setPreferredSuccessors(leaderIds));
    }
  }

  private boolean areSimilar(double firstLoad, double secondLoad) {
    return Math.max(firstLoad, secondLoad)
        <= MAX_STEADY_RATIO * Math.min(firstLoad, secondLoad) + (double) minBytesPerSecond / 2;
  }

  private void reportFragments() {
    List<Member> candidates = membership.getView(MemberViews.ACCEPTING_LOAD);
    if (candidates.isEmpty()) {
      return;
    }
    LeaderCapacity capacity = table.computeCapacity(LabelResolver.NO_LABEL);
    table.getFragments().stream()
        .filter(Fragment::isReportDue)
        .sorted(Comparator.comparingDouble(Fragment::getShare).reversed())
        .limit(MAX_REPORTS_PER_ROUND)
        .collect(
            Collectors.groupingBy(
                fragment -> selectCoordinator(fragment.getLabel(), candidates),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach((coordinator, fragments) -> sendReport(coordinator, capacity, fragments));
    table.getFragments().removeIf(fragment -> fragment.getRangeCount() == 0);
  }

  private static Member selectCoordinator(long label, List<Member> candidates) {
    return Collections.max(
        candidates,
        Comparator.comparingLong(
            member -> Hashes.mixBits(label + Hashes.mixBits(member.getBrokerId()))));
  }

  private void sendReport(Member coordinator, LeaderCapacity capacity, List<Fragment> fragments) {
    broker
        .controlLoop()
        .rpc()
        .call(
            Endpoint.ofControlLoop(coordinator.info()),
            BalancingMethods.REPORT_FRAGMENTS,
            ReportFragmentsRequest.newBuilder()
                .setBrokerId(membership.getLocalMember().getBrokerId())
                .setCapacity(capacity)
                .addAllFragments(
                    fragments.stream().map(fragment -> table.createReport(fragment)).toList())
                .build(),
            BalancingMethods.TIMEOUT_NANOS,
            result -> {
              if (result.isSuccess() && result.getValue().getGroupsCount() == fragments.size()) {
                for (int index = 0; index < fragments.size(); index++) {
                  fragments.get(index).setStatus(result.getValue().getGroups(index));
                }
              }
            });
  }
}
