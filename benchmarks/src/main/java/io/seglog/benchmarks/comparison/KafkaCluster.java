package io.seglog.benchmarks.comparison;

import static io.seglog.benchmarks.comparison.PeerProcesses.BROKER_COUNT;
import static io.seglog.benchmarks.comparison.PeerProcesses.HOST;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts Kafka brokers in three racks. */
final class KafkaCluster {
  private static final int CONTROLLER_COUNT = 3;
  private static final String CLUSTER_ID = "c2VnbG9nLWNvbXBhcmUtMQ";

  private KafkaCluster() {}

  /** Returns the bootstrap servers. With {@code syncsEachWrite}, every append is synced. */
  static String startCluster(PeerProcesses processes, boolean syncsEachWrite) throws IOException {
    return startCluster(processes, syncsEachWrite, BROKER_COUNT, "6g", Map.of());
  }

  static String startCluster(
      PeerProcesses processes,
      boolean syncsEachWrite,
      int brokerCount,
      String heapSize,
      Map<String, Object> overrides)
      throws IOException {
    List<Integer> ports = Stream.generate(processes::allocatePort).limit(brokerCount).toList();
    List<Integer> controllerPorts =
        Stream.generate(processes::allocatePort).limit(CONTROLLER_COUNT).toList();
    String voters =
        IntStream.range(0, CONTROLLER_COUNT)
            .mapToObj(id -> id + "@" + HOST + ":" + controllerPorts.get(id))
            .collect(Collectors.joining(","));
    for (int id = 0; id < brokerCount; id++) {
      boolean isController = id < CONTROLLER_COUNT;
      Path dataDirectory = Files.createDirectories(processes.getDataDirectory("broker-" + id));
      Files.writeString(
          dataDirectory.resolve("meta.properties"),
          "version=1\ncluster.id=%s\nnode.id=%d\n".formatted(CLUSTER_ID, id));
      var values =
          new HashMap<String, Object>(
              Map.of(
                  "node.id",
                  id,
                  "broker.rack",
                  "r" + id % 3,
                  "process.roles",
                  isController ? "broker,controller" : "broker",
                  "controller.quorum.voters",
                  voters,
                  "listeners",
                  "PLAINTEXT://"
                      + HOST
                      + ":"
                      + ports.get(id)
                      + (isController
                          ? ",CONTROLLER://" + HOST + ":" + controllerPorts.get(id)
                          : ""),
                  "log.dirs",
                  dataDirectory,
                  // A thread blocks during each fsync.
                  "num.io.threads",
                  syncsEachWrite ? 12 : 4,
                  "num.replica.fetchers",
                  syncsEachWrite ? 2 : 1,
                  "log.flush.interval.messages",
                  syncsEachWrite ? 1 : Long.MAX_VALUE));
      values.putAll(overrides);
      processes.startJava(
          "broker",
          id,
          heapSize,
          "kafka.Kafka",
          processes.writeConfig("server.properties", values));
    }
    ports.forEach(processes::waitForPort);
    return ports.stream().map(port -> HOST + ":" + port).collect(Collectors.joining(","));
  }
}
