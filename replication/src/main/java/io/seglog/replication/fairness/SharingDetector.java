package io.seglog.replication.fairness;

import static io.seglog.replication.fairness.RecentTenants.NONE;
import static io.seglog.replication.fairness.RecentTenants.mergeSummaries;

/**
 * Detects whether the appends that one loop leads share a broker with those of another tenant, and
 * whether such a broker is congested. That tenant may be led anywhere, so leaders and followers
 * exchange summaries of {@link RecentTenants}.
 */
public final class SharingDetector {
  private final RecentTenants brokerTenants;
  private final RecentTenants replicaTenants = new RecentTenants();

  // What has been recorded since the last tick.
  private int ledSummary = NONE;
  private int followedSummary = NONE;
  private int reportedSummary = NONE;

  private int previousLedSummary = NONE;
  private int brokerSummary = NONE;
  private boolean shared;
  private boolean hasReportedCongestion;

  /** All loops of a broker have the same {@code brokerTenants}, because they share its disk. */
  public SharingDetector(RecentTenants brokerTenants) {
    this.brokerTenants = brokerTenants;
  }

  /** Returns the summary for this loop's followers, which covers this tick and the previous one. */
  public int getLedSummary() {
    return mergeSummaries(previousLedSummary, ledSummary);
  }

  /** Returns the summary for this loop's leaders, of all that its broker leads or follows. */
  public int getBrokerSummary() {
    return brokerSummary;
  }

  public void recordLeaderSummary(int summary) {
    followedSummary = mergeSummaries(followedSummary, summary);
  }

  public void recordFollowerSummary(int summary) {
    boolean isCongested = summary == RecentTenants.CONGESTED;
    hasReportedCongestion |= isCongested;
    reportedSummary =
        mergeSummaries(reportedSummary, isCongested ? RecentTenants.SEVERAL : summary);
  }

  /**
   * Returns whether this broker or a follower is congested. Two replicas commit, so a leader can
   * overload the third without any effect on its own latency.
   */
  boolean onTick(boolean isLoopCongested, long nowNanos) {
    brokerSummary = brokerTenants.addSummary(mergeSummaries(ledSummary, followedSummary), nowNanos);
    shared =
        replicaTenants.addSummary(mergeSummaries(brokerSummary, reportedSummary), nowNanos)
            == RecentTenants.SEVERAL;
    boolean isBrokerCongested = brokerTenants.addCongestion(isLoopCongested, nowNanos);
    if (isBrokerCongested && brokerSummary == RecentTenants.SEVERAL) {
      brokerSummary = RecentTenants.CONGESTED;
    }
    boolean isCongested = isBrokerCongested || hasReportedCongestion;
    hasReportedCongestion = false;
    previousLedSummary = ledSummary;
    ledSummary = NONE;
    followedSummary = NONE;
    reportedSummary = NONE;
    return isCongested;
  }

  void recordAppend(String tenantName) {
    ledSummary = mergeSummaries(ledSummary, RecentTenants.computeKey(tenantName));
  }

  boolean isShared() {
    return shared;
  }
}
