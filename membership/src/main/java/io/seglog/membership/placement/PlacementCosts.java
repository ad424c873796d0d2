package io.seglog.membership.placement;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import java.util.List;
import java.util.random.RandomGenerator;

/** Compares candidates by shared failure domains and by load. */
public final class PlacementCosts {
  /** Exceeds any replica count, so that a shared data center outweighs all shared racks. */
  private static final int DATACENTER_OVERLAP = 1000;

  /** Write rates well below this are noise, and do not influence a choice. */
  private static final double BASE_BYTES_PER_SECOND = 1 << 20;

  /** The assumed future write rate of an active replica, which may be idle now. */
  private static final double REPLICA_BYTES_PER_SECOND = 1 << 10;

  private static final double MIN_FREE_DISK_FRACTION = 0.01;

  private PlacementCosts() {}

  /** Returns 0 if {@code candidate} shares no data center, and so no rack, with any holder. */
  public static int computeOverlap(List<BrokerInfo> holders, BrokerInfo candidate) {
    int overlap = 0;
    for (BrokerInfo holder : holders) {
      if (holder.getDatacenter().equals(candidate.getDatacenter())) {
        overlap += DATACENTER_OVERLAP + (holder.getRack().equals(candidate.getRack()) ? 1 : 0);
      }
    }
    return overlap;
  }

  /** Returns a positive cost that is proportional to write rate and inverse to free disk. */
  static double computeLoadCost(Member member) {
    BrokerLoad load = member.load();
    double bytesPerSecond =
        load.getWriteBytesPerSecond() + REPLICA_BYTES_PER_SECOND * load.getActiveReplicaCount();
    return computePenalty(member) * (BASE_BYTES_PER_SECOND + Math.max(0, bytesPerSecond));
  }

  /** Returns the factor of at least 1 by which a full disk raises a broker's cost. */
  static double computePenalty(Member member) {
    BrokerLoad load = member.load();
    double freeFraction =
        load.getTotalDiskBytes() > 0
            ? (double) load.getFreeDiskBytes() / load.getTotalDiskBytes()
            : 1;
    return 1 / Math.clamp(freeFraction, MIN_FREE_DISK_FRACTION, 1);
  }

  /**
   * Chooses between two candidates with odds inverse to the cubes of their costs. Load is seconds
   * old, so always taking the cheaper one would skew a whole burst over a negligible difference.
   */
  private static boolean prefersFirst(double firstCost, double secondCost, RandomGenerator random) {
    double ratio = firstCost / secondCost;
    return random.nextDouble() * (1 + ratio * ratio * ratio) < 1;
  }

  static Member chooseByLoad(Member first, Member second, RandomGenerator random) {
    return prefersFirst(computeLoadCost(first), computeLoadCost(second), random) ? first : second;
  }
}
