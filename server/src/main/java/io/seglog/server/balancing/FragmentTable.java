package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.message.FragmentReport;
import io.seglog.protocol.message.LeaderCapacity;
import io.seglog.protocol.message.MoveFragmentRequest;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.ReserveCapacityRequest;
import io.seglog.protocol.message.ReserveCapacityResponse;
import io.seglog.replication.RangeLoad;
import io.seglog.replication.RollTarget;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fragments of this broker. It admits and gives up fragments at a coordinator's request. */
final class FragmentTable {
  /** After a merge, the smoothed and gossiped loads are misleading for this long. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A broker may gather this many ranges, or twice the mean if that is more. */
  private static final int MIN_RANGE_LIMIT = 4096;

  private static final int MIN_RANGE_RATE_DIVISOR = 64;
  private static final int MAX_LOW_LOAD_BATCH_COUNT = 3;

  private static final long GATHERING_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MIN_GATHERING_FRAGMENT_COUNT = 3;

  /**
   * A request may exceed the spare share by this much, because it was planned on an older report.
   */
  private static final double ADMISSION_SLACK = 0.02;

  private final MembershipService membership;
  private final Clock clock;
  private final RangeMover mover;
  private final LabelResolver resolver;
  private final Map<Long, Fragment> fragmentsByLabel = new TreeMap<>();
  private final Fragment unlabeled;
  private final Fragment lowLoad;
  private final long minRangeBytesPerSecond;
  private long settledNanos;
  private long gatheringEndNanos;

  FragmentTable(
      MembershipService membership,
      Environment environment,
      RangeMover mover,
      long minGroupBytesPerSecond) {
    this.membership = membership;
    clock = environment.clock();
    resolver = new LabelResolver(environment);
    this.mover = mover;
    unlabeled = new Fragment(LabelResolver.NO_LABEL, clock);
    lowLoad = new Fragment(LabelResolver.NO_LABEL, clock);
    minRangeBytesPerSecond = minGroupBytesPerSecond / MIN_RANGE_RATE_DIVISOR;
    settledNanos = clock.getNanoTime();
    gatheringEndNanos = settledNanos;
  }

  /** Returns the mean leader load of this broker and its usable peers, which is at least 1. */
  double computeMeanLoad() {
    return Math.max(1, computeMean(member -> (double) MovePlanner.getLoad(member, Role.LEADER)));
  }

  /** Replaces the ranges of every fragment. Those that are being moved belong to none. */
  void setRanges(List<RangeLoad> ranges) {
    double meanLoad = computeMeanLoad();
    Map<Long, List<RangeLoad>> rangesByLabel =
        resolver.groupRanges(
            ranges.stream().filter(range -> !mover.isMoving(range.rangeId())).toList());
    List<RangeLoad> lowLoadRanges = new ArrayList<>();

    rangesByLabel
        .values()
        .forEach(members -> {
          int memberCount = members.size();
          List<RangeLoad> lowLoadMembers = selectLowLoadRanges(members, meanLoad);
          lowLoadRanges.addAll(lowLoadMembers);

          members.removeIf(range -> lowLoadMembers.size() == memberCount || hasLowLoad(range));
        });
    lowLoad.setRanges(lowLoadRanges, meanLoad);
    unlabeled.setRanges(rangesByLabel.getOrDefault(LabelResolver.NO_LABEL, List.of()), meanLoad);

    rangesByLabel.remove(LabelResolver.NO_LABEL);
    rangesByLabel.values().removeIf(List::isEmpty);
    rangesByLabel
        .keySet()
        .forEach(label -> fragmentsByLabel.computeIfAbsent(label, _ -> new Fragment(label, clock)));
    fragmentsByLabel.forEach((label, fragment) ->
        fragment.setRanges(rangesByLabel.getOrDefault(label, List.of()), meanLoad));

    List<Fragment> outliers = getFragments().stream().filter(Fragment::isTransient).toList();
    if (outliers.size() >= MIN_GATHERING_FRAGMENT_COUNT
        && 2 * sumShares(outliers) > sumShares(getFragments())) {
      gatheringEndNanos = clock.getNanoTime() + GATHERING_NANOS;
    }
  }

  /**
   * Returns whether most of this broker's load was recently in scattered groups. Only then does it
   * take load in the place of fragments that have not left yet, because otherwise none could move.
   */
  private boolean isGathering() {
    return gatheringEndNanos - clock.getNanoTime() > 0;
  }

  FragmentReport createReport(Fragment fragment) {
    return fragment.createReport(isGathering(), mover.getMaxFragmentSize());
  }

  Collection<Fragment> getFragments() {
    return fragmentsByLabel.values();
  }

  /** Returns the brokers that lead the group of the largest fragment, including this one. */
  List<Integer> listGroupLeaderIds() {
    return getFragments().stream()
        .max(Comparator.comparingDouble(Fragment::getShare))
        .map(Fragment::listLeaderIds)
        .orElse(List.of());
  }

  List<RangeLoad> getUnlabeledRanges() {
    return unlabeled.getRanges();
  }

  /** Returns the ranges outside fragments that may answer {@code request}. */
  List<RangeLoad> listUngroupedRanges(MoveLoadRequest request) {
    double fairLoad =
        computeMean(member -> (double) MovePlanner.getLoad(member, request.getRole()));
    // Low-load ranges move only to give a nearly idle broker its share.
    return (double) request.getRequesterBytesPerSecond() < Shares.MAX_IDLE_LOAD * fairLoad
        ? Stream.concat(unlabeled.getRanges().stream(), lowLoad.getRanges().stream()).toList()
        : unlabeled.getRanges();
  }

  /** Returns whether balancing should wait for recent merges, which will end any overload. */
  boolean isMerging() {
    return settledNanos - clock.getNanoTime() > 0
        && computeCapacity(LabelResolver.NO_LABEL).getSettledShare() <= Shares.MIN_SPLITTING_LOAD;
  }

  /** The fragment with {@code retainedLabel} counts as settled. */
  LeaderCapacity computeCapacity(long retainedLabel) {
    Member local = membership.getLocalMember();
    double settledShare = lowLoad.getShare();
    double transientShare = 0;
    int settledRangeCount = 0;
    for (Fragment fragment : getFragments()) {
      if (isGathering() && fragment.isTransient() && fragment.getLabel() != retainedLabel) {
        transientShare += fragment.getShare();
      } else {
        settledShare += fragment.getShare();
        settledRangeCount += fragment.getRangeCount();
      }
    }
    double totalShare = settledShare + transientShare + unlabeled.getShare();
    double meanRangeCount =
        computeMean(member -> member.load().getActiveReplicaCount()) / MovePlanner.REPLICA_COUNT;
    int rangeLimit =
        local.acceptsLoad() && !membership.isMemoryExhausted()
            ? Math.max(MIN_RANGE_LIMIT, (int) (2 * meanRangeCount))
            : 0;
    return LeaderCapacity.newBuilder()
        .setTotalShare((float) totalShare)
        // Ranges without a label yet are probably as scattered as most of the others.
        .setSettledShare((float) (settledShare + (transientShare > 0 ? 0 : unlabeled.getShare())))
        .setSpareRangeCount(Math.max(0, rangeLimit - settledRangeCount))
        .build();
  }

  ReserveCapacityResponse reserveCapacity(ReserveCapacityRequest request) {
    Fragment fragment = fragmentsByLabel.get(request.getLabel());
    LeaderCapacity capacity = computeCapacity(request.getLabel());
    if (fragment == null
        || request.getAddedRangeCount() > capacity.getSpareRangeCount()
        || request.getAddedShare() - ADMISSION_SLACK
            > Shares.computeSpareShare(capacity, fragment.getShare(), request.getScattered())) {
      return ReserveCapacityResponse.newBuilder().setCapacity(capacity).build();
    }
    fragment.addReservation(request.getAddedShare(), request.getAddedRangeCount());
    recordMerge(request.getAddedShare());
    return ReserveCapacityResponse.newBuilder()
        .setGranted(true)
        .setCapacity(computeCapacity(request.getLabel()))
        .build();
  }

  void moveFragment(MoveFragmentRequest request) {
    Fragment fragment = fragmentsByLabel.get(request.getLabel());
    if (fragment != null && !fragment.isMeasured()) {
      // Balancing may just have moved busy ranges here, which the coordinator takes for low-load
      // ones.
      fragment.requestReport();
    } else if (fragment != null) {
      fragmentsByLabel.remove(request.getLabel());
      var target = new RollTarget(request.getDestinationId(), List.of());
      fragment
          .getRanges()
          .forEach(range ->
              mover.addGatheringMove(
                  new RangeMover.Move(range.rangeId(), target, range.bytesPerSecond())));
      recordMerge(fragment.getShare());
    }
  }

  /** Small merges do not count, or a steady arrival of them would suspend balancing. */
  private void recordMerge(double share) {
    if (share > Shares.computeNegligibleShare(/* fragmentShare= */ 1)) {
      settledNanos = clock.getNanoTime() + SETTLING_NANOS;
    }
  }

  /**
   * Among many low-load ranges, a few always exceed the limit by chance. Moving them would remove
   * no connection, and would never end.
   */
  private List<RangeLoad> selectLowLoadRanges(List<RangeLoad> members, double meanLoad) {
    Map<Boolean, List<RangeLoad>> rangesByLowLoad =
        members.stream().collect(Collectors.partitioningBy(this::hasLowLoad));
    List<RangeLoad> lowLoadMembers = rangesByLowLoad.getOrDefault(true, List.of());
    List<RangeLoad> others = rangesByLowLoad.getOrDefault(false, List.of());
    boolean negligible =
        others.size() < lowLoadMembers.size()
            && (double) others.stream().mapToLong(RangeLoad::recentBytesPerSecond).sum()
                < Shares.computeNegligibleShare(/* fragmentShare= */ 1) * meanLoad;
    return negligible ? List.copyOf(members) : lowLoadMembers;
  }

  /**
   * A roll costs as much CPU time as about 100 appends, which gathering a low-load range would not
   * repay. A busy range that has just arrived has no rate yet.
   */
  private boolean hasLowLoad(RangeLoad range) {
    return range.bytesPerSecond() == 0
        ? range.writers().batchCount() <= MAX_LOW_LOAD_BATCH_COUNT
        : range.bytesPerSecond() < minRangeBytesPerSecond;
  }

  private static double sumShares(Collection<Fragment> fragments) {
    return fragments.stream().mapToDouble(Fragment::getShare).sum();
  }

  private double computeMean(ToDoubleFunction<Member> value) {
    return Stream.concat(
            Stream.of(membership.getLocalMember()),
            membership.getPlacement().listPeers().stream().filter(Member::acceptsLoad))
        .mapToDouble(value)
        .average()
        .orElseThrow();
  }
}
