package io.seglog.replication.fairness;

import io.seglog.replication.fairness.TenantReport.TenantCost;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sums the cost of the appends that one loop leads, by tenant and period. */
final class LedTenants {
  private static final class Total {
    long cost;
  }

  private Map<String, Total> totalsByTenant = new HashMap<>();
  private @Nullable String lastTenantName;
  private Total lastTotal = new Total();

  @SuppressWarnings("ReferenceEquality") // A cache, which equal instances may miss.
  void addCost(String tenantName, long cost) {
    if (tenantName != lastTenantName) {
      lastTenantName = tenantName;
      lastTotal = totalsByTenant.computeIfAbsent(tenantName, _ -> new Total());
    }
    lastTotal.cost += cost;
  }

  /** Returns null if the period had no append. */
  @Nullable TenantReport completePeriod() {
    if (totalsByTenant.isEmpty()) {
      return null;
    }
    List<TenantCost> costs =
        totalsByTenant.entrySet().stream()
            .map(entry ->
                new TenantCost(
                    entry.getKey().hashCode(),
                    Math.clamp(entry.getValue().cost, 0, Integer.MAX_VALUE)))
            .sorted(Comparator.comparingInt(TenantCost::cost).reversed())
            .limit(TenantReport.MAX_TENANT_COUNT)
            .toList();
    totalsByTenant = new HashMap<>();
    lastTenantName = null;
    return new TenantReport(costs);
  }
}
