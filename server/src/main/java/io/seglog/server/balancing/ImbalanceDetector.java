package io.seglog.server.balancing;

import io.seglog.protocol.message.MoveLoadRequest.Role;

/** Decides, from one check per second, when a broker's load is far enough from its goal to act. */
final class ImbalanceDetector {
  private static final long MIN_BYTES_PER_SECOND = 256;

  /** Twice as much is tolerated for followers, whose load mostly follows the leaders'. */
  private static final double TOLERATED_SHARE = 0.08;

  /** Random arrivals of 600-byte batches vary a smoothed rate by about 13 times its square root. */
  private static final double NOISE_FACTOR = 40;

  /** Even at a low rate, a difference of this share is not merely bad luck. */
  private static final double MAX_TOLERATED_SHARE = 0.8;

  /**
   * The relative deviations of consecutive checks must add up to this, so small ones wait longer.
   */
  private static final double MIN_DEVIATION_SUM = 0.8;

  /** A new leader costs every client a redirect, which only a high rate justifies. */
  private static final double LEADER_NOISE_FACTOR = 2 * NOISE_FACTOR;

  private static final int IMMOVABLE_SURPLUS_CHECK_COUNT = 4;

  private final Role role;
  private int remainingSkippedChecks;
  private long previousLoad;
  private double deviationSum;

  ImbalanceDetector(Role role) {
    this.role = role;
  }

  /** Returns the difference from {@code load} that is within its noise, or not worth a roll. */
  static double computeTolerance(Role role, long load) {
    double factor = role == Role.LEADER ? LEADER_NOISE_FACTOR : NOISE_FACTOR;
    double rate = (double) Math.max(0, load);
    return Math.clamp(
        factor * Math.sqrt(rate),
        (role == Role.LEADER ? 1 : 2) * TOLERATED_SHARE * rate,
        MAX_TOLERATED_SHARE * rate);
  }

  /** Returns whether the last check found a deviation that has not lasted long enough yet. */
  boolean hasDeviation() {
    return deviationSum != 0;
  }

  /** Delays the next action, which would probably move nothing either. */
  void recordImmovableSurplus() {
    remainingSkippedChecks = IMMOVABLE_SURPLUS_CHECK_COUNT;
  }

  /** Returns whether to act now. It never does so in two consecutive checks. */
  boolean checkLoad(long load, long goalLoad) {
    long scale = Math.max(load, goalLoad);
    // A smoothed load that is still changing has not settled, and the peers' loads are even older.
    double tolerance = computeTolerance(role, scale) + 2.0 * (double) Math.abs(load - previousLoad);
    previousLoad = load;
    if (remainingSkippedChecks > 0) {
      remainingSkippedChecks--;
      return false;
    }
    if (scale < MIN_BYTES_PER_SECOND || (double) Math.abs(load - goalLoad) <= tolerance) {
      deviationSum = 0;
      return false;
    }
    double deviation = (double) (load - goalLoad) / (double) scale;
    boolean repeated = deviation * deviationSum > 0;
    deviationSum = repeated ? deviationSum + deviation : deviation;
    boolean due = repeated && Math.abs(deviationSum) >= MIN_DEVIATION_SUM;
    if (due) {
      deviationSum = 0;
    }
    return due;
  }
}
