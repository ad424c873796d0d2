package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G2 for Kafka's idempotent producers: resends, new epochs and expired state. */
class KafkaProducerTest {
  private static final String OTHER_LIBRARY = "aiokafka";

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(ReplicationSettings.PRODUCER_EXPIRY, "20m"));

  /** Five batches are unanswered on a silent connection, so a sixth would evict the first. */
  @Test
  void refusesBatchThatOvertakesUnansweredOnes() {
    SimulatedKafkaClient silent = connectToLeader();
    for (int sequence = 0; sequence < 5; sequence++) {
      sendValues(silent, 0, sequence, "value" + sequence);
    }
    fixture.runSeconds(1);
    SimulatedKafkaClient connection = connectToLeader();
    for (int sequence = 5; sequence < 9; sequence++) {
      assertThat(produceValues(connection, 0, sequence, "value" + sequence).exception())
          .isInstanceOf(RetriableException.class);
    }
    for (int sequence = 0; sequence < 10; sequence++) {
      sendValues(connection, 0, sequence, "value" + sequence);
      assertThat(awaitResults(connection).getFirst().baseOffset()).isEqualTo(sequence);
    }
    assertThat(countAppendedRecords()).isEqualTo(10);
  }

  /** KafkaJS puts all records of a {@code send} for one broker into one request. */
  @Test
  @ExpectedToFail("the broker closes the connection at the frame's length, and names no limit")
  void answersProduceAboveFrameLimit() {
    fixture.simulator.getNetwork().setMalformedDataExpected(true);
    SimulatedKafkaClient connection = connectToLeader();

    sendValues(connection, 0, 0, "x".repeat(17 << 20));

    assertThat(connection.awaitResponse()).isPresent();
  }

  @Test
  void raisesHintedEpochForProducerOfFewPartitionsSoThatResendSkipsBackoff() {
    produceValues(connectToLeader(), 0, 0, "first");
    SimulatedKafkaClient connection = connectToLeader();
    sendValues(connection, 0, 1, "second");
    PartitionProduceResponse refusal = awaitResults(connection).getFirst();
    assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(refusal.currentLeader().leaderEpoch()).isEqualTo(lookUpRoute().getEpoch() + 1);
    assertThat(produceValues(connection, 0, 1, "second")).isEqualTo(Errors.NONE);
  }

  /** NOT_LEADER_OR_FOLLOWER would make the client reload the metadata of all its topics. */
  @Test
  void requestsResendOfProducerOfManyPartitionsWithoutMetadataRefresh() {
    produceValues(connectToLeader(), 0, 0, "first");
    SimulatedKafkaClient connection = connectToLeader();
    // A partition counts although its batch is refused.
    var wideTopic = new TopicProduceData().setName(ClusterFixture.TOPIC);
    for (int index = 1; index <= 3400; index++) {
      wideTopic
          .partitionData()
          .add(new PartitionProduceData().setIndex(index).setRecords(createBatch(0, 0, "refused")));
    }
    connection.callApi(createProduce(wideTopic), 12);
    sendValues(connection, 0, 1, "second");
    PartitionProduceResponse refusal = awaitResults(connection).getFirst();
    assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(refusal.currentLeader().leaderId()).isEqualTo(-1);
    assertThat(produceValues(connection, 0, 1, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  void raisesHintedEpochAfterRecoverySoThatResendSkipsBackoff() {
    produceValues(connectToLeader(), 0, 0, "first");
    fixture.listActiveReplicas().getFirst().getMachine().killProcess();
    fixture.runSeconds(2);
    SimulatedKafkaClient connection = connectToLeader();
    sendValues(connection, 0, 1, "second");
    PartitionProduceResponse refusal = awaitResults(connection).getFirst();
    assertThat(refusal.currentLeader().leaderId()).isEqualTo(lookUpRoute().getLeaderId());
    assertThat(refusal.currentLeader().leaderEpoch()).isEqualTo(lookUpRoute().getEpoch() + 1);
    assertThat(produceValues(connection, 0, 1, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  void needsNoResendRequestAfterRedirect() {
    produceValues(connectToLeader(), 0, 0, "first");
    SimulatedKafkaClient follower =
        openConnection(lookUpRoute().getFollowerIds(0), SimulatedKafkaClient.JAVA);
    assertThat(produceValues(follower, 0, 1, "second")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    fixture.runSeconds(1);

    SimulatedKafkaClient connection = connectToLeader();
    sendValues(connection, 0, 1, "second");
    sendValues(connection, 0, 2, "third");
    assertThat(List.of(awaitError(connection), awaitError(connection))).containsOnly(Errors.NONE);
  }

  /** Up to version 7, a follower forwards the batches of a client that may be KafkaJS. */
  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, "librdkafka"})
  void redirectsKnownLibraryAtEveryProduceVersion(String softwareName) {
    produceValues(connectToLeader(), 0, 0, "first");
    for (int version = 3; version <= 12; version++) {
      SimulatedKafkaClient follower = openConnection(lookUpRoute().getFollowerIds(0), softwareName);
      follower.sendRequest(createProduce(createBatch(0, 1, "second")), version);
      assertThat(awaitError(follower))
          .as("version=%d", version)
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    assertThat(countAppendedRecords()).isEqualTo(1);
  }

  /** An acknowledgement would let the client send a sixth batch behind the retry of the first. */
  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, "librdkafka", OTHER_LIBRARY})
  void reportsNewlyStoredBatchBehindRetriableFailureAsTimedOut(String softwareName) {
    SimulatedKafkaClient other = connectToLeader();
    SimulatedKafkaClient connection = connectToLeader(softwareName);
    produceValues(other, 0, 0, "first");
    // A batch that arrives for the first time after a failure would get a resend request.
    assertThat(produceValues(connection, 1, 1, "fourth")).isNotEqualTo(Errors.NONE);
    List<SimulatedBroker> followers = fixture.listActiveReplicas().subList(1, 3);
    ClusterFixture.setPaused(followers, true);
    sendValues(other, 0, 1, "second");
    fixture.simulator.runFor(Duration.ofMillis(10));
    assertThat(produceValues(connection, 1, 0, "third")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    ClusterFixture.setPaused(followers, false);
    assertThat(awaitError(other)).isEqualTo(Errors.NONE);
    assertThat(produceValues(other, 1, 0, "third")).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(3);

    assertThat(produceValues(connection, 1, 1, "fourth")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(countAppendedRecords()).isEqualTo(4);
    assertThat(produceValues(connection, 1, 0, "third")).isEqualTo(Errors.NONE);
    assertThat(produceValues(connection, 1, 1, "fourth")).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(4);
  }

  /** The paused followers are also the shard's other voters, so the leader reports a timeout. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void reportsBatchBehindTimedOutOneAsTimedOut(int epoch, int sequence) {
    SimulatedKafkaClient connection = connectToLeader();
    produceValues(connection, 0, 0, "first");
    List<SimulatedBroker> followers = fixture.listActiveReplicas().subList(1, 3);
    ClusterFixture.setPaused(followers, true);
    sendValues(connection, epoch, sequence, "second");
    sendValues(connection, epoch, sequence + 1, "third");
    assertThat(awaitError(connection)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    ClusterFixture.setPaused(followers, false);

    assertThat(awaitError(connection)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    fixture.runSeconds(1);
    // The offsets show that each batch is stored once, whether or not its first attempt was.
    List<String> values = List.of("second", "third", "fourth");
    for (int index = 0; index < values.size(); index++) {
      sendValues(connection, epoch, sequence + index, values.get(index));
      assertThat(awaitResults(connection).getFirst().baseOffset()).isEqualTo(1 + index);
    }
  }

  @Test
  void reportsStoredBatchBehindFailedOneAsTimedOut() {
    SimulatedKafkaClient connection = connectToLeader();
    for (int sequence = 0; sequence < 6; sequence++) {
      assertThat(produceValues(connection, 0, sequence, "value" + sequence)).isEqualTo(Errors.NONE);
    }
    sendValues(connection, 0, 0, "value0");
    sendValues(connection, 0, 1, "value1");
    assertThat(awaitError(connection)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(awaitError(connection)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(produceValues(connection, 0, 1, "value1")).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(6);
  }

  /** The last five batches span two segments, and all records have the same timestamp. */
  @ParameterizedTest
  @ValueSource(ints = {15, 17, 19})
  void refusesRenumberedCopyOfRetainedBatch(int copiedIndex) {
    SimulatedKafkaClient first = connectToLeader();
    for (int sequence = 0; sequence < 20; sequence++) {
      assertThat(produceValues(first, 0, sequence, createLargeValue(sequence)))
          .isEqualTo(Errors.NONE);
    }
    assertThat(fixture.listSegments()).hasSizeGreaterThan(2);

    SimulatedKafkaClient second = connectToLeader();
    assertThat(produceValues(second, 1, 0, createLargeValue(copiedIndex)))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValues(second, 2, 0, createLargeValue(14))).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(21);
  }

  private void requireRefusalOfTrimmedCopy() {
    produceValues(connectToLeader(), 0, 0, "stored");
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(ClusterFixture.TOPIC, 0), 1, callback));
    fixture.runSeconds(1);
    assertThat(produceValues(connectToLeader(), 1, 0, "stored"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  @ExpectedToFail(
      value = "a new batch with the removed one's timestamp cannot be told from its copy",
      withExceptions = AssertionError.class)
  void storesNewBatchTenMinutesAfterRefusalOfDeletedCopy() {
    requireRefusalOfTrimmedCopy();
    fixture.runSeconds(Range.MIN_PRODUCER_RETENTION_SECONDS);
    assertThat(produceValues(connectToLeader(), 2, 0, "new")).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesRenumberedBatchWhoseCopyWasDeletedUntilStateExpires() {
    requireRefusalOfTrimmedCopy();
    fixture.runSeconds(Range.MIN_PRODUCER_RETENTION_SECONDS);
    assertThat(produceValues(connectToLeader(), 2, 0, "stored"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);

    fixture.runSeconds(15 * 60);
    // The seals of another producer's segments discard the expired state.
    fixture.appendRecords(40);
    assertThat(produceValues(connectToLeader(), 3, 0, "new")).isEqualTo(Errors.NONE);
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
  void storesEqualRecordsAfterAcknowledgementWithoutReadingLog() {
    SimulatedKafkaClient connection = connectToLeader();
    for (int epoch = 0; epoch < 10; epoch++) {
      sendValues(connection, epoch, 0, "equal");
      sendValues(connection, epoch, 1, "equal");
      assertThat(List.of(awaitError(connection), awaitError(connection))).containsOnly(Errors.NONE);
    }
    assertThat(countAppendedRecords()).isEqualTo(20);
    assertThat(fixture.sumCounter("kafka_duplicate_searches")).isZero();
  }

  @Test
  void reportsNoSequenceErrorToBatchBehindComparison() {
    produceValues(connectToLeader(), 0, 0, "first");
    SimulatedKafkaClient connection = connectToLeader("librdkafka");
    sendValues(connection, 1, 0, "second");
    sendValues(connection, 1, 1, "third");
    assertThat(List.of(awaitError(connection), awaitError(connection)))
        .containsExactly(Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceValues(connection, 1, 1, "third")).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, "librdkafka", OTHER_LIBRARY})
  void continuesSequenceAfterStateExpiresWithoutLosingPredecessor(String softwareName) {
    produceValues(connectToLeader(softwareName), 0, 0, "first");
    fixture.runSeconds(25 * 60);
    // The seals of another producer's segments discard the expired state.
    fixture.appendRecords(40);

    SimulatedKafkaClient connection = connectToLeader(softwareName);
    assertThat(produceValues(connection, 0, 2, "third").exception())
        .isInstanceOf(RetriableException.class);
    if (produceValues(connection, 0, 1, "second").exception() instanceof RetriableException) {
      assertThat(produceValues(connection, 0, 1, "second")).isEqualTo(Errors.NONE);
    }
    assertThat(produceValues(connection, 0, 2, "third")).isEqualTo(Errors.NONE);
    assertThat(countAppendedRecords()).isEqualTo(43);
  }

  @Test
  void neverAcknowledgesBatchThatPrecedesStartOfState() {
    SimulatedKafkaClient connection = connectToLeader(OTHER_LIBRARY);
    produceValues(connection, 0, 2, "third");
    assertThat(produceValues(connection, 0, 2, "third")).isEqualTo(Errors.NONE);
    assertThat(produceValues(connection, 0, 1, "second")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  /** Responses to small batches wait for a round, and those to large ones do not. */
  @Test
  void keepsOrderOfDelayedAndImmediateRequests() {
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> fixture.admin.createTopic("wide", 300, Map.of(), callback));
    int leaderId = topic.getRoutes(0).getLeaderId();
    SimulatedKafkaClient connection = openConnection(leaderId, SimulatedKafkaClient.JAVA);
    for (int sequence = 0; sequence < 4; sequence++) {
      var data = new TopicProduceData().setTopicId(TopicUuids.toUuid(topic.getTopicId()));
      for (int index = 0; index < topic.getRoutesCount(); index++) {
        if (topic.getRoutes(index).getLeaderId() == leaderId) {
          data.partitionData()
              .add(
                  new PartitionProduceData()
                      .setIndex(index)
                      .setRecords(createBatch(0, sequence, "x".repeat(sequence == 2 ? 9000 : 1))));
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

  private long countAppendedRecords() {
    fixture.runSeconds(1);
    return fixture.sumCounter("appended_records");
  }

  private Route lookUpRoute() {
    return fixture
        .<TopicInfo>requireSuccess(
            callback -> fixture.admin.lookupTopic(ClusterFixture.TOPIC, callback))
        .getRoutes(0);
  }

  private SimulatedKafkaClient connectToLeader() {
    return connectToLeader(SimulatedKafkaClient.JAVA);
  }

  private SimulatedKafkaClient connectToLeader(String softwareName) {
    return openConnection(lookUpRoute().getLeaderId(), softwareName);
  }

  private SimulatedKafkaClient openConnection(int brokerId, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster,
        fixture.client.getEnvironment(),
        fixture.cluster.findBroker(brokerId).orElseThrow(),
        softwareName);
  }

  private static String createLargeValue(int index) {
    return index + "x".repeat(15_000);
  }

  private Errors produceValues(
      SimulatedKafkaClient connection, int epoch, int sequence, String... values) {
    sendValues(connection, epoch, sequence, values);
    return awaitError(connection);
  }

  private void sendValues(
      SimulatedKafkaClient connection, int epoch, int sequence, String... values) {
    connection.sendRequest(createProduce(createBatch(epoch, sequence, values)), 12);
  }

  private MemoryRecords createBatch(int epoch, int sequence, String... values) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        1,
        (short) epoch,
        sequence,
        Stream.of(values)
            .map(value -> new SimpleRecord(1, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  private static ProduceRequestData createProduce(MemoryRecords batch) {
    return createProduce(
        new TopicProduceData()
            .setName(ClusterFixture.TOPIC)
            .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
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
