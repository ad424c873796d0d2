package io.seglog.server.balancing;

import io.seglog.protocol.message.LeaderCapacity;

/**
 * The limits on leader load, in units of the mean. Merging fragments stays within a narrower band
 * than the one outside which balancing splits a group, so that the two do not undo each other.
 */
final class Shares {
  /** The load up to which a broker takes the fragments of a scattered group. */
  static final double MAX_GATHERING_LOAD = 1.15;

  // The band in which a broker that takes or gives load by request should stay.
  static final double MAX_MERGING_LOAD = 1.1;
  static final double MIN_DONOR_LOAD = 0.85;

  // Outside this band, balancing gives a group another leader.
  static final double MIN_SPLITTING_LOAD = 1.2;
  static final double MAX_UNDERLOAD = 0.75;

  /** Below this load, a broker takes even low-load ranges. */
  static final double MAX_IDLE_LOAD = 0.6;

  // Up to this load, a fragment may grow by this fraction, to collect late and low-load ranges.
  private static final double MAX_COLLECTING_LOAD = 1.3;
  private static final double NEGLIGIBLE_GROWTH = 0.04;

  // A large group's links are dense on many brokers, and the capacity to gather it is often
  // missing.
  private static final double MIN_LARGE_GROUP_SHARE = 2.5;
  private static final double MAX_LARGE_GROUP_OUTLIER_SHARE = 0.2;

  private Shares() {}

  /** Returns the share that a broker can add to its fragment of {@code fragmentShare}. */
  static double computeSpareShare(
      LeaderCapacity capacity, double fragmentShare, boolean scattered) {
    return Math.max(
        capacity.getSettledShare() > MAX_COLLECTING_LOAD
            ? 0
            : computeNegligibleShare(fragmentShare),
        scattered
            ? MAX_GATHERING_LOAD - capacity.getSettledShare()
            : MAX_MERGING_LOAD - capacity.getTotalShare());
  }

  static double computeNegligibleShare(double fragmentShare) {
    return NEGLIGIBLE_GROWTH * fragmentShare;
  }

  /** Returns whether a fragment of a scattered group is expected to leave its broker. */
  static boolean isOutlier(double fragmentShare, double groupShare) {
    return fragmentShare
        <= (groupShare > MIN_LARGE_GROUP_SHARE
            ? MAX_LARGE_GROUP_OUTLIER_SHARE
            : Math.min(groupShare, 1) / 2);
  }
}
