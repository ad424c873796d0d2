package io.seglog.replication.fairness;

import java.util.concurrent.TimeUnit;

/**
 * Whether no light tenant, one or several have appended recently. Such a <em>summary</em> is an
 * int: {@link #NONE}, the key of one tenant, or {@link #SEVERAL}. Thread-safe.
 */
public final class RecentTenants {
  public static final int NONE = 0;
  static final int SEVERAL = 4;

  /** Added to the summary of a broker whose own appends are congested. */
  static final int CONGESTED_BIT = 2;

  private static final long CONGESTION_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private int lastSummary = NONE;
  private long lastNanos;
  private boolean hasEarlierTenant;
  private long earlierTenantNanos;
  private boolean wasCongested;
  private long congestionNanos;

  static int computeKey(String tenantName) {
    return 4 * tenantName.hashCode() + 1;
  }

  static int mergeSummaries(int first, int second) {
    if (first == second || second == NONE) {
      return first;
    }
    return first == NONE ? second : SEVERAL;
  }

  /** Records whether one loop is congested, and returns whether any has just been. */
  synchronized boolean addCongestion(boolean isCongested, long nowNanos) {
    if (isCongested) {
      wasCongested = true;
      congestionNanos = nowNanos;
    }
    return wasCongested && nowNanos - congestionNanos < CONGESTION_LIFETIME_NANOS;
  }

  /** Records {@code summary}, and returns that of the last two seconds. */
  synchronized int addSummary(int summary, long nowNanos) {
    if (summary != NONE) {
      if (lastSummary != NONE && lastSummary != summary) {
        hasEarlierTenant = true;
        earlierTenantNanos = lastNanos;
      }
      lastSummary = summary;
      lastNanos = nowNanos;
    }
    if (hasEarlierTenant && nowNanos - earlierTenantNanos < LIFETIME_NANOS) {
      return SEVERAL;
    }
    return nowNanos - lastNanos < LIFETIME_NANOS ? lastSummary : NONE;
  }
}
