package io.seglog.server.balancing;

import io.seglog.protocol.message.AffinityGroupStatus;
import io.seglog.protocol.message.FragmentReport;
import io.seglog.protocol.message.LeaderCapacity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A coordinator's view of one group. Every merge that it plans moves whole fragments to a broker
 * that has one, so the number of leaders only falls.
 */
final class AffinityGroup {
  private static final int MAX_LISTED_LEADER_COUNT = 32;

  /** A group is scattered if it has more than this many leaders beyond twice its need. */
  private static final int MAX_EXTRA_LEADER_COUNT = 1;

  /**
   * The same limit for {@link #computeEffectiveLeaderCount}, which a small fragment hardly raises.
   */
  private static final double MAX_EXTRA_EFFECTIVE_LEADER_COUNT = 0.75;

  /** Receivers count as equal if the parts of the group that they can take round alike. */
  private static final int CAPACITY_LEVEL_COUNT = 4;

  /** The latest report of one broker. */
  record Leader(int brokerId, FragmentReport fragment, LeaderCapacity capacity, long reportNanos) {
    double getShare() {
      return fragment.getShare();
    }
  }

  record Merge(Leader receiver, List<Leader> donors) {
    double getShare() {
      return sumShares(donors);
    }

    int getRangeCount() {
      return donors.stream().mapToInt(donor -> donor.fragment().getRangeCount()).sum();
    }
  }

  private final Map<Integer, Leader> leadersById = new TreeMap<>();

  void putLeader(Leader leader) {
    if (leader.fragment().getRangeCount() == 0) {
      leadersById.remove(leader.brokerId());
    } else {
      leadersById.put(leader.brokerId(), leader);
    }
  }

  void removeLeaders(Predicate<Leader> filter) {
    leadersById.values().removeIf(filter);
  }

  int getLeaderCount() {
    return leadersById.size();
  }

  long getBytesPerSecond() {
    return leadersById.values().stream()
        .mapToLong(leader -> leader.fragment().getBytesPerSecond())
        .sum();
  }

  /** Returns whether some broker already leads a large part of the group. */
  boolean isMostlyGathered() {
    double totalShare = sumShares(leadersById.values());
    return leadersById.values().stream()
        .anyMatch(leader -> 2 * leader.getShare() > Math.min(totalShare, 1));
  }

  boolean isScattered() {
    int allowedCount = 2 * computeNeededLeaderCount();
    return getLeaderCount() > allowedCount + MAX_EXTRA_LEADER_COUNT
        || computeEffectiveLeaderCount() > allowedCount + MAX_EXTRA_EFFECTIVE_LEADER_COUNT;
  }

  AffinityGroupStatus createStatus(boolean scattered) {
    return AffinityGroupStatus.newBuilder()
        .setTotalShare((float) sumShares(leadersById.values()))
        .setLeaderCount(getLeaderCount())
        .addAllLeaderIds(
            listByShare().reversed().stream()
                .limit(MAX_LISTED_LEADER_COUNT)
                .map(Leader::brokerId)
                .toList())
        .setScattered(scattered)
        .build();
  }

  /**
   * Returns the next merge into a broker whose id {@code isCandidate}. In a scattered group, the
   * receiver is one that can take a full part, preferably near the writers.
   */
  Optional<Merge> planMerge(boolean scattered, IntPredicate isCandidate) {
    double totalShare = sumShares(leadersById.values());
    double partShare = totalShare / computeNeededLeaderCount();
    List<Leader> ascending = listByShare();
    List<Leader> receivers = new ArrayList<>(ascending.reversed());
    if (scattered) {
      receivers.sort(
          Comparator.<Leader>comparingLong(leader -> -computeCapacityLevel(leader, partShare))
              .thenComparing(leader -> !leader.fragment().getNearby()));
    }
    double outlierShare =
        sumShares(
            ascending.stream()
                .filter(leader -> Shares.isOutlier(leader.getShare(), totalShare))
                .toList());
    for (Leader receiver : receivers) {
      if (!isCandidate.test(receiver.brokerId())) {
        continue;
      }
      double spareShare =
          Shares.computeSpareShare(receiver.capacity(), receiver.getShare(), scattered);
      if (scattered && outlierShare > spareShare + receiver.getShare()) {
        // Equal parts leave no receiver full while the last one is nearly empty.
        spareShare = Math.min(spareShare, partShare - receiver.getShare());
      }
      List<Leader> donors =
          selectDonors(
              receiver,
              spareShare,
              ascending,
              donor ->
                  scattered
                      ? Shares.isOutlier(donor.getShare(), totalShare)
                          && keepsBalance(donor, receiver)
                      : !donor.fragment().getExceedsBudget() && isNegligible(donor, receiver));
      if (!donors.isEmpty()) {
        return Optional.of(new Merge(receiver, donors));
      }
    }
    return Optional.empty();
  }

  void updateCapacity(Leader leader, LeaderCapacity capacity) {
    putLeader(new Leader(leader.brokerId(), leader.fragment(), capacity, leader.reportNanos()));
  }

  void applyMerge(Merge merge, LeaderCapacity receiverCapacity) {
    Leader receiver = merge.receiver();
    merge.donors().forEach(donor -> leadersById.remove(donor.brokerId()));
    FragmentReport merged =
        receiver.fragment().toBuilder()
            .setShare((float) (receiver.getShare() + merge.getShare()))
            .setRangeCount(receiver.fragment().getRangeCount() + merge.getRangeCount())
            .build();
    putLeader(new Leader(receiver.brokerId(), merged, receiverCapacity, receiver.reportNanos()));
  }

  private static List<Leader> selectDonors(
      Leader receiver, double spareShare, List<Leader> ascending, Predicate<Leader> isEligible) {
    List<Leader> donors = new ArrayList<>();
    double addedShare = 0;
    int addedRangeCount = 0;
    for (Leader donor : ascending) {
      if (addedShare + donor.getShare() > spareShare) {
        break;
      }
      if (donor.brokerId() != receiver.brokerId()
          && !donor.fragment().getUnmeasured()
          // Otherwise merges take back what balancing has just given to a new broker (G5).
          && donor.capacity().getTotalShare() >= Shares.MAX_UNDERLOAD
          && isEligible.test(donor)
          && addedRangeCount + donor.fragment().getRangeCount()
              <= receiver.capacity().getSpareRangeCount()) {
        donors.add(donor);
        addedShare += donor.getShare();
        addedRangeCount += donor.fragment().getRangeCount();
      }
    }
    return donors;
  }

  /** Returns false if balancing would soon move the fragment back. */
  private static boolean keepsBalance(Leader donor, Leader receiver) {
    return donor.fragment().getOutlier()
        || receiver.capacity().getTotalShare() + donor.getShare() <= 1
        || donor.capacity().getTotalShare() - donor.getShare() >= Shares.MIN_DONOR_LOAD
        || isNegligible(donor, receiver);
  }

  /** Unless a group is scattered, larger merges save few packets and start new imbalances. */
  private static boolean isNegligible(Leader donor, Leader receiver) {
    return donor.getShare() <= Shares.computeNegligibleShare(receiver.getShare());
  }

  private static long computeCapacityLevel(Leader leader, double partShare) {
    double maxShare =
        leader.getShare()
            + Shares.computeSpareShare(leader.capacity(), leader.getShare(), /* scattered= */ true);
    return (long) (CAPACITY_LEVEL_COUNT * Math.min(1, maxShare / partShare));
  }

  private int computeNeededLeaderCount() {
    return Math.max(1, (int) Math.ceil(sumShares(leadersById.values()) / Shares.MAX_MERGING_LOAD));
  }

  /** Returns the number of equal fragments that would be as concentrated as the actual ones. */
  private double computeEffectiveLeaderCount() {
    double totalShare = sumShares(leadersById.values());
    double squareSum =
        leadersById.values().stream()
            .mapToDouble(leader -> leader.getShare() * leader.getShare())
            .sum();
    return squareSum == 0 ? 0 : totalShare * totalShare / squareSum;
  }

  private List<Leader> listByShare() {
    return leadersById.values().stream()
        .sorted(Comparator.comparingDouble(Leader::getShare))
        .toList();
  }

  private static double sumShares(Collection<Leader> leaders) {
    return leaders.stream().mapToDouble(Leader::getShare).sum();
  }
}
