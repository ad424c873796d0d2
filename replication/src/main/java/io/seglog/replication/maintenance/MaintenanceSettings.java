package io.seglog.replication.maintenance;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of repair, scrubbing and reconciliation. */
public final class MaintenanceSettings {
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofBytes(
          "repair.rate",
          "4GiB",
          "1KiB",
          "Limit on the bytes per second that one broker copies from others. Between 32MiB and this"
              + " limit, the rate follows repair.latency.limit.");

  public static final Setting<Long> REPAIR_LATENCY_LIMIT =
      Setting.ofNanos(
          "repair.latency.limit",
          "15ms",
          "1ms",
          "Latency of a broker's appends and disk writes above which it slows the copies that it"
              + " makes or serves.");
  public static final Setting<Long> SCRUB_RATE =
      Setting.ofBytes(
          "scrub.rate",
          "8MiB",
          "1KiB",
          "Bytes per second that one broker reads to verify its sealed segments, unless"
              + " scrub.max.duration requires more.");

  public static final Setting<Long> SCRUB_MAX_DURATION =
      Setting.ofNanos(
          "scrub.max.duration",
          "12d",
          "1s",
          "Time within which one scrub reads all sealed segments.");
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
              + " restart, and each time that gossip has suspected the broker.");

  public static final List<Setting<?>> ALL =
      List.of(
          REPAIR_RATE,
          REPAIR_LATENCY_LIMIT,
          SCRUB_RATE,
          SCRUB_MAX_DURATION,
          SCRUB_INTERVAL,
          RECONCILE_INTERVAL);

  private MaintenanceSettings() {}
}
