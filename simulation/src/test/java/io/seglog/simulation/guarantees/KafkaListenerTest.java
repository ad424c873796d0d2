package io.seglog.simulation.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Kafka listener's rules for producer epochs, listings and unavailable shards. */
class KafkaListenerTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private long timestamp = 1;

  /** G2. More than five batches can overtake one that is in flight to an old leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 19})
  void refusesRenumberedCopyOfAnyEarlierBatch(int copiedIndex) {
    SimulatedKafkaClient first = connectToLeader();
    for (int sequence = 0; sequence < 20; sequence++) {
      assertThat(produceValues(first, 0, sequence, createLargeValue(sequence)))
          .isEqualTo(Errors.NONE);
    }
    assertThat(fixture.listSegments()).hasSizeGreaterThan(2);

    SimulatedKafkaClient second = connectToLeader();
    assertThat(produceValues(second, 1, 0, createLargeValue(copiedIndex)))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValues(second, 2, 0, "new")).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(21);
  }

  /** G2. Event times need not increase, so the search by time can start far before the copy. */
  @Test
  void refusesRenumberedCopyFarAfterFirstRecordOfItsTimestamp() {
    SimulatedKafkaClient first = connectToLeader();
    for (int sequence = 0; sequence < 80; sequence++) {
      String padding = "x".repeat(sequence < 70 ? 1_000_000 : 10_000);
      assertThat(produceValues(first, 0, sequence, sequence + padding)).isEqualTo(Errors.NONE);
    }
    assertThat(produceValues(connectToLeader(), 1, 0, createLargeValue(70)))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void refusesRenumberedBatchWithOtherBoundaries() {
    produceValues(connectToLeader(), 0, 0, "expired", "pending");
    assertThat(produceValues(connectToLeader(), 1, 0, "pending", "new"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void storesOneCopyIfOldEpochArrivesDuringSearch() {
    SimulatedKafkaClient delayed = connectToLeader();
    SimulatedKafkaClient renumbered = connectToLeader();
    for (int round = 0; round < 20; round++) {
      assertThat(produceValues(delayed, 2 * round, 0, "first" + round)).isEqualTo(Errors.NONE);
      sendValues(renumbered, 2 * round + 1, 0, "second" + round);
      fixture.simulator.runFor(Duration.ofNanos(round * 200_000L));
      assertThat(
              List.of(
                  produceValues(delayed, 2 * round, 1, "second" + round), awaitError(renumbered)))
          .containsOnlyOnce(Errors.NONE);
    }
  }

  @Test
  void storesEqualRecordAfterAcknowledgement() {
    SimulatedKafkaClient connection = connectToLeader();
    produceValues(connection, 0, 0, "equal");
    sendValues(connection, 1, 0, "equal");
    sendValues(connection, 1, 1, "equal");
    assertThat(List.of(awaitError(connection), awaitError(connection)))
        .containsExactly(Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceValues(connection, 1, 1, "equal")).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(3);
  }

  @Test
  void searchesOnlyOnceForEpochsWithIncreasingTimestamps() {
    for (int epoch = 0; epoch < 10; epoch++) {
      timestamp++;
      assertThat(produceValues(connectToLeader(), epoch, 0, "value")).isEqualTo(Errors.NONE);
    }
    assertThat(fixture.sumCounter("kafka_duplicate_searches")).isOne();
    assertThat(produceValues(connectToLeader(), 10, 0, "value"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  /**
   * Small requests of a connection with many partitions wait for a round, and large ones do not.
   */
  @Test
  void keepsOrderOfDelayedAndImmediateRequests() {
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> fixture.admin.createTopic("wide", 300, Map.of(), callback));
    int leaderId = topic.getRoutes(0).getLeaderId();
    SimulatedKafkaClient connection =
        openConnection(
            fixture.cluster.findBroker(leaderId).orElseThrow(), SimulatedKafkaClient.JAVA);
    for (int sequence = 0; sequence < 4; sequence++) {
      var data = new TopicProduceData().setTopicId(TopicUuids.toUuid(topic.getTopicId()));
      for (int index = 0; index < topic.getRoutesCount(); index++) {
        if (topic.getRoutes(index).getLeaderId() == leaderId) {
          data.partitionData()
              .add(
                  new PartitionProduceData()
                      .setIndex(index)
                      .setRecords(createBatch(0, sequence, "x".repeat(sequence == 2 ? 2000 : 1))));
        }
      }
      connection.sendRequest(createProduce(data), 13);
    }
    for (long offset = 0; offset < 4; offset++) {
      assertThat(awaitResults(connection))
          .hasSizeGreaterThan(64)
          .extracting(PartitionProduceResponse::baseOffset)
          .containsOnly(offset);
    }
  }

  @Test
  void listsAllTopicsAsNamedRequestDoesInEveryVersion() {
    fixture.createTopic("other");
    SimulatedKafkaClient connection = connectToLeader();
    for (int version = 0; version <= 13; version++) {
      assertThat(
              connection.callApi(
                  new MetadataRequestData().setTopics(version == 0 ? List.of() : null), version))
          .isEqualTo(
              connection.callApi(createMetadataRequest(ClusterFixture.TOPIC, "other"), version));
    }
  }

  /**
   * G3 and G4: routes never replace the error, and there are none once a replica has applied a
   * delete.
   */
  @Test
  void addsRoutesToErrorOfUnavailableTopicOnlyForKnownLibraries() {
    fixture.createTopic("deleted");
    SimulatedBroker survivor = fixture.cluster.getBrokers().getFirst();
    assertThat(describeTopics(survivor, SimulatedKafkaClient.JAVA))
        .containsExactly("events NONE 1", "deleted NONE 1");
    openConnection(survivor, "other")
        .callApi(new DeleteTopicsRequestData().setTopicNames(List.of("deleted")), 5);
    fixture.runSeconds(1);
    ClusterFixture.setPaused(fixture.cluster.getBrokers().subList(1, 3), true);

    assertThat(describeTopics(survivor, SimulatedKafkaClient.JAVA))
        .containsExactly(
            "events LEADER_NOT_AVAILABLE 0", "deleted LEADER_NOT_AVAILABLE 0", "events NONE 1");
    assertThat(describeTopics(survivor, "other"))
        .containsExactly("events LEADER_NOT_AVAILABLE 0", "deleted LEADER_NOT_AVAILABLE 0");
  }

  private List<String> describeTopics(SimulatedBroker broker, String softwareName) {
    // An isolated broker closes the connection if it can answer for no topic, so one is invalid.
    var response =
        (MetadataResponseData)
            openConnection(broker, softwareName)
                .callApi(createMetadataRequest("?", ClusterFixture.TOPIC, "deleted"), 12);
    return response.topics().stream()
        .skip(1)
        .map(topic ->
            topic.name()
                + " "
                + Errors.forCode(topic.errorCode())
                + " "
                + topic.partitions().size())
        .toList();
  }

  private long countAppendedRecords() {
    fixture.runSeconds(1);
    return fixture.sumCounter("appended_records");
  }

  private SimulatedKafkaClient connectToLeader() {
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> fixture.admin.lookupTopic(ClusterFixture.TOPIC, callback));
    return openConnection(
        fixture.cluster.findBroker(topic.getRoutes(0).getLeaderId()).orElseThrow(),
        SimulatedKafkaClient.JAVA);
  }

  private SimulatedKafkaClient openConnection(SimulatedBroker broker, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, softwareName);
  }

  private static MetadataRequestData createMetadataRequest(String... names) {
    return new MetadataRequestData()
        .setTopics(Stream.of(names).map(name -> new MetadataRequestTopic().setName(name)).toList());
  }

  private static String createLargeValue(int index) {
    return index + "x".repeat(10_000);
  }

  private Errors produceValues(
      SimulatedKafkaClient connection, int epoch, int sequence, String... values) {
    sendValues(connection, epoch, sequence, values);
    return awaitError(connection);
  }

  private void sendValues(
      SimulatedKafkaClient connection, int epoch, int sequence, String... values) {
    connection.sendRequest(
        createProduce(
            new TopicProduceData()
                .setName(ClusterFixture.TOPIC)
                .setPartitionData(
                    List.of(
                        new PartitionProduceData()
                            .setRecords(createBatch(epoch, sequence, values))))),
        12);
  }

  private MemoryRecords createBatch(int epoch, int sequence, String... values) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        1,
        (short) epoch,
        sequence,
        Stream.of(values)
            .map(value -> new SimpleRecord(timestamp, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  private static ProduceRequestData createProduce(TopicProduceData topic) {
    var request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(topic);
    return request;
  }

  private static Errors awaitError(SimulatedKafkaClient connection) {
    return Errors.forCode(awaitResults(connection).getFirst().errorCode());
  }

  private static List<PartitionProduceResponse> awaitResults(SimulatedKafkaClient connection) {
    return ((ProduceResponseData) connection.awaitResponse().orElseThrow())
        .responses()
        .iterator()
        .next()
        .partitionResponses();
  }
}
