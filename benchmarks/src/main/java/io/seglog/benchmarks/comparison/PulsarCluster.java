package io.seglog.benchmarks.comparison;

import static io.seglog.benchmarks.comparison.PeerProcesses.BROKER_COUNT;
import static io.seglog.benchmarks.comparison.PeerProcesses.HOST;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;

/** Starts a bookie and a broker on each node, and one ZooKeeper server on the first. */
final class PulsarCluster {
  private PulsarCluster() {}

  /** Returns the service URL. */
  static String startCluster(PeerProcesses processes) throws IOException {
    int zooKeeperPort = processes.allocatePort();
    String metadataUrl = "zk:" + HOST + ":" + zooKeeperPort;
    String zooKeeperConfig =
        processes.writeConfig(
            "zookeeper.properties",
            Map.of(
                "clientPort", zooKeeperPort, "dataDir", processes.getDataDirectory("zookeeper")));
    processes.startJava(
        "zookeeper", 0, "1g", "org.apache.zookeeper.server.ZooKeeperServerMain", zooKeeperConfig);
    processes.waitForPort(zooKeeperPort);
    processes.requireSuccess(
        processes.startJava(
            "setup",
            1,
            "512m",
            "org.apache.pulsar.PulsarClusterMetadataSetup",
            "--cluster=bench",
            "--metadata-store=" + metadataUrl,
            "--configuration-metadata-store=" + metadataUrl,
            "--web-service-url=http://" + HOST + ":" + processes.allocatePort(),
            "--default-namespace-bundle-number=96"));
    var ports = new ArrayList<Integer>();
    var brokerAddresses = new ArrayList<String>();
    for (int index = 0; index < BROKER_COUNT; index++) {
      int bookiePort = processes.allocatePort();
      int brokerPort = processes.allocatePort();
      String bookieConfig =
          processes.writeConfig(
              "bookie.properties",
              Map.of(
                  "bookiePort",
                  bookiePort,
                  "metadataServiceUri",
                  "metadata-store:" + metadataUrl,
                  "journalDirectories",
                  processes.getDataDirectory("journal-" + index),
                  "ledgerDirectories",
                  processes.getDataDirectory("ledgers-" + index)));
      processes.startJava(
          "bookie",
          index,
          "2g",
          "-Dbookkeeper.metadata.bookie.drivers=org.apache.pulsar.metadata.bookkeeper.PulsarMetadataBookieDriver",
          "org.apache.bookkeeper.server.Main",
          "--conf",
          bookieConfig);
      String brokerConfig =
          processes.writeConfig(
              "broker.properties",
              Map.of(
                  "metadataStoreUrl",
                  metadataUrl,
                  "brokerServicePort",
                  brokerPort,
                  "webServicePort",
                  processes.allocatePort()));
      processes.startJava(
          "broker",
          index,
          "6g",
          "org.apache.pulsar.PulsarBrokerStarter",
          "--broker-conf",
          brokerConfig);
      Collections.addAll(ports, bookiePort, brokerPort);
      brokerAddresses.add(HOST + ":" + brokerPort);
    }
    ports.forEach(processes::waitForPort);
    return "pulsar://" + String.join(",", brokerAddresses);
  }
}
