package io.seglog.ecosystemtests;

import static io.seglog.ecosystemtests.JavaKafkaClient.POLL_TIMEOUT;
import static io.seglog.ecosystemtests.KafkaProtocolCluster.awaitResult;
import static io.seglog.systemtests.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seglog.ecosystemtests.KafkaRelay.Delay;
import io.seglog.ecosystemtests.SteppedClient.Library;
import io.seglog.runtime.Address;
import io.seglog.systemtests.kafka.WireClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows each entry of docs/using/client-limitations.md with the same client on Apache Kafka and on
 * Seglog. Each test asserts the undesirable result, so it fails once a limitation has ended.
 */
@ParameterizedClass(name = "{0}")
@MethodSource("startClusters")
class ClientLimitationsAcceptance {
  @Parameter KafkaProtocolCluster cluster;

  @AutoClose private JavaKafkaClient javaClient;
  @AutoClose private KafkaRelay relay;
  @AutoClose private SteppedClient client;

  /** The name of the test's topic and group. */
  private String name;

  private TopicPartition partition;

  static Stream<KafkaProtocolCluster> startClusters() {
    return Stream.<Callable<KafkaProtocolCluster>>of(ReferenceKafka::new, AcceptanceCluster::new)
        .map(starter -> {
          try {
            return starter.call();
          } catch (Exception e) {
            throw new AssertionError("the cluster did not start", e);
          }
        });
  }

  @BeforeEach
  void createTopic(TestInfo test) throws IOException {
    javaClient = new JavaKafkaClient(cluster.getKafkaBootstrap());
    relay = new KafkaRelay(cluster.listKafkaAddresses(), broker -> broker);
    name = test.getTestMethod().orElseThrow().getName();
    partition = new TopicPartition(name, 0);
    javaClient.createTopic(name, 1);
  }

  @Test
  void deleteThatProxyDelaysRemovesRecreatedTopic() throws IOException {
    startClient(Library.LIBRDKAFKA, "delete_topic");
    assertThat(client.readResult()).isEqualTo("connected");
    Delay delay = relay.delayRequests(ApiKeys.DELETE_TOPICS);
    assertThat(client.runStep("delete")).isEqualTo("_TIMED_OUT");
    javaClient.recreateTopic(name);
    javaClient.sendRecords(partition, 10);

    delay.releaseFrames();

    waitUntil("the recreated topic is deleted", () -> javaClient.findTopic(name).isEmpty());
  }

  @Test
  void deleteInShortBrokerPauseRemovesRecreatedTopic() throws IOException {
    int pausedId = cluster.leadsMetadata(0, name) ? 1 : 0;
    List<Address> brokers = cluster.listKafkaAddresses();
    relay.close();
    relay = new KafkaRelay(brokers, _ -> brokers.get(pausedId));
    startClient(Library.LIBRDKAFKA, "delete_topic");
    assertThat(client.readResult()).isEqualTo("connected");
    try (var otherBroker = new WireClient(brokers.get(1 - pausedId))) {
      recreateTopic(otherBroker);
      cluster.setBrokerPaused(pausedId, true);
      try {
        assertThat(client.runStep("delete")).isEqualTo("_TIMED_OUT");
        recreateTopic(otherBroker);
      } finally {
        cluster.setBrokerPaused(pausedId, false);
      }
    }

    waitUntil("the recreated topic is deleted", () -> javaClient.findTopic(name).isEmpty());
  }

  @Test
  void offsetResetThatProxyDelaysReplacesLaterCommit() throws IOException {
    javaClient.sendRecords(partition, 100);
    Delay delay = relay.delayRequests(ApiKeys.OFFSET_COMMIT);
    startClient(Library.LIBRDKAFKA, "reset_offset");
    delay.awaitFrames(1);
    try (KafkaConsumer<String, String> member = joinGroup(Map.of())) {
      member.commitSync(Map.of(partition, new OffsetAndMetadata(100)));
    }

    delay.releaseFrames();

    AcceptanceCluster.waitForValue(() -> javaClient.getCommittedOffset(name, partition), 5L);
  }

  @Test
  void kafkaJsOmitsRecordsForPartitionThatItsMetadataLacks() throws IOException {
    startClient(Library.KAFKAJS, "send");
    assertThat(client.runStep("[{\"value\": \"first\"}]")).isEqualTo("stored at [0]");
    awaitResult(
        javaClient.admin().createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all());

    assertThat(client.runStep("[{\"value\": \"second\", \"partition\": 1}]"))
        .isEqualTo("stored at []");

    assertThat(javaClient.readValues(name)).containsExactly("first");
  }

  @Test
  void kafkaJsSendThatEqualsFailedOneGetsItsOffset() throws IOException {
    String send = "[{\"value\": \"on\"}]";
    startClient(Library.KAFKAJS, "send_idempotently");
    Delay delay = relay.delayResponses(ApiKeys.PRODUCE);
    assertThat(client.runStep(send)).isEqualTo("failed");
    delay.releaseFrames();
    javaClient.sendRecords(partition, 1);

    assertThat(client.runStep(send)).isEqualTo("stored at [0]");

    assertThat(javaClient.readValues(name)).containsExactly("on", "record");
  }

  /** The producer's metadata has two partitions, of which the recreated topic lacks one. */
  @Test
  void kafkaJsRepeatsStoredPartOfSendAfterErrorOfOnePartition() throws IOException {
    awaitResult(
        javaClient.admin().createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all());
    gatherPartitions(2);
    startClient(Library.KAFKAJS, "send");
    assertThat(client.runStep("[{\"value\": \"old\"}]")).isEqualTo("stored at [0]");
    javaClient.recreateTopic(name);
    gatherPartitions(1);
    javaClient.sendRecords(partition, 1);

    // The partitioner gives each partition one of the records.
    assertThat(client.runStep("[{\"value\": \"a\"}, {\"value\": \"b\"}]"))
        .isEqualTo("stored at [2]");

    assertThat(javaClient.readValues(name))
        .isIn(List.of("record", "a", "a", "b"), List.of("record", "b", "a", "b"));
  }

  @Test
  void kafkaJsRetryOfKeylessRecordIsStoredTwice() throws IOException {
    name += "-wide";
    javaClient.createTopic(name, 2);
    startClient(Library.KAFKAJS, "send_idempotently");
    Delay delay = relay.delayResponses(ApiKeys.PRODUCE);
    client.startStep("[{\"value\": \"once\"}]");
    delay.awaitFrames(1);
    relay.removeDelays();
    // Behind a gateway, the retry's response follows the delayed one on the same connection.
    Delay retry = relay.delayRequests(ApiKeys.PRODUCE);
    retry.awaitFrames(1);
    delay.releaseFrames();
    retry.releaseFrames();

    assertThat(client.readResult()).isEqualTo("stored at [0]");

    assertThat(javaClient.readValues(name)).containsExactly("once", "once");
  }

  @Test
  void kafkaPythonKeepsItsOffsetInRecreatedTopic() throws IOException {
    javaClient.sendRecords(partition, 3);
    startClient(Library.KAFKA_PYTHON, "read_offsets");
    assertThat(client.readResult()).isEqualTo("[0, 1, 2]");
    javaClient.recreateTopic(name);
    javaClient.sendRecords(partition, 6);

    assertThat(client.runStep("read")).isEqualTo("[3, 4, 5]");
  }

  @Test
  void kafkaPythonIteratorRepeatsRecordsAtLeaderChange() throws IOException, InterruptedException {
    javaClient.sendRecords(partition, 3);
    Delay delay = relay.delayResponses(ApiKeys.FETCH);
    startClient(Library.KAFKA_PYTHON, "read_offsets_after_pause");
    delay.awaitFrames(1);
    // On Seglog, the leader that this client knows is its gateway.
    List<Integer> ports = cluster.listKafkaAddresses().stream().map(Address::port).toList();
    cluster.moveLeader(partition, ports.indexOf(delay.getLastBrokerPort()));
    delay.awaitFrames(2);
    assertThat(client.runStep("pause")).isEqualTo("paused");
    delay.releaseFrames();
    Thread.sleep(1000);

    assertThat(client.runStep("read")).isEqualTo("[0, 1, 2, 0, 1, 2]");
  }

  @Test
  void librdkafkaGroupSkipsFirstRecordsOfCreatedTopic() throws IOException {
    startClient(Library.LIBRDKAFKA, "subscribe_to_absent_topic");
    assertThat(client.readResult()).isEqualTo("assigned");
    var newPartition = new TopicPartition(name + "-new", 0);
    javaClient.createTopic(newPartition.topic(), 1);

    CompletableFuture<String> firstOffset = client.startReadingResult();
    waitUntil(
        "the member reads the created topic",
        () -> {
          javaClient.sendRecords(newPartition, 1);
          return firstOffset.isDone();
        });

    assertThat(Long.parseLong(firstOffset.join())).isPositive();
  }

  @Test
  void librdkafkaBatchConsumeDropsRecordsAtRebalance() throws IOException {
    javaClient.sendRecords(partition, 10);

    startClient(Library.LIBRDKAFKA, "consume_batch_across_rebalance");

    assertThat(client.readResult()).isEqualTo("[]");
    assertThat(javaClient.getCommittedOffset(name, partition)).isEqualTo(10);
  }

  @Test
  void latestMemberSkipsRecordsAtRebalanceBeforeItsFirstCommit() {
    javaClient.sendRecords(partition, 5);
    try (KafkaConsumer<String, String> member = joinGroup(Map.of("auto.offset.reset", "latest"))) {
      assertThat(member.position(partition)).isEqualTo(5);
      member.pause(List.of(partition));
      javaClient.sendRecords(partition, 10);
      int generation = member.groupMetadata().generationId();

      member.enforceRebalance();
      waitUntil(
          "the member has joined again",
          () ->
              member.poll(POLL_TIMEOUT).isEmpty()
                  && member.groupMetadata().generationId() > generation);

      assertThat(member.position(partition)).isEqualTo(15);
    }
  }

  /**
   * On Seglog, the offsets are unavailable with their topic's shard: see ShardOutageClientsTest.
   */
  @Test
  void latestSuccessorSkipsRecordsWhileOffsetsAreUnavailable() {
    assumeTrue(cluster instanceof ReferenceKafka);
    javaClient.sendRecords(partition, 5);
    Map<String, Object> config = Map.of("group.id", name, "auto.offset.reset", "latest");
    int coordinatorId;
    try (KafkaConsumer<String, String> member = joinGroup(config)) {
      assertThat(member.position(partition)).isEqualTo(5);
      coordinatorId = describeGroup().coordinator().id();
    }
    if (javaClient.getLeaderId(partition) == coordinatorId) {
      moveLeader(partition);
    }
    cluster.setBrokerPaused(coordinatorId, true);
    String bootstrap = cluster.listKafkaAddresses().get(1 - coordinatorId).toString();
    try (var survivorClient = new JavaKafkaClient(bootstrap);
        KafkaConsumer<String, String> successor = survivorClient.createConsumer(config)) {
      try {
        successor.subscribe(List.of(name));
        assertThat(successor.poll(Duration.ofSeconds(15))).isEmpty();
        survivorClient.sendRecords(partition, 10);
      } finally {
        cluster.setBrokerPaused(coordinatorId, false);
      }

      waitUntil(
          "the successor has its partition",
          () -> {
            assertThat(successor.poll(POLL_TIMEOUT)).isEmpty();
            return !successor.assignment().isEmpty();
          });
      assertThat(successor.position(partition)).isEqualTo(15);
    }
  }

  @Test
  void removedJavaMemberCommitsToRecreatedTopic() throws InterruptedException {
    try (KafkaConsumer<String, String> member = removeMemberAndRecreateTopic(200)) {
      Thread.sleep(1000); // The commit names the topic id of the member's latest metadata.

      member.commitSync(Map.of(partition, new OffsetAndMetadata(100)));

      assertThat(javaClient.getCommittedOffset(name, partition)).isEqualTo(100);
    }
  }

  /** The boundary of the previous limitation. */
  @Test
  void removedJavaMemberCannotCommitWithIdOfDeletedTopic() {
    try (KafkaConsumer<String, String> member = removeMemberAndRecreateTopic(300_000)) {
      assertThatThrownBy(() ->
              member.commitSync(
                  Map.of(partition, new OffsetAndMetadata(100)), Duration.ofSeconds(3)))
          .isInstanceOfAny(
              CommitFailedException.class, TimeoutException.class, UnknownTopicIdException.class);

      assertThat(
              awaitResult(
                  javaClient
                      .admin()
                      .listConsumerGroupOffsets(name)
                      .partitionsToOffsetAndMetadata()))
          .isEmpty();
    }
  }

  /** Seglog refuses this commit of a Java member. */
  @Test
  void delayedMemberCommitReplacesLaterOne() {
    assumeTrue(cluster instanceof ReferenceKafka);
    try (KafkaConsumer<String, String> member =
        joinGroup(Map.of("bootstrap.servers", relay.getBootstrap(), "request.timeout.ms", 5000))) {
      Delay delay = relay.delayRequests(ApiKeys.OFFSET_COMMIT);
      var hasTimedOut = new AtomicBoolean();
      member.commitAsync(
          Map.of(partition, new OffsetAndMetadata(5)),
          (_, error) -> hasTimedOut.set(error != null));
      waitUntil(
          "the commit times out", () -> member.poll(POLL_TIMEOUT).isEmpty() && hasTimedOut.get());
      relay.removeDelays();
      member.commitSync(Map.of(partition, new OffsetAndMetadata(10)));
      assertThat(javaClient.getCommittedOffset(name, partition)).isEqualTo(10);

      delay.releaseFrames();

      AcceptanceCluster.waitForValue(() -> javaClient.getCommittedOffset(name, partition), 5L);
    }
  }

  /** The race needs many leader changes, which only Kafka can make on request. */
  @Test
  void javaConsumerProtocolThrowsFromPollAtLeaderChange() {
    assumeTrue(cluster instanceof ReferenceKafka);
    name += "-wide";
    javaClient.createTopic(name, 16);
    List<TopicPartition> partitions =
        IntStream.range(0, 16).mapToObj(index -> new TopicPartition(name, index)).toList();
    partitions.forEach(target -> javaClient.sendRecords(target, 2000));
    var isStopping = new AtomicBoolean();
    CompletableFuture<Void> moves =
        CompletableFuture.runAsync(() -> {
          while (!isStopping.get()) {
            partitions.forEach(
                target -> cluster.moveLeader(target, javaClient.getLeaderId(target)));
          }
        });

    try (KafkaConsumer<String, String> member =
        joinGroup(
            Map.of(
                "group.protocol",
                "consumer",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                1,
                "metadata.max.age.ms",
                200))) {
      assertThatThrownBy(
              () -> {
                long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(5);
                while (System.nanoTime() < deadlineNanos) {
                  if (member.poll(POLL_TIMEOUT).isEmpty()) {
                    member.seekToBeginning(member.assignment());
                  }
                }
              })
          .hasMessageContaining("Cannot set a new position");
    } finally {
      isStopping.set(true);
      moves.join();
    }
  }

  /** Unlike an admin client, this contacts no other broker. */
  private void recreateTopic(WireClient broker) {
    var deletion = new DeleteTopicsRequestData().setTopicNames(List.of(name)).setTimeoutMs(30_000);
    var creation = new CreateTopicsRequestData().setTimeoutMs(30_000);
    creation
        .topics()
        .add(
            new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 1));
    for (AbstractRequest request :
        List.of(
            new DeleteTopicsRequest.Builder(deletion).build(),
            new CreateTopicsRequest.Builder(creation).build())) {
      assertThat(broker.callApi(request).errorCounts()).containsOnlyKeys(Errors.NONE);
    }
  }

  private KafkaConsumer<String, String> removeMemberAndRecreateTopic(int metadataMaxAgeMillis) {
    javaClient.sendRecords(partition, 100);
    KafkaConsumer<String, String> member =
        joinGroup(
            Map.of(
                "group.protocol",
                "consumer",
                "max.poll.interval.ms",
                2000,
                "metadata.max.age.ms",
                metadataMaxAgeMillis));
    waitUntil("the member is removed", () -> describeGroup().members().isEmpty());
    javaClient.recreateTopic(name);
    javaClient.sendRecords(partition, 150);
    return member;
  }

  private ConsumerGroupDescription describeGroup() {
    return awaitResult(javaClient.admin().describeConsumerGroups(List.of(name)).all()).get(name);
  }

  private KafkaConsumer<String, String> joinGroup(Map<String, Object> overrides) {
    var config = new HashMap<>(overrides);
    config.put("group.id", name);
    KafkaConsumer<String, String> member = javaClient.createConsumer(config);
    member.subscribe(List.of(name));
    waitUntil(
        "the member has its partition",
        () -> {
          member.poll(POLL_TIMEOUT);
          return !member.assignment().isEmpty();
        });
    return member;
  }

  private void moveLeader(TopicPartition movedPartition) {
    int leaderId = javaClient.getLeaderId(movedPartition);
    cluster.moveLeader(movedPartition, leaderId);
    waitUntil("the leader has changed", () -> javaClient.getLeaderId(movedPartition) != leaderId);
  }

  /** Makes one Produce request cover all partitions, as a gateway does on Seglog. */
  private void gatherPartitions(int partitionCount) {
    waitUntil(
        "the topic has partitionCount=" + partitionCount,
        () ->
            javaClient
                .findTopic(name)
                .filter(topic -> topic.partitions().size() == partitionCount)
                .isPresent());
    if (cluster instanceof ReferenceKafka) {
      IntStream.range(0, partitionCount)
          .mapToObj(index -> new TopicPartition(name, index))
          .filter(target -> javaClient.getLeaderId(target) != 0)
          .forEach(this::moveLeader);
    }
  }

  private void startClient(Library library, String scenario) throws IOException {
    client = new SteppedClient(library, scenario, relay.getBootstrap(), name);
  }
}
