package io.seglog.replication.maintenance;

import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.RateLimiter;
import io.seglog.runtime.config.Setting;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The broker settings of repair, scrubbing and reconciliation. */
public final class MaintenanceSettings {
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofBytes(
          "repair.rate", "32MiB", "1KiB", "Bytes per second that one broker copies from others.");
  public static final Setting<Long> SCRUB_RATE =
      Setting.ofBytes(
          "scrub.rate",
          "8MiB",
          "1KiB",
          "Bytes per second that one broker reads to verify its sealed segments.");
  public static final Setting<Long> SCRUB_INTERVAL =
      Setting.ofNanos(
          "scrub.interval",
          "1d",
          "100ms",
          "Pause between scrubs. The first starts at a random time within this interval.");
  public static final Setting<Long> RECONCILE_INTERVAL =
      Setting.ofNanos(
          "reconcile.interval",
          "1h",
          "1s",
          "Pause between comparisons of all stored replicas with the shards. One also follows each"
              + " restart.");

  public static final List<Setting<?>> ALL =
      List.of(REPAIR_RATE, SCRUB_RATE, SCRUB_INTERVAL, RECONCILE_INTERVAL);

  private MaintenanceSettings() {}

  /** Creates a limiter for one data loop's share of the broker's {@code rate}. */
  static RateLimiter createRateLimiter(DataLoopContext context, Setting<Long> rate) {
    return new RateLimiter(
        context.environment().clock(),
        (double) context.settings().getValue(rate) / context.loopCount(),
        TimeUnit.MILLISECONDS.toNanos(50));
  }
}
