package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the <em>light</em> tenants among those that one loop leads. Only they gain from limits, so
 * tenants that are all equally busy keep their full throughput.
 */
final class TenantRates {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);
  private static final long MEMORY_NANOS = SECONDS.toNanos(10);

  /** About what the smallest window admits, so limits cannot slow a tenant below this rate. */
  private static final long MAX_LIGHT_COST_PER_PERIOD = 32 * WindowController.MIN_WINDOW_COST;

  /** A tenant is also light if the busiest one sends this many times as much. */
  private static final int MIN_RATE_RATIO = 4;

  /** A new tenant may be a flood that has not reached its rate. */
  private static final int MIN_PERIOD_COUNT = 3;

  private static final class Rate {
    long periodCost;
    long averageCost;
    int periodCount;
    long lastAppendNanos;
    long heavyEndNanos;
    long outweighedEndNanos;

    Rate(long nowNanos) {
      heavyEndNanos = nowNanos;
      outweighedEndNanos = nowNanos;
    }
  }

  private final Map<String, Rate> ratesByTenant = new HashMap<>();
  private String lastTenantName = "";
  private Rate lastRate = new Rate(0);
  private long periodStartNanos;
  private int lightSummary = RecentTenants.NONE;
  private int summary = RecentTenants.NONE;

  /** Returns the summary of the light tenants. */
  int getLightSummary() {
    return lightSummary;
  }

  /** Returns the summary of all tenants. */
  int getSummary() {
    return summary;
  }

  @SuppressWarnings("ReferenceEquality") // A cache, which equal instances may miss.
  void addCost(String tenantName, long cost) {
    if (tenantName != lastTenantName) {
      lastTenantName = tenantName;
      lastRate = ratesByTenant.computeIfAbsent(tenantName, _ -> new Rate(periodStartNanos));
    }
    lastRate.periodCost += cost;
  }

  void onTick(long nowNanos) {
    if (ratesByTenant.isEmpty()) {
      periodStartNanos = nowNanos;
    }
    if (Math.abs(nowNanos - periodStartNanos) < PERIOD_NANOS) {
      return;
    }
    periodStartNanos = nowNanos;
    long maxCost = 0;
    for (Rate rate : ratesByTenant.values()) {
      completePeriod(rate, nowNanos);
      maxCost = Math.max(maxCost, rate.averageCost);
    }
    ratesByTenant.values().removeIf(rate -> nowNanos - rate.lastAppendNanos > MEMORY_NANOS);
    lastTenantName = "";
    summary = RecentTenants.NONE;
    lightSummary = RecentTenants.NONE;
    for (Map.Entry<String, Rate> entry : ratesByTenant.entrySet()) {
      int key = RecentTenants.computeKey(entry.getKey());
      summary = RecentTenants.mergeSummaries(summary, key);
      if (checkLight(entry.getValue(), maxCost, nowNanos)) {
        lightSummary = RecentTenants.mergeSummaries(lightSummary, key);
      }
    }
  }

  private static void completePeriod(Rate rate, long nowNanos) {
    if (rate.periodCost > 0) {
      rate.lastAppendNanos = nowNanos;
    }
    if (rate.periodCost > MAX_LIGHT_COST_PER_PERIOD) {
      rate.heavyEndNanos = nowNanos + MEMORY_NANOS;
    }
    rate.averageCost = (rate.averageCost + rate.periodCost) / 2;
    rate.periodCost = 0;
    rate.periodCount = Math.min(rate.periodCount + 1, MIN_PERIOD_COUNT);
  }

  /** An outweighed tenant stays light for a while, because the limits then raise its rate. */
  private static boolean checkLight(Rate rate, long maxCost, long nowNanos) {
    if (rate.periodCount < MIN_PERIOD_COUNT) {
      return false;
    }
    if (rate.lastAppendNanos == nowNanos && MIN_RATE_RATIO * rate.averageCost < maxCost) {
      rate.outweighedEndNanos = nowNanos + MEMORY_NANOS;
    }
    return nowNanos - rate.heavyEndNanos >= 0 || nowNanos - rate.outweighedEndNanos < 0;
  }
}
