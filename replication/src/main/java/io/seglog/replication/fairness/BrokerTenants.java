package io.seglog.replication.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Sums the reports of all leaders whose appends one broker stores, and decides whether their
 * tenants are <em>unequal</em>: one sends more than all others together, or several similar
 * <em>floods</em> send nearly all, and another is <em>light</em>, with a small fraction of the
 * busiest one's rate. Only a light tenant gains from short queues, because a busy one would wait in
 * its sockets instead. The rule has no absolute rate, because on a cold or starved broker all
 * tenants are slow. Thread-safe.
 */
public final class BrokerTenants {
  static final int UNEQUAL_FLAG = 1;
  static final int CONGESTED_FLAG = 2;
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private static final int MIN_RATE_RATIO = 4;

  /** Limits on a smaller part of the load would hardly shorten the queues. */
  private static final double MIN_FLOOD_SHARE = 0.9;

  /** A newer tenant may not have reached its rate. */
  private static final int MIN_PERIOD_COUNT = 4;

  private static final long CONGESTION_LIFETIME_NANOS = MILLISECONDS.toNanos(200);

  /** A tenant is known for this long, and stays light, because the limits then raise its rate. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(10);

  private static final class Rate {
    long periodCost;
    long averageCost;

    /** Falls slowly, and only while the tenant appends, so that a stall does not make it light. */
    long peakCost;

    int periodCount;
    long lastAppendNanos;

    void completePeriod(long nowNanos) {
      averageCost = (averageCost + periodCost) / 2;
      if (periodCost > 0) {
        lastAppendNanos = nowNanos;
        peakCost = Math.max(averageCost, peakCost - peakCost / 8);
      }
      periodCost = 0;
      periodCount = Math.min(periodCount + 1, MIN_PERIOD_COUNT);
    }
  }

  private final Map<Integer, Rate> ratesByKey = new HashMap<>();
  private final ThroughputMeter throughput = new ThroughputMeter();
  private long periodStartNanos;
  private volatile long unequalEndNanos;
  private volatile long congestionEndNanos;

  public BrokerTenants(long nowNanos) {
    periodStartNanos = nowNanos;
    unequalEndNanos = nowNanos;
    congestionEndNanos = nowNanos;
  }

  int getFlags(long nowNanos) {
    return (nowNanos - unequalEndNanos < 0 ? UNEQUAL_FLAG : 0)
        | (nowNanos - congestionEndNanos < 0 ? CONGESTED_FLAG : 0);
  }

  ThroughputMeter getThroughput() {
    return throughput;
  }

  void recordCongestion(long nowNanos) {
    congestionEndNanos = nowNanos + CONGESTION_LIFETIME_NANOS;
  }

  synchronized void addReport(TenantReport report, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      completePeriod(nowNanos);
    }
    for (TenantReport.TenantCost entry : report.costs()) {
      ratesByKey.computeIfAbsent(entry.tenantKey(), _ -> new Rate()).periodCost += entry.cost();
    }
  }

  private void completePeriod(long nowNanos) {
    if (nowNanos - periodStartNanos > MEMORY_NANOS) {
      ratesByKey.clear();
    }
    throughput.completePeriod(nowNanos - periodStartNanos);
    periodStartNanos = nowNanos;
    ratesByKey.values().forEach(rate -> rate.completePeriod(nowNanos));
    ratesByKey.values().removeIf(rate -> nowNanos - rate.lastAppendNanos > MEMORY_NANOS);
    var busiest = new Rate();
    long peakSum = 0;
    for (Rate rate : ratesByKey.values()) {
      busiest = rate.averageCost > busiest.averageCost ? rate : busiest;
      peakSum += rate.peakCost;
    }
    boolean isDominant = busiest.averageCost > peakSum - busiest.peakCost;
    if (!isDominant && sumFloodCosts(busiest) < MIN_FLOOD_SHARE * (double) peakSum) {
      return;
    }
    // A broker stores unequal parts of equal tenants, so the ratio among several is higher.
    int minRateRatio = isDominant ? MIN_RATE_RATIO : MIN_RATE_RATIO * MIN_RATE_RATIO;
    for (Rate rate : ratesByKey.values()) {
      long endNanos = rate.lastAppendNanos + MEMORY_NANOS;
      if (rate.periodCount == MIN_PERIOD_COUNT
          && minRateRatio * rate.peakCost < busiest.averageCost
          && endNanos - unequalEndNanos > 0) {
        unequalEndNanos = endNanos;
      }
    }
  }

  private long sumFloodCosts(Rate busiest) {
    return ratesByKey.values().stream()
        .mapToLong(rate -> rate.peakCost)
        .filter(cost -> MIN_RATE_RATIO * cost >= busiest.averageCost)
        .sum();
  }
}
