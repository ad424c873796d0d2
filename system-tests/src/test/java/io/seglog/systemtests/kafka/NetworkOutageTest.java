package io.seglog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.DeleteTopicsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.junit.jupiter.api.Test;

/**
 * Real clients time out in an outage, and their kernel retransmits the changes after it. The
 * cluster and the clients run in a network namespace of their own.
 */
class NetworkOutageTest {
  private static final List<String> UNSHARE = List.of("unshare", "--net", "--map-root-user");
  private static final String NFT = "/usr/sbin/nft";
  private static final int CALL_TIMEOUT_MILLIS = 3000;
  private static final int FETCH_COUNT = 32;

  /** Counted from the last call's timeout. */
  private static final Duration OUTAGE = Duration.ofSeconds(4);

  @Test
  void dropsDelayedChangesAndKeepsIdleAndSlowClients() {
    assumeTrue(
        Programs.runProgram(buildInNamespace("true"), "").exitStatus() == 0,
        "the system allows no network namespace");

    Programs.runProgram(
            buildInNamespace(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dseglog.home=" + Programs.HOME,
                "-cp",
                System.getProperty("java.class.path"),
                NetworkOutageTest.class.getName()),
            "")
        .requireSuccess();
  }

  /** Runs inside the namespace. */
  static void main() throws InterruptedException {
    assertThat(runProgram("", "ip", "-brief", "link", "show", "up"))
        .as("a new namespace has no active interface")
        .isBlank();
    runProgram("", "ip", "link", "set", "lo", "up");
    try (var cluster = new TestCluster(3, Map.of())) {
      cluster.startCluster();
      cluster.waitUntilHealthy();
      runScenario(cluster);
    }
  }

  private static void runScenario(TestCluster cluster) throws InterruptedException {
    List<String> names = List.of("java", "librdkafka", "kafkajs");
    names.forEach(name -> cluster.getAdmin().createTopic(name, 1, Map.of()).join());
    WireTopic idleTopic = WireTopic.createTopic(cluster, 1, Map.of());
    WireTopic slowTopic = WireTopic.createTopic(cluster, 1, Map.of());
    slowTopic.produceWithRetries(0, WireTopic.createBatch(1, 0, 900_000));
    var groups = cluster.getClient().getGroupAdmin();
    Map<TopicRange, Long> offsets = Map.of(new TopicRange("java", 0), 100L);
    groups.resetOffsets("group", offsets).join();
    try (WireClient idleClient = idleTopic.connectToLeader(0);
        WireClient slowClient = slowTopic.connectToLeader(0)) {
      for (int index = 0; index < FETCH_COUNT; index++) {
        slowClient.sendRequest(slowTopic.createFetch(List.of(0), 0), WireTopic.FETCH_VERSION);
      }

      delayChanges(cluster);

      assertThat(names)
          .allSatisfy(name ->
              assertThat(cluster.getAdmin().lookupTopic(name)).succeedsWithin(TestCluster.TIMEOUT));
      assertThat(groups.fetchOffsets("group", "java").join()).isEqualTo(offsets);
      for (int index = 0; index < FETCH_COUNT; index++) {
        assertThat(
                WireTopic.getFetchResults(slowClient.receiveResponse())
                    .getFirst()
                    .records()
                    .sizeInBytes())
            .isGreaterThan(900_000);
      }
      requireDeletion(idleClient, idleTopic);
      requireDeletion(slowClient, slowTopic);
    }
  }

  /** Returns once the brokers have received the changes. */
  private static void delayChanges(TestCluster cluster) throws InterruptedException {
    List<String> addresses =
        cluster.readState().brokers().stream().map(broker -> broker.kafkaAddress()).toList();
    String bootstrap = String.join(",", addresses);
    runProgram(formatOutageRules(bootstrap.replaceAll("[^,]*:", "")), NFT, "-f", "-");
    List<CompletableFuture<String>> scripts =
        List.of(
            ClientScripts.startScript(
                "librdkafka_late_delete.py", "", List.of(bootstrap, "librdkafka")),
            ClientScripts.startScript(
                "kafkajs_late_delete.cjs", "", List.of(bootstrap, "kafkajs")));
    try (Admin deleter = new JavaClients(cluster).createAdmin();
        Admin resetter = new JavaClients(cluster).createAdmin()) {
      List.of(deleter, resetter)
          .forEach(admin -> JavaClients.awaitResult(admin.listTopics().names()));
      var deletion =
          deleter.deleteTopics(
              List.of("java"), new DeleteTopicsOptions().timeoutMs(CALL_TIMEOUT_MILLIS));
      var reset =
          resetter.alterConsumerGroupOffsets(
              "group",
              Map.of(new TopicPartition("java", 0), new OffsetAndMetadata(5)),
              new AlterConsumerGroupOffsetsOptions().timeoutMs(CALL_TIMEOUT_MILLIS));
      assertThat(List.of(deletion.all(), reset.all()))
          .allSatisfy(
              call -> assertThatThrownBy(call::get).hasCauseInstanceOf(TimeoutException.class));
    }
    assertThat(scripts).allSatisfy(script -> assertThat(script.join().strip()).isEqualTo("failed"));
    Thread.sleep(OUTAGE);
    assertThat(countUnsentStreams()).isEqualTo(4);
    runProgram("", NFT, "delete", "table", "ip", "outage");
    TestCluster.waitUntil("the changes are retransmitted", () -> countUnsentStreams() == 0);
    Thread.sleep(Duration.ofSeconds(1));
  }

  /**
   * Drops all that a client sends on a connection, from its first DeleteTopics (API key 20) or
   * OffsetCommit (8) on. The key follows the 4 bytes of the frame's size.
   */
  private static String formatOutageRules(String kafkaPorts) {
    return """
    table ip outage {
      set cut_ports { type inet_service; flags dynamic; }
      chain input {
        type filter hook input priority 0;
        tcp dport { %s } @ih,0,16 0 @ih,32,16 { 8, 20 } add @cut_ports { tcp sport }
        tcp sport @cut_ports drop
      }
    }
    """
        .formatted(kafkaPorts);
  }

  /** Returns the number of closed connections whose last bytes are not acknowledged. */
  private static long countUnsentStreams() {
    return runProgram("", "ss", "-Htn", "state", "fin-wait-1").lines().count();
  }

  private static void requireDeletion(WireClient client, WireTopic topic) {
    var request =
        new DeleteTopicsRequestData().setTopicNames(List.of(topic.name())).setTimeoutMs(5000);
    var response = (DeleteTopicsResponseData) client.callApi(request, 5);
    assertThat(response.responses().iterator().next().errorCode()).isZero();
  }

  private static ProcessBuilder buildInNamespace(String... command) {
    var arguments = new ArrayList<>(UNSHARE);
    arguments.addAll(List.of(command));
    return new ProcessBuilder(arguments);
  }

  private static String runProgram(String input, String... command) {
    return Programs.runProgram(new ProcessBuilder(command), input).requireSuccess();
  }
}
