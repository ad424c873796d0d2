package io.seglog.simulation.cluster;

import io.seglog.membership.MembershipSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.server.BrokerSettings;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;

/** The topology of a simulated cluster, and the settings that all its brokers share. */
public record ClusterProfile(
    int brokerCount,
    int datacenterCount,
    int racksPerDatacenter,
    int shardCount,
    Settings settings) {

  /** Draws limits that are small enough for a short run to reach them. */
  public static ClusterProfile drawProfile(
      Sampler sampler, int minBrokerCount, int maxBrokerCount) {
    Settings settings =
        Settings.DEFAULTS
            .withValue(StorageSettings.CACHE_BYTES, sampler.drawLogUniform(8 << 10, 512 << 10))
            .withValue(StorageSettings.FILE_BYTES, sampler.drawLogUniform(32 << 10, 512 << 10))
            .withValue(StorageSettings.READ_THREADS, sampler.drawInteger(1, 2))
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB")
            .withValue(BrokerSettings.MIN_GROUP_RATE, 0)
            .withValue(ReplicationSettings.FOLLOWER_ROTATION, "20s")
            .withValue(
                HostingSettings.MIN_COMPACTION_BYTES, sampler.drawLogUniform(1 << 10, 64 << 10))
            .withValue(HostingSettings.REPLACEMENT_DELAY, sampler.drawLogUniform(1, 20) + "s")
            .withValue(MaintenanceSettings.REPAIR_RATE, sampler.drawLogUniform(1 << 20, 32 << 20))
            .withValue(MaintenanceSettings.SCRUB_INTERVAL, sampler.drawLogUniform(5, 3600) + "s")
            .withValue(MaintenanceSettings.RECONCILE_INTERVAL, sampler.drawLogUniform(5, 60) + "s")
            .withValue(MetadataSettings.REPAIR_GRACE_PERIOD, sampler.drawLogUniform(1, 30) + "s")
            .withValue(MetadataSettings.QUEUE_BYTES, sampler.drawLogUniform(16 << 10, 1 << 20))
            .withValue(MetadataSettings.CACHE_BYTES, sampler.drawLogUniform(256, 1 << 20))
            .withValue(ReplicationSettings.BUFFER_BYTES, sampler.drawLogUniform(64 << 10, 4 << 20))
            .withValue(
                ReplicationSettings.LEADER_RANGE_BYTES, sampler.drawLogUniform(4 << 10, 4 << 20));
    settings =
        settings.withValue(
            MembershipSettings.DISK_REPLACEMENT_DELAY,
            Duration.ofNanos(settings.getValue(MetadataSettings.REPAIR_GRACE_PERIOD) / 2).toMillis()
                + "ms");
    settings =
        settings
            .withValue(CompactionSettings.INDEX_BYTES, sampler.drawLogUniform(1 << 10, 1 << 20))
            .withValue(CompactionSettings.RATE, sampler.drawLogUniform(256 << 10, 256 << 20))
            .withValue(
                CompactionSettings.PRODUCER_DELAY,
                sampler.drawElement(List.of("0s", "0s", "0s", "3s")));
    // Half of the seeds use relays. Deriving this from a drawn value leaves later draws unchanged.
    if (settings.getValue(MetadataSettings.CACHE_BYTES) % 2 == 0) {
      settings = settings.withValue(MetadataSettings.RELAY_MIN_BROKERS, 1);
    }
    settings =
        settings.withValue(
            ReplicationSettings.PRODUCER_CHECKPOINT_BYTES,
            settings.getValue(MetadataSettings.CACHE_BYTES) / 64);
    return new ClusterProfile(
        (int) sampler.drawLogUniform(minBrokerCount, maxBrokerCount),
        sampler.drawElement(List.of(1, 2, 3, 3)),
        sampler.drawInteger(1, 3),
        sampler.drawInteger(1, 4),
        settings);
  }

  public ClusterProfile withSetting(Setting<?> setting, Object value) {
    return new ClusterProfile(
        brokerCount,
        datacenterCount,
        racksPerDatacenter,
        shardCount,
        settings.withValue(setting, value));
  }
}
