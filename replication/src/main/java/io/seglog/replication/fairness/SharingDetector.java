package io.seglog.replication.fairness;

import static io.seglog.replication.fairness.BrokerTenants.CONGESTED_FLAG;
import static io.seglog.replication.fairness.BrokerTenants.UNEQUAL_FLAG;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.seglog.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Detects whether the appends that one loop leads share a broker whose tenants are unequal, and
 * whether such a broker is congested. A tenant may be led anywhere, so leaders send each {@link
 * TenantReport} to their followers, which answer with the flags of their {@link BrokerTenants}.
 */
public final class SharingDetector {
  private static final long FOLLOWER_FLAG_LIFETIME_NANOS = SECONDS.toNanos(2);

  /** The bits above the flags hold the loop's target in microseconds. */
  private static final int TARGET_SHIFT = 2;

  private final SharedTarget sharedTarget = new SharedTarget();
  private final Clock clock;
  private final BrokerTenants brokerTenants;
  private final LedTenants ledTenants = new LedTenants();
  private @Nullable TenantReport report;
  private long periodStartNanos;

  /** The union of the followers' flags since the last tick. */
  private int followerFlags;

  private long followerUnequalEndNanos;
  private boolean shared;

  /** All loops of a broker have the same {@code brokerTenants}, because they share its disk. */
  public SharingDetector(Clock clock, BrokerTenants brokerTenants) {
    this.clock = clock;
    this.brokerTenants = brokerTenants;
    periodStartNanos = clock.getNanoTime();
    followerUnequalEndNanos = periodStartNanos;
  }

  /** Returns the report for this loop's followers, which is a new instance for each period. */
  public @Nullable TenantReport getReport() {
    return report;
  }

  /** Returns the flags for this loop's leaders, with its latency target. */
  public int getBrokerFlags() {
    return brokerTenants.getFlags(clock.getNanoTime())
        | (sharedTarget.getOwnTargetMicros() << TARGET_SHIFT);
  }

  /** Records appends that this broker stores as their leader or follower. */
  public void recordReceivedBytes(long sizeBytes) {
    getThroughput().addBytes(sizeBytes);
  }

  SharedTarget getSharedTarget() {
    return sharedTarget;
  }

  ThroughputMeter getThroughput() {
    return brokerTenants.getThroughput();
  }

  public void recordLeaderReport(TenantReport leaderReport) {
    brokerTenants.addReport(leaderReport, clock.getNanoTime());
  }

  public void recordFollowerFlags(int flags) {
    followerFlags |= flags;
    sharedTarget.recordFollowerTarget(flags >>> TARGET_SHIFT);
  }

  /**
   * Returns whether this broker or a follower is congested. Two replicas commit, so a leader can
   * overload the third without any effect on its own latency.
   */
  boolean onTick(boolean isLoopCongested, long nowNanos) {
    if (nowNanos - periodStartNanos >= BrokerTenants.PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      TenantReport newReport = ledTenants.completePeriod();
      if (newReport != null) {
        report = newReport;
        brokerTenants.addReport(newReport, nowNanos);
      }
    }
    if (isLoopCongested) {
      brokerTenants.recordCongestion(nowNanos);
    }
    if ((followerFlags & UNEQUAL_FLAG) != 0) {
      followerUnequalEndNanos = nowNanos + FOLLOWER_FLAG_LIFETIME_NANOS;
    }
    int flags = brokerTenants.getFlags(nowNanos) | followerFlags;
    followerFlags = 0;
    shared = (flags & UNEQUAL_FLAG) != 0 || nowNanos - followerUnequalEndNanos < 0;
    return (flags & CONGESTED_FLAG) != 0;
  }

  void recordAppend(String tenantName, long cost) {
    ledTenants.addCost(tenantName, cost);
  }

  boolean isShared() {
    return shared;
  }
}
