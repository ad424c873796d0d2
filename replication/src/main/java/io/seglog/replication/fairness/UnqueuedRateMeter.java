package io.seglog.replication.fairness;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Measures the rate that a loop's busiest tenant had before the appends began to queue. */
final class UnqueuedRateMeter {
  /** One second. The start of a flood is undetected for a shorter time, so it does not count. */
  private static final int PERIOD_COUNT = 4;

  private final long[] periodCosts = new long[PERIOD_COUNT];
  private int periodIndex;
  private @Nullable TenantReport lastReport;
  private boolean periodHadQueue;

  @SuppressWarnings("ReferenceEquality") // Each period has a new instance.
  void onTick(boolean hasQueue, @Nullable TenantReport report) {
    periodHadQueue |= hasQueue;
    if (report == null || report == lastReport) {
      return;
    }
    if (!periodHadQueue) {
      periodCosts[periodIndex] = report.costs().getFirst().cost();
      periodIndex = (periodIndex + 1) % PERIOD_COUNT;
    }
    lastReport = report;
    periodHadQueue = false;
  }

  double getCostPerNano() {
    return (double) Arrays.stream(periodCosts).min().orElseThrow() / BrokerTenants.PERIOD_NANOS;
  }
}
