package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client without a software name sends to a broker that has no replica of the range. */
class GatewayProduceTest {
  private static final int KAFKAJS_VERSION = 7;
  private static final int NEWER_VERSION = 8;

  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
  private final SimulatedBroker leader = topic.findLeader();
  private final SimulatedBroker gateway = selectGateway();
  private SimulatedKafkaClient connection = topic.connectTo(gateway, "");

  @ParameterizedTest
  @CsvSource({"3, -1", "7, -1", "8, -1", "7, 0"})
  void keepsForwardingInShardOutage(int version, int acks) {
    sendBatch(createBatch("before"), version, acks);
    fixture.runSeconds(1);
    stopShard();

    for (String value : List.of("first", "second")) {
      sendBatch(createBatch(value), version, acks);
      fixture.runSeconds(1);
    }

    assertThat(topic.storedValues).containsExactly("before", "first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void forwardsFirstBatchInShardOutage(int acks) {
    stopShard();

    sendBatch(createBatch("first"), KAFKAJS_VERSION, acks);
    fixture.runSeconds(4);

    assertThat(topic.storedValues).containsExactly("first");
  }

  /** The outage outlasts the time for which a batch may hold up its connection. */
  @Test
  void storesBatchWithoutAcknowledgementsAfterRangeIsStoppedForOneMinute() {
    List<SimulatedBroker> paused = stopRange();
    sendBatch(createBatch("first"), KAFKAJS_VERSION, 0);
    fixture.runSeconds(60);

    ClusterFixture.setPaused(paused, false);
    fixture.runSeconds(20);

    assertThat(topic.storedValues).containsExactly("first");
  }

  /** kafka-python then keeps its records, and sends those without a key to other partitions. */
  @Test
  void namesNoLeaderOfRangeThatShardOutageHasStopped() {
    stopRange();
    fixture.runSeconds(10);
    var request = MetadataRequest.Builder.forTopicNames(List.of(ClusterFixture.TOPIC), true);

    var metadata = (MetadataResponseData) connection.callApi(request.build().data(), 1);

    assertThat(metadata.topics().stream().flatMap(entry -> entry.partitions().stream()))
        .extracting(MetadataResponseData.MetadataResponsePartition::leaderId)
        .containsExactly(MetadataResponse.NO_LEADER_ID);
  }

  @Test
  void findsLeaderThatMovedBeforeShardOutage() {
    assertThat(produceBatch(createBatch("before"))).isEqualTo(Errors.NONE);
    ClusterFixture.setPaused(List.of(leader), true);
    fixture.runSeconds(10);
    stopShard();

    assertThat(produceBatch(createBatch("after"))).isEqualTo(Errors.NONE);
  }

  @Test
  void forwardsPipelinedBatchesWithoutAwaitingEarlierOnes() {
    assertThat(produceBatch(createBatch("0"))).isEqualTo(Errors.NONE);
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(21));
    sendBatch(createBatch("1"), NEWER_VERSION, -1);
    fixture.simulator.runFor(Duration.ofMillis(10));
    sendBatch(createBatch("2"), NEWER_VERSION, -1);
    assertThat(awaitError()).isEqualTo(Errors.NONE);

    fixture.simulator.runFor(Duration.ofMillis(30));

    assertThat(connection.hasResponse()).as("the second response, within a round trip").isTrue();
  }

  /** kafka-python does not retry by default, so it expects no duplicate either. */
  @Test
  void storesBatchesWithoutProducerIdOnceIfLeaderResponsesAreLost() {
    assertThat(produceBatch(createBatch("0"))).isEqualTo(Errors.NONE);
    fixture.blockLink(leader, gateway);
    IntStream.range(1, 4).forEach(index -> sendBatch(createBatch("" + index), NEWER_VERSION, -1));
    fixture.runSeconds(1);
    leader.getMachine().killProcess();

    IntStream.range(1, 4).forEach(_ -> assertThat(awaitError()).isEqualTo(Errors.NONE));
    fixture.runSeconds(5);
    assertThat(topic.storedValues).containsExactly("0", "1", "2", "3");
  }

  @Test
  void dropsQueuedBatchWhenItsConnectionCloses() {
    assertThat(produceBatch(createBatch("first"))).isEqualTo(Errors.NONE);
    // The gateway then has a round of retries in progress, behind which the next batch waits.
    fixture.blockLink(gateway, leader);
    sendBatch(createBatch("second"), NEWER_VERSION, -1);
    fixture.runSeconds(6);
    sendBatch(createBatch("third"), NEWER_VERSION, -1);
    fixture.simulator.runFor(Duration.ofMillis(100));
    connection.close();
    connection = topic.connectTo(leader, "");
    assertThat(produceBatch(createBatch("third"))).isEqualTo(Errors.NONE);

    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(15);

    assertThat(topic.storedValues).containsOnlyOnce("third");
  }

  /** After its timeout of 30 s, KafkaJS has sent records without a key to other partitions. */
  @ParameterizedTest
  @CsvSource({"25, NONE, 2", "35, NOT_LEADER_OR_FOLLOWER, 1"})
  void storesNoRequestWhoseTimeoutHasExpiredInPauseOfGateway(
      int pauseSeconds, Errors expectedError, int expectedCount) {
    assertThat(produceBatch(createIdempotentBatch(0, 0, "a"))).isEqualTo(Errors.NONE);
    ClusterFixture.setPaused(List.of(gateway), true);
    sendBatch(createIdempotentBatch(0, 1, "b"), KAFKAJS_VERSION, -1);
    fixture.runSeconds(pauseSeconds);

    ClusterFixture.setPaused(List.of(gateway), false);

    assertThat(awaitError()).isEqualTo(expectedError);
    fixture.runSeconds(5);
    assertThat(topic.storedValues).hasSize(expectedCount);
  }

  @Test
  void leaderRefusesRenumberedCopyAndStoresOtherRecordsOfNewEpoch() {
    assertThat(produceBatch(createIdempotentBatch(0, 0, "a"))).isEqualTo(Errors.NONE);
    connection = topic.connectTo(gateway, "");

    assertThat(produceBatch(createIdempotentBatch(1, 0, "a")))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceBatch(createIdempotentBatch(2, 0, "b"))).isEqualTo(Errors.NONE);
    fixture.runSeconds(1);
    assertThat(topic.storedValues).containsExactly("a", "b");
  }

  @Test
  void continuesAfterSkippedSequencesOnceBatchIsResent() {
    assertThat(produceBatch(createIdempotentBatch(0, 0, "a"))).isEqualTo(Errors.NONE);

    assertThat(produceBatch(createIdempotentBatch(0, 5, "b")))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceBatch(createIdempotentBatch(0, 5, "b"))).isEqualTo(Errors.NONE);
  }

  /** aiokafka shares the version of KafkaJS, and skips the sequences of its expired batches. */
  @Test
  void continuesAfterSkippedSequencesWithoutErrorForVersionOfKafkaJs() {
    assertThat(produceBatch(createIdempotentBatch(0, 0, "a"))).isEqualTo(Errors.NONE);

    sendBatch(createIdempotentBatch(0, 5, "b"), KAFKAJS_VERSION, -1);

    assertThat(awaitError()).isEqualTo(Errors.NONE);
  }

  /** A disconnect would only bring the client back to this broker. */
  @Test
  void keepsIdleConnectionOfForwardedProducerWithoutAcknowledgements() {
    sendBatch(createBatch("first"), KAFKAJS_VERSION, 0);
    fixture.runSeconds(2);

    // This client sends nothing after the end of the stream.
    sendBatch(createBatch("second"), KAFKAJS_VERSION, 0);
    fixture.runSeconds(1);

    assertThat(topic.storedValues).containsExactly("first", "second");
  }

  /** The first attempt stores "a", and gets a retriable error for a partition that is absent. */
  @ParameterizedTest
  @CsvSource({"a, b, NONE", "b, a, UNKNOWN_SERVER_ERROR"})
  void refusesRetryOfPartlyStoredSendOnlyIfItsRecordsHaveOtherPartitions(
      String firstValue, String secondValue, Errors expectedError) {
    assertThat(produceToTwoPartitions("a", "b"))
        .containsExactly(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);

    assertThat(produceToTwoPartitions(firstValue, secondValue)).startsWith(expectedError);

    fixture.runSeconds(1);
    assertThat(topic.storedValues).containsExactly("a");
  }

  @Test
  void refusesRepartitionedRetryAtGatewayThatFollowsTheError() {
    SimulatedBroker first = lookUpGateway();
    connection = topic.connectTo(first, "");
    assertThat(produceToTwoPartitions("a", "b")).startsWith(Errors.NONE);
    fixture.cluster.getOperator().startAction(first, ManageBrokerRequest.Action.DRAIN);
    fixture.runSeconds(5);
    assertThat(lookUpGateway()).isNotEqualTo(first);
    connection = topic.connectTo(lookUpGateway(), "");

    assertThat(produceToTwoPartitions("b", "a")).containsOnly(Errors.UNKNOWN_SERVER_ERROR);
  }

  /** The range of a new topic has no segment. Another shard lets the gateway report the outage. */
  @ParameterizedTest
  @ValueSource(ints = {25, 35, 45})
  void storesNoCopyOfBatchesThatFailedInShardOutage(int failedAttemptCount) {
    var sharded = new ClusterFixture(9, 4, settings -> settings);
    int shardId = sharded.createTopic("affected").getShardId();
    var affected = new KafkaTopicProbe(sharded, "affected");
    List<Integer> voterIds = sharded.getShard(shardId).getVoterIdsList();
    SimulatedBroker survivor =
        sharded.cluster.getBrokers().stream()
            .filter(broker ->
                !voterIds.contains(broker.getId()) && !broker.equals(affected.findLeader()))
            .findFirst()
            .orElseThrow();
    connection = affected.connectTo(survivor, "");
    for (int index = 0; index < 12; index++) {
      sharded.createTopic("other-" + index);
      connection.callApi(
          new KafkaTopicProbe(sharded, "other-" + index).createRequest(-1, createBatch("")),
          NEWER_VERSION);
    }
    int leaderId = affected.findLeader().getId();
    List<SimulatedBroker> paused =
        voterIds.stream()
            .filter(id -> id != leaderId)
            .limit(voterIds.size() / 2 + 1)
            .map(id -> sharded.cluster.findBroker(id).orElseThrow())
            .toList();
    ClusterFixture.setPaused(paused, true);
    sharded.runSeconds(5);
    Errors error = Errors.UNKNOWN_SERVER_ERROR;
    for (int attempt = 0; error != Errors.NONE; attempt++) {
      assertThat(attempt).isLessThan(100);
      ClusterFixture.setPaused(paused, attempt < failedAttemptCount);
      connection.sendRequest(affected.createRequest(-1, createBatch("a")), NEWER_VERSION);
      error = awaitError();
      sharded.simulator.runFor(Duration.ofMillis(100));
    }

    affected.startReading();
    sharded.runSeconds(10);
    assertThat(affected.storedValues).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesRecordsWithoutKeyInCompactedTopic(boolean isForwarded) {
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic("keyed", 1, Map.of("cleanup.policy", "compact"), done));
    var keyed = new KafkaTopicProbe(fixture, "keyed");
    SimulatedKafkaClient client =
        isForwarded ? connection : keyed.connectTo(keyed.findLeader(), SimulatedKafkaClient.JAVA);
    SimpleRecord[] records = new SimpleRecord[10];
    Arrays.setAll(
        records, index -> new SimpleRecord(1, index % 5 == 4 ? null : new byte[1], new byte[1]));

    client.sendRequest(
        keyed.createRequest(-1, MemoryRecords.withRecords(Compression.NONE, records)),
        NEWER_VERSION);

    PartitionProduceResponse result = KafkaTopicProbe.awaitResult(client);
    assertThat(result.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
    assertThat(result.recordErrors())
        .extracting(BatchIndexAndErrorMessage::batchIndex)
        .containsExactly(4, 9);
  }

  /** Opens the segment, and returns a broker that has neither a replica of it nor a voter. */
  private SimulatedBroker selectGateway() {
    topic.startReading();
    topic
        .connectTo(leader, SimulatedKafkaClient.JAVA)
        .callApi(topic.createRequest(-1, createBatch("initial")), NEWER_VERSION);
    fixture.runSeconds(1);
    topic.storedValues.clear();
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !voterIds.contains(broker.getId()))
        .filter(broker -> !hasReplica(topic.lookUpRoute(), broker.getId()))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedBroker lookUpGateway() {
    var request = MetadataRequest.Builder.forTopicNames(List.of(ClusterFixture.TOPIC), false);
    var metadata =
        (MetadataResponseData) topic.connectTo(leader, "").callApi(request.build().data(), 6);
    int brokerId = metadata.topics().iterator().next().partitions().getFirst().leaderId();
    return fixture.cluster.findBroker(brokerId).orElseThrow();
  }

  /** Pauses a majority of the voters, and at most one follower of the active segment. */
  private void stopShard() {
    Route route = topic.lookUpRoute();
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<Integer> pausedIds =
        voterIds.stream()
            .filter(id -> id != route.getLeaderId())
            .sorted(Comparator.comparing(id -> hasReplica(route, id)))
            .limit(voterIds.size() / 2 + 1)
            .toList();
    assertThat(pausedIds.stream().filter(id -> hasReplica(route, id))).hasSizeLessThan(2);
    ClusterFixture.setPaused(
        pausedIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList(), true);
    fixture.runSeconds(3);
  }

  /** Pauses the range's leader and a majority of the voters, and returns them. */
  private List<SimulatedBroker> stopRange() {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<SimulatedBroker> paused =
        Stream.concat(Stream.of(leader.getId()), voterIds.stream().limit(voterIds.size() / 2 + 1))
            .distinct()
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    ClusterFixture.setPaused(paused, true);
    fixture.runSeconds(3);
    return paused;
  }

  private static boolean hasReplica(Route route, int brokerId) {
    return route.getLeaderId() == brokerId || route.getFollowerIdsList().contains(brokerId);
  }

  private List<Errors> produceToTwoPartitions(String... values) {
    var data = new TopicProduceData().setName(ClusterFixture.TOPIC);
    for (int index = 0; index < values.length; index++) {
      data.partitionData()
          .add(
              new PartitionProduceData()
                  .setIndex(index)
                  .setRecords(createIdempotentBatch(0, 0, values[index])));
    }
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request.topicData().add(data);
    var response = (ProduceResponseData) connection.callApi(request, KAFKAJS_VERSION);
    return response.responses().iterator().next().partitionResponses().stream()
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }

  private void sendBatch(MemoryRecords batch, int version, int acks) {
    connection.sendRequest(topic.createRequest(acks, batch), version);
  }

  private Errors produceBatch(MemoryRecords batch) {
    sendBatch(batch, NEWER_VERSION, -1);
    return awaitError();
  }

  private Errors awaitError() {
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }

  private static MemoryRecords createBatch(String value) {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, value.getBytes(UTF_8)));
  }

  private static MemoryRecords createIdempotentBatch(int epoch, int sequence, String value) {
    return MemoryRecords.withIdempotentRecords(
        0,
        Compression.NONE,
        1,
        (short) epoch,
        sequence,
        /* partitionLeaderEpoch= */ 0,
        new SimpleRecord(1, value.getBytes(UTF_8)));
  }
}
