package io.seglog.ecosystemtests;

import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.runtime.Address;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/** Apache Kafka on loopback: two brokers and a separate controller. */
final class ReferenceKafka implements KafkaProtocolCluster {
  private static final int CONTROLLER_ID = 2;

  private final ExternalPrograms programs = new ExternalPrograms();
  private final Path directory = Files.createTempDirectory("seglog-kafka-");
  private final int basePort = Ports.findFreeBasePort(1);
  private final List<Process> nodes = new ArrayList<>();
  private final Admin admin;

  ReferenceKafka() throws IOException {
    this("");
  }

  ReferenceKafka(String extraProperties) throws IOException {
    for (int nodeId = 0; nodeId <= CONTROLLER_ID; nodeId++) {
      nodes.add(startNode(nodeId, extraProperties));
    }
    admin = Admin.create(Map.of("bootstrap.servers", getKafkaBootstrap()));
    TestCluster.waitUntil(
        "both Kafka brokers have registered",
        () -> KafkaProtocolCluster.awaitResult(admin.describeCluster().nodes()).size() == 2);
  }

  @Override
  public List<Address> listKafkaAddresses() {
    return List.of(new Address(Ports.HOST, basePort), new Address(Ports.HOST, basePort + 1));
  }

  @Override
  public boolean leadsMetadata(int brokerId, String topic) {
    return false;
  }

  @Override
  public void setBrokerPaused(int brokerId, boolean isPaused) {
    String pid = String.valueOf(nodes.get(brokerId).pid());
    Programs.runProgram(new ProcessBuilder("kill", isPaused ? "-STOP" : "-CONT", pid), "")
        .requireSuccess();
  }

  @Override
  public void moveLeader(TopicPartition partition, int leaderId) {
    var reassignment = new NewPartitionReassignment(List.of(1 - leaderId));
    KafkaProtocolCluster.awaitResult(
        admin.alterPartitionReassignments(Map.of(partition, Optional.of(reassignment))).all());
  }

  @Override
  public void close() throws IOException {
    admin.close();
    programs.close();
    TemporaryCluster.deleteDirectory(directory);
  }

  @Override
  public String toString() {
    return "Apache Kafka";
  }

  private Process startNode(int nodeId, String extraProperties) throws IOException {
    boolean isController = nodeId == CONTROLLER_ID;
    Path config =
        Files.writeString(
            directory.resolve(nodeId + ".properties"),
            """
            node.id=%d
            process.roles=%s
            listeners=%s://127.0.0.1:%d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=%d@127.0.0.1:%d
            log.dirs=%s
            %s
            log.index.size.max.bytes=131072
            auto.create.topics.enable=false
            offsets.topic.num.partitions=2
            offsets.topic.replication.factor=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            """
                .formatted(
                    nodeId,
                    isController ? "controller" : "broker",
                    isController ? "CONTROLLER" : "PLAINTEXT",
                    basePort + nodeId,
                    CONTROLLER_ID,
                    basePort + CONTROLLER_ID,
                    directory.resolve("data-" + nodeId),
                    extraProperties));
    Programs.runProgram(
            new ProcessBuilder(
                ExternalPrograms.createJavaCommand(
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id",
                    "c2VnbG9nLW1pZ3JhdGUtMQ",
                    "--config",
                    config)),
            "")
        .requireSuccess();
    return programs.startJava("kafka-" + nodeId, "kafka.Kafka", config);
  }
}
