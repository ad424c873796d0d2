package io.seglog.cli.launcher;

import java.nio.file.Path;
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
    int firstPort = Ports.getFirstPort(options.basePort(), id);
    // The config and log files are outside the data directory, so that they survive its removal.
    String dataDirectory = clusterDirectory.resolve("broker-" + id).toString();
    return new LocalBroker(
        id,
        null,
        "dc" + rackIndex % DATACENTER_COUNT,
        "r" + rackIndex,
        dataDirectory,
        dataDirectory + ".properties",
        dataDirectory + ".log",
        Ports.HOST + ":" + (firstPort + 1),
        Ports.HOST + ":" + firstPort,
        Ports.HOST + ":" + (firstPort + 2));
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
