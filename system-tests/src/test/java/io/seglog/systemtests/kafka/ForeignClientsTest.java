package io.seglog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Route;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Drives the Kafka clients of other languages through leader-changing rolls and a broker kill. */
class ForeignClientsTest {
  private static final List<String> ALL_CODECS = List.of("gzip", "snappy", "lz4", "zstd");
  private static final List<String> VALUES =
      IntStream.range(0, 500).mapToObj(ForeignClientsTest::createValue).toList();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(5, Map.of("data.loops", "2", "replication.leader.range.bytes", "8KiB"));

  enum Client {
    LIBRDKAFKA("librdkafka_client.py"),
    KAFKA_PYTHON("kafka_python_client.py"),
    KAFKAJS("kafkajs_client.cjs");

    private final String script;

    Client(String script) {

      this.script = script;
    }

    /** Returns the codec of each partition. */
    List<String> getCodecs() {
      return this == KAFKAJS ? List.of("gzip", "none", "gzip", "none") : ALL_CODECS;
    }

    CompletableFuture<String> startCommand(String input, String... arguments) {
      return ClientScripts.startScript(
          script,
          input,
          Stream.concat(
                  Stream.of(CLUSTER.readState().kafkaBootstrap(), name()), Stream.of(arguments))
              .toList());
    }
  }

  /** A client may also silently stop compressing if it misreads the API versions. */
  @ParameterizedTest
  @EnumSource
  void producesConsumesAndAdministers(Client client) {
    assertThat(client.startCommand("", "create").join()).isEqualTo("262144\n");
    var topic = new WireTopic(CLUSTER, client.name());
    List<String> codecs = client.getCodecs();

    CompletableFuture<String> consumer = client.startCommand("", "consume", VALUES.getLast());
    List<CompletableFuture<String>> producers =
        IntStream.range(0, codecs.size())
            .mapToObj(index ->
                client.startCommand(
                    String.join("\n", VALUES), "produce", String.valueOf(index), codecs.get(index)))
            .toList();
    TestCluster.waitUntil(
        "every producer runs",
        () ->
            IntStream.range(0, codecs.size())
                .allMatch(
                    index -> producers.get(index).isDone() || topic.findEndOffset(index) > 0));
    List<Integer> killedIds = List.of(findLeaderOtherThanCoordinator(topic));
    CLUSTER.killBrokers(killedIds);
    producers.forEach(CompletableFuture::join);
    List<String> consumedLines = consumer.join().lines().toList();
    CLUSTER.restartBrokers(killedIds);
    CLUSTER.waitUntilHealthy();

    for (int index = 0; index < codecs.size(); index++) {
      checkPartition(client, topic, index, consumedLines);
    }
    client.startCommand("", "delete").join();
    CLUSTER.runCommand("topic describe " + topic.name()).requireFailure(1, "UNKNOWN_TOPIC");
  }

  /**
   * G2: after a timeout or a failed batch, librdkafka renumbers every batch that has no response.
   */
  @Test
  void storesRenumberedLibrdkafkaBatchOnce() throws IOException {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, Map.of());
    try (var proxy = new RenumberingProxy(CLUSTER, topic.findLeaderId(0))) {
      ClientScripts.runLibrdkafkaScenario(
          "produce_across_failure", proxy.getAddress(), topic.name());
    }
    assertThat(topic.readValues()).containsExactly("first", "second", "third", "fourth");
  }

  @Test
  void continuesLibrdkafkaProducerAfterTopicIsRecreated() {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, Map.of());
    ClientScripts.runLibrdkafkaScenario(
        "produce_across_recreation", CLUSTER.readState().kafkaBootstrap(), topic.name());
    assertThat(topic.readValues()).containsExactly("new");
  }

  /**
   * The random bytes of all values fill at least five 256 KiB segments with any codec and batching.
   * The padding is compressible, because clients send a batch uncompressed if that is smaller.
   */
  private static String createValue(int index) {
    byte[] randomBytes = new byte[2800];
    new Random(index).nextBytes(randomBytes);
    return index + "-" + Base64.getEncoder().encodeToString(randomBytes) + "x".repeat(1600);
  }

  /** A member's last commit fails if its coordinator has just moved, as it would on Kafka. */
  private static int findLeaderOtherThanCoordinator(WireTopic topic) {
    try (var connection = new WireClient(CLUSTER, 0)) {
      var response =
          (FindCoordinatorResponseData)
              connection.callApi(new FindCoordinatorRequestData().setKey(topic.name()), 3);
      return Stream.concat(
              topic.lookUpTopic().getRoutesList().stream().map(Route::getLeaderId),
              CLUSTER.getBrokerIds().stream())
          .filter(brokerId -> brokerId != response.nodeId())
          .findFirst()
          .orElseThrow();
    }
  }

  private static void checkPartition(
      Client client, WireTopic topic, int index, List<String> consumedLines) {
    List<String[]> records =
        consumedLines.stream()
            .filter(line -> line.startsWith(index + " "))
            .map(line -> line.split(" ", 3))
            .toList();
    long endOffset = topic.findEndOffset(index);
    Stream<Long> offsets = records.stream().map(fields -> Long.valueOf(fields[1]));
    // KafkaJS rejoins its group at each leader change, and resumes from the committed offsets.
    assertThat(client == Client.KAFKAJS ? offsets.distinct() : offsets)
        .containsExactlyElementsOf(LongStream.range(0, endOffset).boxed().toList());
    Stream<String> values = records.stream().map(fields -> fields[2]);
    // Only librdkafka's producer is idempotent, so the others may repeat a batch after the kill.
    assertThat(client == Client.LIBRDKAFKA ? values : values.distinct())
        .containsExactlyElementsOf(VALUES);
    assertThat(topic.fetchFirstBatch(index).compressionType())
        .hasToString(client.getCodecs().get(index));
    assertThat(topic.listSegmentLeaderIds(index)).hasSizeGreaterThan(1);
    try (var admin = new JavaClients(CLUSTER).createAdmin()) {
      assertThat(
              JavaClients.awaitResult(
                  admin.listConsumerGroupOffsets(topic.name()).partitionsToOffsetAndMetadata()))
          .hasEntrySatisfying(
              new TopicPartition(topic.name(), index),
              committed -> assertThat(committed.offset()).isEqualTo(endOffset));
    }
  }
}
