package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandsTest {
  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(3);

  @BeforeEach
  void produceRecord() {
    cluster.runCommand("topic create clicks").requireSuccess();
    cluster.runCommand("produce clicks", "first\n").requireSuccess();
  }

  @Test
  void keepsDataAndClusterFileThroughAddRestartAndStop() throws IOException {
    LocalBroker originalBroker = cluster.readState().getBroker(1);

    cluster.runCommand("cluster add --brokers 1").requireSuccess();
    cluster.runCommand("cluster restart --broker 1").requireSuccess();

    JsonObject state =
        JsonParser.parseString(Files.readString(cluster.getDirectory().resolve("cluster.json")))
            .getAsJsonObject();
    JsonObject broker = state.getAsJsonArray("brokers").get(1).getAsJsonObject();
    assertThat(state.keySet()).contains("bootstrap", "kafka_bootstrap");
    assertThat(broker.keySet())
        .contains(
            "id", "datacenter", "rack", "data_dir", "address", "kafka_address", "http_address");
    assertThat(findProcesses())
        .extracting(ProcessHandle::pid)
        .hasSize(4)
        .contains(broker.get("pid").getAsLong())
        .doesNotContain(originalBroker.pid());

    cluster.pauseBrokers(cluster.getBrokerIds());
    cluster.runCommand("topic describe clicks --timeout 200ms").requireFailure(75, "retry");
    cluster.resumeBrokers(List.of(0, 1));
    cluster.runCommand("cluster stop").requireSuccess();
    assertThat(findProcesses()).isEmpty();
    cluster.runCommand("cluster status").requireFailure(75, "seglog cluster start");

    cluster.runCommand("cluster start").requireSuccess();
    assertThat(findProcesses()).hasSize(4);
    assertRecordIsReadable();
  }

  @Test
  void restartsDecommissionedBrokerOnlyWithNewDataDirectory() throws IOException {
    cluster.runCommand("cluster add --brokers 1").requireSuccess();
    cluster.runCommand("broker decommission 3").requireSuccess();

    cluster.runCommand("cluster restart --broker 3").requireFailure(1, "broker 3 exited");

    Path dataDirectory = Path.of(cluster.readState().getBroker(3).dataDir());
    Files.move(dataDirectory, dataDirectory.resolveSibling("decommissioned"));
    cluster.runCommand("cluster restart --broker 3").requireSuccess();
    assertThat(findProcesses()).hasSize(4);
  }

  @Test
  void usesOnlyTheFilesAndProcessesOfACopiedDirectory(@TempDir Path copy) throws IOException {
    Files.copy(cluster.getDirectory().resolve("cluster.json"), copy.resolve("cluster.json"));

    CommandResult.runCommand(new byte[0], "cluster stop", "--dir", copy).requireSuccess();

    assertThat(findProcesses()).hasSize(3);
    assertThat(ClusterState.readFrom(copy).getBroker(0).dataDir())
        .isEqualTo(copy.toRealPath().resolve("broker-0").toString());
  }

  @Test
  void rejectsInvalidStartWithoutEffect() throws IOException {
    cluster.runCommand("cluster start --set data.loops=1").requireFailure(1, "seglog cluster stop");
    cluster.killBrokers(cluster.getBrokerIds());
    int port = Address.parse(cluster.readState().getBroker(2).kafkaAddress()).port();

    cluster.runCommand("cluster start --brokers 5").requireFailure(1, "--brokers 5");
    cluster.runCommand("cluster start --set data.lops=1").requireFailure(2, "data.lops");
    cluster.runCommand("cluster start --set port=1").requireFailure(2, "the launcher assigns port");
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      cluster.runCommand("cluster start").requireFailure(1, "port " + port, "in use");
    }
    cluster
        .runCommand("cluster start --jvm-option=-XX:+NoSuchOption")
        .requireFailure(1, "NoSuchOption");

    assertThat(findProcesses()).isEmpty();
    cluster.runCommand("cluster start").requireSuccess();
    assertRecordIsReadable();
  }

  @Test
  void refusesLockedOrForeignDataDirectory() throws IOException {
    try (var otherCluster = new TestCluster(3, Map.of())) {
      Files.createSymbolicLink(
          otherCluster.getDirectory().resolve("broker-0"),
          Path.of(cluster.readState().getBroker(0).dataDir()));

      assertThatThrownBy(otherCluster::startCluster)
          .hasMessageContainingAll("broker 0 exited", "locked");
      cluster.stopBrokers(List.of(0));
      assertThatThrownBy(otherCluster::startCluster)
          .hasMessageContainingAll("broker 0 exited", cluster.readState().clusterId());
    }
    cluster.startCluster();
    assertRecordIsReadable();
  }

  private List<ProcessHandle> findProcesses() {
    return BrokerProcesses.findProcesses(cluster.readState().brokers());
  }

  private void assertRecordIsReadable() {
    assertThat(cluster.runCommand("consume clicks --from-beginning --until-end").requireSuccess())
        .isEqualTo("first\n");
  }
}
