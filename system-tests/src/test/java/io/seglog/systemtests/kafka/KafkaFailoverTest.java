package io.seglog.systemtests.kafka;

import static io.seglog.systemtests.kafka.WireTopic.FETCH_VERSION;
import static io.seglog.systemtests.kafka.WireTopic.checkSuccessOrRetriable;
import static io.seglog.systemtests.kafka.WireTopic.createBatch;
import static io.seglog.systemtests.kafka.WireTopic.getFetchResults;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.message.ShardInfo;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what Kafka clients see across leader-changing rolls, broker faults and a dead shard. */
class KafkaFailoverTest {
  // A leader keeps a range with smaller segments until it has measured its roll rate.
  private static final Map<String, String> SMALL_SEGMENTS = Map.of("segment.bytes", "262144");

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(5, Map.of("data.loops", "2", "replication.leader.range.bytes", "16KiB"));

  private final JavaClients clients = new JavaClients(CLUSTER);

  @AfterEach
  void restartKilledBrokers() {
    CLUSTER.startCluster();
    CLUSTER.waitUntilHealthy();
  }

  /** No duplicate, gap, fatal error or offset reset. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void deliversEachRecordOnceAndInOrderToJavaClients(String codec) {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, SMALL_SEGMENTS);
    List<String> values =
        Stream.generate(() -> Stream.generate(UUID::randomUUID).limit(16).toList().toString())
            .limit(4000)
            .toList();
    try (var producer = clients.createProducer(Map.of("compression.type", codec));
        var tailConsumer = clients.createConsumer(topic.name(), "none");
        var lateConsumer = clients.createConsumer(topic.name(), "none")) {
      var tailValues =
          CompletableFuture.supplyAsync(
              () -> JavaClients.pollValues(tailConsumer, values.size()),
              task -> new Thread(task).start());
      var sends = new ArrayList<Future<RecordMetadata>>();
      for (String value : values) {
        sends.add(producer.send(new ProducerRecord<>(topic.name(), value)));
        if (sends.size() == 3000) {
          JavaClients.awaitResult(sends.get(1000));
          CLUSTER.killBrokers(List.of(topic.findLeaderId(0)));
        }
      }
      assertThat(sends.stream().map(send -> JavaClients.awaitResult(send).offset()))
          .isEqualTo(LongStream.range(0, values.size()).boxed().toList());
      assertThat(tailValues.join()).isEqualTo(values);
      assertThat(JavaClients.pollValues(lateConsumer, values.size())).isEqualTo(values);
      assertThat(topic.findEndOffset(0)).isEqualTo(values.size());
    }
  }

  /** The topic's leader changes with almost every roll, and then its leader stops gracefully. */
  @Test
  void storesEveryUnacknowledgedRecordAcrossPlannedMoves() throws InterruptedException {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, SMALL_SEGMENTS);
    List<String> values = IntStream.range(0, 3000).mapToObj("%01300d"::formatted).toList();
    CompletableFuture<Void> stop = CompletableFuture.completedFuture(null);
    try (var producer = clients.createProducer(Map.of("acks", "0", "linger.ms", 0))) {
      for (int index = 0; index < values.size(); index++) {
        var _ = producer.send(new ProducerRecord<>(topic.name(), values.get(index)));
        Thread.sleep(1);
        if (index == values.size() / 2) {
          stop =
              CompletableFuture.runAsync(() -> CLUSTER.stopBrokers(List.of(topic.findLeaderId(0))));
        }
      }
    }
    stop.join();
    TestCluster.waitUntil("all records are stored", () -> topic.findEndOffset(0) >= values.size());
    assertThat(topic.readValues()).containsExactlyInAnyOrderElementsOf(values);
    assertThat(topic.listSegmentLeaderIds(0)).hasSizeGreaterThan(1);
  }

  /** A hint leads to a broker that accepts the retry and returns the original offset. */
  @Test
  void redirectsRetryToLeaderThatRecognizesIt() {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, SMALL_SEGMENTS);
    int oldLeaderId = topic.findLeaderId(0);
    topic.produceWithRetries(0, createBatch(1, 0, 10));
    topic.produceWithRetries(0, createBatch(1, 1, 300_000));
    topic.produceWithRetries(0, createBatch(1, 2, 10));
    TestCluster.waitUntil(
        "the roll changes the leader", () -> topic.findLeaderId(0) != oldLeaderId);

    try (var oldLeader = WireClient.connectNamed(CLUSTER, oldLeaderId)) {
      var response =
          (ProduceResponseData)
              oldLeader.callApi(topic.createProduce(0, createBatch(1, 1, 300_000)), 13);
      int hintedId = WireTopic.getProduceResult(response).currentLeader().leaderId();
      var endpoint = response.nodeEndpoints().find(hintedId);
      assertThat(hintedId).isEqualTo(topic.findLeaderId(0));
      assertThat(endpoint.host() + ":" + endpoint.port())
          .isEqualTo(CLUSTER.readState().getBroker(hintedId).kafkaAddress());
      assertThat(
              getFetchResults(oldLeader.callApi(topic.createFetch(List.of(0), 0), FETCH_VERSION))
                  .getFirst()
                  .currentLeader()
                  .leaderId())
          .isEqualTo(hintedId);
    }
    try (WireClient newLeader = topic.connectToLeader(0)) {
      assertThat(topic.produceBatch(newLeader, 0, createBatch(1, 1, 300_000)).baseOffset())
          .isEqualTo(1);
    }
  }

  /** The requests wait in the socket of a paused leader while its successor takes appends. */
  @Test
  void reportsNoStaleOffsetFromDeposedLeader() {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, Map.of());
    int oldLeaderId = topic.findLeaderId(0);
    try (var oldLeader = WireClient.connectNamed(CLUSTER, oldLeaderId)) {
      topic.produceWithRetries(0, createBatch(1, 0, 10));
      assertThat(topic.produceBatch(oldLeader, 0, createBatch(1, 0, 10)).baseOffset()).isZero();
      CLUSTER.pauseBrokers(List.of(oldLeaderId));
      try {
        TestCluster.waitUntil("another broker leads", () -> topic.findLeaderId(0) != oldLeaderId);
        assertThat(topic.produceWithRetries(0, createBatch(1, 1, 10))).isEqualTo(1);
        oldLeader.sendRequest(topic.createLatestOffsetRequest(), 6);
        oldLeader.sendRequest(topic.createFetch(List.of(0), 2).setMaxWaitMs(2000), FETCH_VERSION);
      } finally {
        CLUSTER.resumeBrokers(List.of(oldLeaderId));
      }
      var latest =
          ((ListOffsetsResponseData) oldLeader.receiveResponse())
              .topics()
              .getFirst()
              .partitions()
              .getFirst();
      assertThat(latest.offset()).isEqualTo(checkSuccessOrRetriable(latest.errorCode()) ? 2 : -1);
      assertThat(
              Errors.forCode(getFetchResults(oldLeader.receiveResponse()).getFirst().errorCode()))
          .isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /** A retry is not acknowledged as a duplicate of a batch that is not durable. */
  @Test
  void acknowledgesRetryOnlyOnceOriginalIsDurable() {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, Map.of());
    topic.produceWithRetries(0, createBatch(1, 0, 10));
    int leaderId = topic.findLeaderId(0);
    List<Integer> otherIds = CLUSTER.getBrokerIds().stream().filter(id -> id != leaderId).toList();
    CLUSTER.pauseBrokers(otherIds);
    try (var leader = WireClient.connectNamed(CLUSTER, leaderId)) {
      leader.sendRequest(topic.createProduce(0, createBatch(1, 1, 10)), 13);
      leader.sendRequest(topic.createProduce(0, createBatch(1, 1, 10)), 13);
      for (int count = 0; count < 2; count++) {
        assertThat(
                checkSuccessOrRetriable(
                    WireTopic.getProduceResult(leader.receiveResponse()).errorCode()))
            .isFalse();
      }
    } finally {
      CLUSTER.resumeBrokers(otherIds);
    }
    assertThat(topic.produceWithRetries(0, createBatch(1, 1, 10))).isEqualTo(1);
    assertThat(topic.findEndOffset(0)).isEqualTo(2);
  }

  /**
   * G2: when a batch fails for good, as at its delivery timeout, the Java producer renumbers the
   * later ones. Here they are stored, and their responses are lost.
   */
  @Test
  void storesRenumberedBatchesOnce() throws IOException {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, Map.of());
    List<String> values = Stream.of("a", "b", "c", "d").map(value -> value.repeat(100)).toList();
    try (var proxy = new RenumberingProxy(CLUSTER, topic.findLeaderId(0));
        var producer =
            clients.createProducer(
                Map.of("bootstrap.servers", proxy.getAddress(), "batch.size", 0))) {
      var sends =
          values.subList(0, 3).stream()
              .map(value -> producer.send(new ProducerRecord<>(topic.name(), value)))
              .toList();
      assertThat(sends.subList(1, 3))
          .allSatisfy(
              send -> assertThatThrownBy(send::get).hasMessageContaining("the outcome is unknown"));
      JavaClients.awaitResult(producer.send(new ProducerRecord<>(topic.name(), values.getLast())));
    }
    assertThat(topic.readValues()).isEqualTo(values);
  }

  /** G4. Dead brokers are not listed, and all topics are listed while a shard is down. */
  @Test
  void servesHealthyTopicOfMixedRequestsWhileShardIsDown() {
    List<ShardInfo> shards = CLUSTER.getAdmin().describeCluster().join().getShardsList();
    WireTopic affected = WireTopic.createTopic(CLUSTER, 1, Map.of());
    int affectedShardId = affected.lookUpTopic().getShardId();
    List<Integer> killedIds = shards.get(affectedShardId).getVoterIdsList().subList(0, 2);
    WireTopic healthy =
        Stream.generate(() -> WireTopic.createTopic(CLUSTER, 1, Map.of()))
            .limit(1000)
            .filter(topic ->
                !killedIds.contains(topic.findLeaderId(0))
                    && !shards
                        .get(topic.lookUpTopic().getShardId())
                        .getVoterIdsList()
                        .containsAll(killedIds))
            .findFirst()
            .orElseThrow();
    try (WireClient leader = healthy.connectToLeader(0)) {
      assertThat(describeAllTopics(leader).topics().find(affected.name()).errorCode()).isZero();
      CLUSTER.killBrokers(killedIds);
      TestCluster.waitUntil(
          "dead brokers are omitted", () -> describeAllTopics(leader).brokers().size() == 3);
      healthy.produceWithRetries(0, createBatch(1, 0, 10));

      var topics = describeAllTopics(leader).topics();
      assertThat(topics.find("<unavailable-shard-" + affectedShardId + ">").errorCode())
          .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
      assertThat(topics.find(affected.name()).errorCode())
          .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
      assertThat(topics.find(healthy.name()).partitions().getFirst().leaderId())
          .isEqualTo(healthy.findLeaderId(0));

      ProduceRequestData produce = affected.createProduce(0, createBatch(1, 0, 10));
      produce
          .topicData()
          .add(
              healthy
                  .createProduce(0, createBatch(1, 1, 10))
                  .topicData()
                  .iterator()
                  .next()
                  .duplicate());
      assertThat(((ProduceResponseData) leader.callApi(produce, 13)).responses())
          .extracting(
              topic -> checkSuccessOrRetriable(topic.partitionResponses().getFirst().errorCode()))
          .containsExactly(false, true);

      FetchRequestData fetch = affected.createFetch(List.of(0), 0);
      fetch.setTopics(
          List.of(
              fetch.topics().getFirst(), healthy.createFetch(List.of(0), 0).topics().getFirst()));
      // The other topic's error can end a fetch before the read of a sealed segment has finished.
      var firstResponseNanos = new AtomicLong();
      TestCluster.waitUntil(
          "a mixed fetch returns the healthy topic's records",
          () -> {
            var fetched = getFetchResults(leader.callApi(fetch, FETCH_VERSION));
            assertThat(Errors.forCode(fetched.getFirst().errorCode()))
                .isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(Errors.forCode(fetched.getLast().errorCode())).isEqualTo(Errors.NONE);
            firstResponseNanos.compareAndSet(0, System.nanoTime());
            assertThat(Duration.ofNanos(System.nanoTime() - firstResponseNanos.get()))
                .isLessThan(Duration.ofMillis(1700));
            if (FetchResponse.recordsSize(fetched.getLast()) > 0) {
              return true;
            }
            assertThat(fetched.getFirst().errorCode())
                .as("the cause of an early response")
                .isNotZero();
            return false;
          });
    }
    checkJavaClientsDuringOutage(healthy.name(), affected.name());
    assertThat(
            ClientScripts.runLibrdkafkaScenario(
                "consume_during_outage",
                CLUSTER.readState().kafkaBootstrap(),
                healthy.name(),
                affected.name()))
        .containsExactly(healthy.name(), "LEADER_NOT_AVAILABLE");
    assertThat(
            ClientScripts.runLibrdkafkaScenario(
                "revoke_during_offset_fetch",
                CLUSTER.readState().kafkaBootstrap(),
                healthy.name(),
                affected.name()))
        .containsExactly(healthy.name());
  }

  /**
   * A new producer does not block on the affected topic, and every lookup of it is refused (G3).
   */
  private void checkJavaClientsDuringOutage(String healthyName, String affectedName) {
    var producer = clients.createProducer(Map.of("delivery.timeout.ms", Integer.MAX_VALUE));
    try (var admin = clients.createAdmin();
        var consumer = clients.createConsumer(healthyName, "none")) {
      assertThat(producer.send(new ProducerRecord<>(affectedName, "waiting"))).isNotDone();
      JavaClients.awaitResult(producer.send(new ProducerRecord<>(healthyName, "stored")));
      assertThatThrownBy(admin.describeTopics(List.of(affectedName)).allTopicNames()::get)
          .hasCauseInstanceOf(RetriableException.class);
      assertThatThrownBy(() -> consumer.partitionsFor(affectedName, Duration.ofSeconds(1)))
          .isInstanceOf(RetriableException.class);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static MetadataResponseData describeAllTopics(WireClient connection) {
    return (MetadataResponseData) connection.callApi(new MetadataRequestData().setTopics(null), 12);
  }
}
