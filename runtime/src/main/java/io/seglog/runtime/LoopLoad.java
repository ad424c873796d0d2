package io.seglog.runtime;

/**
 * How an event loop spent about the last 200 ms, in shares of the elapsed time.
 *
 * @param cpuShare the time on a CPU
 * @param runQueueShare the time for which the loop had work, but no CPU
 */
public record LoopLoad(double cpuShare, double runQueueShare) {
  public static final LoopLoad IDLE = new LoopLoad(0, 0);

  /** Keeps one late wakeup of an almost idle loop from counting as contention. */
  private static final double MIN_BUSY_SHARE = 0.05;

  /** Returns the share of the time in which the loop had work. The rest is its reserve. */
  public double getBusyShare() {
    return Math.min(1, cpuShare + runQueueShare);
  }

  /** Returns the part of the busy time that the loop waited for a CPU, from 0 to 1. */
  public double getContention() {
    return runQueueShare / Math.max(MIN_BUSY_SHARE, cpuShare + runQueueShare);
  }
}
