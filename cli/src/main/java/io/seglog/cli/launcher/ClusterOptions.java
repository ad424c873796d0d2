package io.seglog.cli.launcher;

import io.seglog.client.common.ClientConfig;
import io.seglog.security.SecuritySettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options of a local cluster.
 *
 * @param shardCount 0 selects the default for the broker count
 * @param basePort broker {@code i} listens on the three ports from {@code basePort + 3 * i}
 * @param pinnedCoreCount cores to which each broker is pinned; 0 disables pinning
 * @param memoryBytes maximum heap plus direct memory of each broker; 0 derives it from the host
 * @param settings broker settings, in addition to those that the launcher assigns
 * @param jvmOptions options that follow, and so override, those that the launcher chooses
 * @param hostShare null if the whole cluster runs on this host
 */
public record ClusterOptions(
    int shardCount,
    int rackCount,
    int basePort,
    int pinnedCoreCount,
    long memoryBytes,
    Map<String, String> settings,
    List<String> jvmOptions,
    @Nullable HostShare hostShare) {
  public static final int DEFAULT_BASE_PORT = 9092;
  private static final int DEFAULT_RACK_COUNT = 3;

  public static ClusterOptions createDefault(int basePort) {
    return new ClusterOptions(0, DEFAULT_RACK_COUNT, basePort, 0, 0, Map.of(), List.of(), null);
  }

  public ClusterOptions withHostShare(HostShare share) {
    return new ClusterOptions(
        shardCount, rackCount, basePort, pinnedCoreCount, memoryBytes, settings, jvmOptions, share);
  }

  /** If the brokers have a security directory, applies its {@code admin.properties}. */
  public ClientConfig addAdminCredentials(ClientConfig config) {
    String directory = settings.get(SecuritySettings.DIRECTORY.key());
    return directory == null
        ? config
        : config.withSecurityFile(Path.of(directory, "admin.properties"));
  }

  int getFirstBrokerId() {
    return hostShare == null ? 0 : hostShare.firstBrokerId();
  }

  /** Returns the position of a broker among those of this host. */
  int getLocalIndex(int brokerId) {
    return brokerId - getFirstBrokerId();
  }
}
