package io.seglog.replication.fairness;

import static io.seglog.replication.fairness.RecentTenants.CONGESTED_BIT;
import static io.seglog.replication.fairness.RecentTenants.NONE;
import static io.seglog.replication.fairness.RecentTenants.mergeSummaries;

/**
 * Detects whether the appends that one loop leads share a broker with those of another, light
 * tenant, and whether such a broker is congested. That tenant may be led anywhere, so leaders and
 * followers exchange summaries of {@link RecentTenants}.
 */
public final class SharingDetector {
  private final RecentTenants brokerTenants;
  private final RecentTenants replicaTenants = new RecentTenants();
  private final TenantRates ledRates = new TenantRates();

  // What has been recorded since the last tick.
  private int followedSummary = NONE;
  private int reportedSummary = NONE;
  private boolean hasReportedCongestion;

  private int brokerSummary = NONE;
  private boolean shared;

  /** All loops of a broker have the same {@code brokerTenants}, because they share its disk. */
  public SharingDetector(RecentTenants brokerTenants) {
    this.brokerTenants = brokerTenants;
  }

  /** Returns the summary for this loop's followers. */
  public int getLedSummary() {
    return ledRates.getLightSummary();
  }

  /** Returns the summary for this loop's leaders, of all that its broker leads or follows. */
  public int getBrokerSummary() {
    return brokerSummary;
  }

  public void recordLeaderSummary(int summary) {
    followedSummary = mergeSummaries(followedSummary, summary);
  }

  public void recordFollowerSummary(int summary) {
    hasReportedCongestion |= (summary & CONGESTED_BIT) != 0;
    reportedSummary = mergeSummaries(reportedSummary, summary & ~CONGESTED_BIT);
  }

  /**
   * Returns whether this broker or a follower is congested. Two replicas commit, so a leader can
   * overload the third without any effect on its own latency.
   */
  boolean onTick(boolean isLoopCongested, long nowNanos) {
    ledRates.onTick(nowNanos);
    int storedSummary =
        brokerTenants.addSummary(mergeSummaries(getLedSummary(), followedSummary), nowNanos);
    int lightSummary =
        replicaTenants.addSummary(mergeSummaries(storedSummary, reportedSummary), nowNanos);
    shared =
        lightSummary != NONE
            && mergeSummaries(lightSummary, ledRates.getSummary()) == RecentTenants.SEVERAL;
    boolean isBrokerCongested = brokerTenants.addCongestion(isLoopCongested, nowNanos);
    boolean isCongested = isBrokerCongested || hasReportedCongestion;
    brokerSummary = storedSummary | (isBrokerCongested ? CONGESTED_BIT : 0);
    followedSummary = NONE;
    reportedSummary = NONE;
    hasReportedCongestion = false;
    return isCongested;
  }

  void recordAppend(String tenantName, long cost) {
    ledRates.addCost(tenantName, cost);
  }

  boolean isShared() {
    return shared;
  }
}
