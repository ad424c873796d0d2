package io.seglog.systemtests.kafka;

import static io.seglog.systemtests.kafka.JavaClients.awaitResult;
import static io.seglog.systemtests.kafka.JavaClients.pollValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ElectionNotNeededException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs Kafka's Java clients through administration, topic recreation and producer state expiry. */
class JavaClientsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3, Map.of("producer.state.expiry", "2s", "producer.state.bytes", "16KiB"));

  private final JavaClients clients = new JavaClients(CLUSTER);
  private final Admin admin = clients.createAdmin();

  @AfterEach
  void closeAdmin() {
    admin.close();
  }

  @Test
  void resumesSeekWithLeaderEpochZeroInRecreatedTopic() {
    String name = WireTopic.createTopic(CLUSTER, 1, Map.of()).name();
    CLUSTER.getAdmin().deleteTopic(name).join();
    CLUSTER.getAdmin().createTopic(name, 1, Map.of()).join();
    try (var producer = clients.createProducer(Map.of())) {
      List.of("a", "b", "c")
          .forEach(value -> awaitResult(producer.send(new ProducerRecord<>(name, value))));
    }

    try (var consumer = clients.createConsumer(name, "earliest")) {
      consumer.seek(new TopicPartition(name, 0), new OffsetAndMetadata(2, Optional.of(0), ""));

      assertThat(JavaClients.pollValues(consumer, 1)).containsExactly("c");
    }
  }

  @Test
  void createsExpandsPagesAndDeletesTopics() {
    var creation =
        admin.createTopics(
            List.of(
                new NewTopic("wide", 2500, (short) 3),
                new NewTopic("narrow", Optional.empty(), Optional.empty())));
    Uuid wideId = awaitResult(creation.topicId("wide"));
    assertThat(awaitResult(creation.numPartitions("narrow"))).isEqualTo(1);
    awaitResult(admin.createPartitions(Map.of("narrow", NewPartitions.increaseTo(3))).all());
    assertThatThrownBy(() ->
            awaitResult(
                admin.createPartitions(Map.of("narrow", NewPartitions.increaseTo(2))).all()))
        .isInstanceOf(InvalidPartitionsException.class);

    Map<String, TopicDescription> topics =
        awaitResult(admin.describeTopics(List.of("wide", "narrow")).allTopicNames());
    assertThat(topics.values())
        .extracting(topic -> topic.partitions().size())
        .containsExactlyInAnyOrder(2500, 3);
    assertThat(awaitResult(admin.listTopics().names())).contains("wide", "narrow");
    assertThat(awaitResult(admin.describeCluster().nodes())).hasSize(3);

    awaitResult(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(wideId))).all());
    awaitResult(admin.deleteTopics(List.of("narrow")).all());
    assertThat(awaitResult(admin.listTopics().names())).doesNotContain("wide", "narrow");
    assertThatThrownBy(() -> awaitResult(admin.deleteTopics(List.of("narrow")).all()))
        .isInstanceOf(UnknownTopicOrPartitionException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesUnsupportedOrInvalidCreations(boolean validateOnly) {
    Map<NewTopic, Errors> errorsByTopic =
        Map.of(
            new NewTopic(createTopic(), 1, (short) 1),
            Errors.TOPIC_ALREADY_EXISTS,
            new NewTopic("a b", 1, (short) 1),
            Errors.INVALID_TOPIC_EXCEPTION,
            new NewTopic("empty", 0, (short) 1),
            Errors.INVALID_PARTITIONS,
            new NewTopic("four-replicas", 1, (short) 4),
            Errors.INVALID_REPLICATION_FACTOR,
            new NewTopic("assigned", Map.of(0, List.of(0))),
            Errors.INVALID_REPLICA_ASSIGNMENT,
            new NewTopic("tiered", 1, (short) 1).configs(Map.of("remote.storage.enable", "true")),
            Errors.INVALID_CONFIG);
    var creation =
        admin.createTopics(
            errorsByTopic.keySet(), new CreateTopicsOptions().validateOnly(validateOnly));
    errorsByTopic.forEach((topic, error) ->
        assertThatThrownBy(() -> awaitResult(creation.topicId(topic.name())))
            .isInstanceOf(error.exception().getClass()));
  }

  @Test
  void createsNoTopicForValidationOrForClientOfMissingTopic() {
    awaitResult(
        admin
            .createTopics(
                List.of(new NewTopic("missing", 1, (short) 1)),
                new CreateTopicsOptions().validateOnly(true))
            .all());
    try (var consumer = clients.createConsumer("missing", "none")) {
      assertThat(consumer.partitionsFor("missing")).isEmpty();
    }
    assertThat(awaitResult(admin.listTopics().names())).doesNotContain("missing");
  }

  @Test
  void updatesAndReplacesTopicConfig() {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, createTopic());
    alterConfig(resource, AlterConfigOp.OpType.SET, "retention.ms", "60000");
    alterConfig(resource, AlterConfigOp.OpType.SET, "min.insync.replicas", "2");
    alterConfig(resource, AlterConfigOp.OpType.DELETE, "min.insync.replicas", "");
    alterConfig(resource, AlterConfigOp.OpType.DELETE, "remote.log.copy.disable", "");
    assertThatThrownBy(
            () -> alterConfig(resource, AlterConfigOp.OpType.APPEND, "retention.ms", "1"))
        .isInstanceOf(InvalidConfigurationException.class);
    assertThat(listOverrides(resource)).containsExactly("retention.ms=60000");

    var replacement =
        new AlterConfigsRequest.Config(
            List.of(new AlterConfigsRequest.ConfigEntry("segment.ms", "5000")));
    try (var connection = new WireClient(CLUSTER, 0)) {
      connection.callApi(
          new AlterConfigsRequest.Builder(Map.of(resource, replacement), false).build().data(), 1);
    }
    assertThat(listOverrides(resource)).containsExactly("segment.ms=5000");
    assertThat(listOverrides(new ConfigResource(ConfigResource.Type.BROKER, "1")))
        .contains("auto.create.topics.enable=false", "log.retention.hours=168", "broker.id=1")
        .noneMatch(entry -> entry.startsWith("repair.rate="));
  }

  @Test
  void needsNoElectionAndRefusesReassignments() throws Exception {
    var partition = new TopicPartition(createTopic(), 0);
    var unknownPartition = new TopicPartition(partition.topic(), 1000);

    var errors =
        admin
            .electLeaders(ElectionType.PREFERRED, Set.of(partition, unknownPartition))
            .partitions()
            .get();

    assertThat(errors.get(partition)).containsInstanceOf(ElectionNotNeededException.class);
    assertThat(errors.get(unknownPartition))
        .containsInstanceOf(UnknownTopicOrPartitionException.class);
    assertThat(admin.electLeaders(ElectionType.PREFERRED, null).partitions().get()).isEmpty();
    assertThatThrownBy(
            admin
                    .alterPartitionReassignments(
                        Map.of(
                            partition, Optional.of(new NewPartitionReassignment(List.of(0, 1, 2)))))
                    .all()
                ::get)
        .hasCauseInstanceOf(InvalidReplicaAssignmentException.class);
    assertThatThrownBy(
            admin.alterPartitionReassignments(Map.of(partition, Optional.empty())).all()::get)
        .hasCauseInstanceOf(NoReassignmentInProgressException.class);
    assertThat(admin.listPartitionReassignments().reassignments().get()).isEmpty();
  }

  @Test
  void describesFeaturesLoggersAndConfigResources() throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, createTopic());
    var logger = new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "1");

    assertThat(admin.listConfigResources().all().get())
        .contains(topic, logger, new ConfigResource(ConfigResource.Type.BROKER, "2"));
    assertThat(listOverrides(logger)).containsExactly("root=INFO");
    assertThat(admin.describeFeatures().featureMetadata().get().finalizedFeatures())
        .containsOnlyKeys("transaction.version", "group.version", "metadata.version");
  }

  @Test
  void findsOffsetsByTimestampAndDeletesRecords() {
    var partition = new TopicPartition(createTopic(), 0);
    try (var producer = clients.createProducer(Map.of("acks", "1"))) {
      for (long timestamp : List.of(100L, 200L, 300L)) {
        awaitResult(
            producer.send(new ProducerRecord<>(partition.topic(), 0, timestamp, "key", "value")));
      }
    }
    assertThat(findOffset(partition, OffsetSpec.forTimestamp(150))).isEqualTo(1);
    assertThat(findOffset(partition, OffsetSpec.forTimestamp(301))).isEqualTo(-1);
    assertThat(findOffset(partition, OffsetSpec.latest())).isEqualTo(3);

    awaitResult(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2))).all());
    assertThat(findOffset(partition, OffsetSpec.earliest())).isEqualTo(2);
    assertThatThrownBy(() ->
            awaitResult(
                admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(4))).all()))
        .hasMessageContaining("range");
  }

  @Test
  void findsGreatestTimestampAfterTrims() {
    var partition = new TopicPartition(createTopic(), 0);
    assertThat(findOffset(partition, OffsetSpec.maxTimestamp())).isEqualTo(-1);
    try (var producer = clients.createProducer(Map.of())) {
      for (long timestamp : List.of(100L, 900L, 200L, 300L, 300L, 50L)) {
        awaitResult(
            producer.send(new ProducerRecord<>(partition.topic(), 0, timestamp, "key", "value")));
      }
    }
    assertThat(findOffset(partition, OffsetSpec.maxTimestamp())).isEqualTo(1);

    awaitResult(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2))).all());

    assertThat(findOffset(partition, OffsetSpec.maxTimestamp())).isEqualTo(3);
    assertThat(findOffset(partition, OffsetSpec.earliestLocal())).isEqualTo(2);
    assertThat(findOffset(partition, OffsetSpec.latestTiered())).isEqualTo(-1);
  }

  /** Clients ignore metadata whose leader epoch is below one that they have seen. */
  @Test
  void continuesWithoutSkippingRecordsAfterTopicIsRecreated() {
    String topicName = createTopic();
    try (var producer = clients.createProducer(Map.of());
        var consumer = clients.createConsumer(topicName, "earliest")) {
      awaitResult(producer.send(new ProducerRecord<>(topicName, "old")));
      assertThat(pollValues(consumer, 1)).containsExactly("old");

      awaitResult(admin.deleteTopics(List.of(topicName)).all());
      awaitResult(admin.createTopics(List.of(new NewTopic(topicName, 1, (short) 3))).all());
      awaitResult(producer.send(new ProducerRecord<>(topicName, "first")));
      awaitResult(producer.send(new ProducerRecord<>(topicName, "second")));
      assertThat(pollValues(consumer, 1)).startsWith("first");
    }
  }

  /** Single-use producers are throttled at the limit on state, which expiry then frees. */
  @Test
  void throttlesNewProducersAndResumesProducerWhoseStateExpired() {
    WireTopic topic = WireTopic.createTopic(CLUSTER, 1, Map.of());
    try (var producer = clients.createProducer(Map.of());
        WireClient leader = topic.connectToLeader(0)) {
      awaitResult(producer.send(new ProducerRecord<>(topic.name(), "before expiry")));
      IntStream errorCodes =
          IntStream.range(1, 100_000)
              .map(producerId ->
                  topic
                      .produceBatch(leader, 0, WireTopic.createBatch(producerId, 0, 1))
                      .errorCode());
      assertThat(errorCodes.filter(code -> code != 0).findFirst())
          .hasValue(Errors.NOT_ENOUGH_REPLICAS.code());

      var nextProducerId = new AtomicLong(100_000);
      TestCluster.waitUntil(
          "the state of producer 1 expires",
          () -> {
            try (WireClient currentLeader = topic.connectToLeader(0)) {
              // Between seals, state expires only while it is at the limit.
              topic.produceBatch(
                  currentLeader, 0, WireTopic.createBatch(nextProducerId.getAndIncrement(), 0, 1));
              return topic
                  .produceBatch(currentLeader, 0, WireTopic.createBatch(1, 9, 1))
                  .errorMessage()
                  .contains("must be sent again");
            }
          });
      long endOffset = topic.findEndOffset(0);
      assertThat(
              awaitResult(producer.send(new ProducerRecord<>(topic.name(), "after expiry")))
                  .offset())
          .isEqualTo(endOffset);
      assertThat(topic.findEndOffset(0)).isEqualTo(endOffset + 1);
    }
  }

  private static String createTopic() {
    return WireTopic.createTopic(CLUSTER, 1, Map.of()).name();
  }

  private void alterConfig(
      ConfigResource resource, AlterConfigOp.OpType type, String key, String value) {
    awaitResult(
        admin
            .incrementalAlterConfigs(
                Map.of(resource, List.of(new AlterConfigOp(new ConfigEntry(key, value), type))))
            .all());
  }

  private List<String> listOverrides(ConfigResource resource) {
    return awaitResult(admin.describeConfigs(List.of(resource)).all()).values().stream()
        .flatMap(config -> config.entries().stream())
        .filter(entry -> !entry.isDefault())
        .map(entry -> entry.name() + "=" + entry.value())
        .toList();
  }

  private long findOffset(TopicPartition partition, OffsetSpec spec) {
    return awaitResult(admin.listOffsets(Map.of(partition, spec)).partitionResult(partition))
        .offset();
  }
}
