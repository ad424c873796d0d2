package io.seglog.replication.maintenance;

import io.seglog.replication.RepairThrottle;
import io.seglog.runtime.Clock;
import io.seglog.runtime.config.Settings;

/** The limits that all data loops of a broker share, because they share its disk and network. */
public record RepairThrottles(RepairThrottle inbound, RepairThrottle outbound) {
  public static RepairThrottles fromSettings(Settings settings, Clock clock) {
    long latencyLimitNanos = settings.getValue(MaintenanceSettings.REPAIR_LATENCY_LIMIT);
    return new RepairThrottles(
        new RepairThrottle(
            clock, settings.getValue(MaintenanceSettings.REPAIR_RATE), latencyLimitNanos),
        new RepairThrottle(clock, Long.MAX_VALUE, latencyLimitNanos));
  }
}
