package io.seglog.cli.launcher;

import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One broker's entry in {@code cluster.json}.
 *
 * @param pid of the last start; null after the launcher has stopped the broker
 */
public record LocalBroker(
    int id,
    @Nullable Long pid,
    String datacenter,
    String rack,
    String dataDir,
    String configFile,
    String logFile,
    String address,
    String kafkaAddress,
    String httpAddress) {
  private static final int DATACENTER_COUNT = 3;

  static LocalBroker create(Path clusterDirectory, ClusterOptions options, int id) {
    int rackIndex = id % options.rackCount();
    int firstPort = Ports.getFirstPort(options, id);
    HostShare share = options.hostShare();
    String host = share == null ? Ports.HOST : share.host();
    // The config and log files are outside the data directory, so that they survive its removal.
    String dataDirectory = clusterDirectory.resolve("broker-" + id).toString();
    return new LocalBroker(
        id,
        null,
        share == null ? "dc" + rackIndex % DATACENTER_COUNT : share.datacenter(),
        share == null ? "r" + rackIndex : share.rack(),
        dataDirectory,
        dataDirectory + ".properties",
        dataDirectory + ".log",
        host + ":" + Ports.getNativePort(options, id),
        host + ":" + firstPort,
        host + ":" + (firstPort + 2));
  }

  /** Returns this entry with its files in {@code clusterDirectory}, which may be a copy. */
  LocalBroker withDirectory(Path clusterDirectory) {
    UnaryOperator<String> resolveFile =
        path -> clusterDirectory.resolve(Path.of(path).getFileName()).toString();
    return new LocalBroker(
        id,
        pid,
        datacenter,
        rack,
        resolveFile.apply(dataDir),
        resolveFile.apply(configFile),
        resolveFile.apply(logFile),
        address,
        kafkaAddress,
        httpAddress);
  }

  LocalBroker withPid(@Nullable Long newPid) {
    return new LocalBroker(
        id,
        newPid,
        datacenter,
        rack,
        dataDir,
        configFile,
        logFile,
        address,
        kafkaAddress,
        httpAddress);
  }
}
