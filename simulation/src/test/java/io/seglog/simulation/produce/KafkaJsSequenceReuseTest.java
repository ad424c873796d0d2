package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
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
import org.opentest4j.MultipleFailuresError;

/** Idempotent KafkaJS gives the sequences of a failed request to its next send. */
class KafkaJsSequenceReuseTest {
  private static final int KAFKAJS_VERSION = 7;
  private static final String OTHER_TOPIC = "other";

  private final ClusterFixture fixture = createFixture();
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
  private SimulatedKafkaClient connection = topic.connectTo(topic.findLeader(), "");
  private Compression compression = Compression.NONE;
  private long producerId = 1;

  /** KafkaJS gives each attempt the current time. */
  private long nextTimestamp = 1000;

  /** An application can set other timestamps. */
  private int timestampStep = 1;

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2", "false, 3", "true, 3"})
  void storesNextSendAfterRefusalForOtherTopic(boolean isForwarded, int failedRecordCount) {
    connectToBroker(isForwarded);
    requireOffset(0, createBatch(0, "first"));
    failSend(createBatch(1, Arrays.copyOf(new String[] {"a", "b", "c"}, failedRecordCount)));
    requireOffset(1 + failedRecordCount, createBatch(1, "x", "y"));
    requireOffset(3 + failedRecordCount, createBatch(3, "z"));
    assertThat(readValues()).hasSize(4 + failedRecordCount).endsWith("x", "y", "z");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesNewSendsThatShareRecordsWithFailedOne(boolean isForwarded) {
    connectToBroker(isForwarded);
    failSend(createBatch(0, "on", "a"));
    requireOffset(2, createBatch(0, "on", "b"));
    requireOffset(4, createBatch(2, "on", "a"));
  }

  @Test
  void storesRepeatedFailedSendOnce() {
    failSend(createBatch(0, "a"));
    failSend(createBatch(0, "a"));
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void acknowledgesRetryWithNewTimestampsAtNewLeader(boolean isForwarded, boolean isCompressed) {
    compression = isCompressed ? Compression.gzip().build() : Compression.NONE;
    requireOffset(0, createBatch(0, "a", "b"));
    replaceLeader();
    connectToBroker(isForwarded);
    requireOffset(0, createBatch(0, "a", "b"));
    assertThat(readValues()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesOtherSendAtNewLeaderAndRefusesRetryOfDisplacedOne(boolean isForwarded) {
    requireOffset(0, createBatch(0, "unanswered"));
    replaceLeader();
    connectToBroker(isForwarded);
    for (int sequence = 0; sequence < 10; sequence++) {
      requireOffset(sequence + 1, createBatch(sequence, "value-" + sequence));
    }
    requireUnknownOutcome(createBatch(10, "unanswered"));
    requireOffset(11, createBatch(10, "last"));
    assertThat(readValues()).hasSize(12).doesNotHaveDuplicates();
  }

  @Test
  void recoversStateThatRestartedAtReusedSequence() {
    requireOffset(0, createBatch(0, "a"));
    failSend(createBatch(1, "b", "c"));
    requireOffset(3, createBatch(1, "d"));
    replaceLeader();
    connectToBroker(/* isForwarded= */ false);
    requireOffset(3, createBatch(1, "d"));
    requireOffset(4, createBatch(2, "e"));
  }

  @Test
  void comparesWithOriginalThatIsNotCommittedYet() {
    requireOffset(0, createBatch(0, "a"));
    for (String value : List.of("b", "b", "c")) {
      connection.sendRequest(topic.createRequest(-1, createBatch(1, value)), KAFKAJS_VERSION);
    }
    assertThat(KafkaTopicProbe.awaitResult(connection).baseOffset()).isEqualTo(1);
    assertThat(KafkaTopicProbe.awaitResult(connection).baseOffset()).isEqualTo(1);
    assertThat(KafkaTopicProbe.awaitResult(connection).baseOffset()).isEqualTo(2);
  }

  @Test
  void refusesRetryWithAdditionalRecordsAndStoresNextSend() {
    requireOffset(0, createBatch(0, "a"));
    requireUnknownOutcome(createBatch(0, "a", "b"));
    requireOffset(1, createBatch(0, "c"));
  }

  @Test
  void refusesBatchWhoseSequenceBelongsToRemovedRecords() {
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    requireUnknownOutcome(createBatch(0, "b"));
    requireOffset(1, createBatch(0, "c"));
  }

  @Test
  void continuesAfterRewindBeyondRetainedBatches() {
    for (int sequence = 0; sequence < 7; sequence++) {
      requireOffset(sequence, createBatch(sequence, "value-" + sequence));
    }
    requireUnknownOutcome(createBatch(0, "value-0"));
    requireOffset(7, createBatch(0, "a"));
  }

  @Test
  void refusesDelayedRequestWhoseSequenceAnotherSendHasTaken() {
    MemoryRecords delayedBatch = createBatch(0, "a");
    requireOffset(0, createBatch(0, "b"));
    SimulatedKafkaClient currentConnection = connection;
    connectToBroker(/* isForwarded= */ true);
    requireUnknownOutcome(delayedBatch);
    connection = currentConnection;
    requireOffset(1, createBatch(1, "a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDelayedAttemptsAfterFailedSend(boolean isForwarded) {
    connectToBroker(isForwarded);
    requireOffset(0, createBatch(0, "first"));
    failSend(createBatch(1, "failed"));
    SimulatedKafkaClient delayedConnection = connection;
    List<MemoryRecords> delayedBatches = List.of(createBatch(1, "1"), createBatch(1, "1"));
    connectToBroker(/* isForwarded= */ false);
    for (int sequence = 1; sequence < 10; sequence++) {
      requireOffset(sequence + 1, createBatch(sequence, String.valueOf(sequence)));
    }
    connection = delayedConnection;
    delayedBatches.forEach(this::requireUnknownOutcome);
    requireOffset(11, createBatch(10, "last"));
    assertThat(readValues()).hasSize(12).doesNotHaveDuplicates();
  }

  /** The sequence of the delayed batch is beyond the retained ones, so no digest refuses it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDelayedAttemptsAfterRefusedOne(boolean hasEqualTimestamps) {
    timestampStep = hasEqualTimestamps ? 0 : 1;
    List<MemoryRecords> delayedBatches = List.of(createBatch(0, "0"), createBatch(0, "0"));
    for (int sequence = 0; sequence < 7; sequence++) {
      requireOffset(sequence, createBatch(sequence, String.valueOf(sequence)));
    }
    connectToBroker(/* isForwarded= */ true);
    delayedBatches.forEach(this::requireUnknownOutcome);
    assertThat(readValues()).hasSize(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTimedOutAttemptsOfConcurrentSendsOnce(boolean isPipelined) {
    List<String> attempts = List.of("a", "b", "c", "a", "b", "c", "a", "b", "c");
    for (String value : attempts) {
      connection.sendRequest(topic.createRequest(-1, createBatch(0, value)), KAFKAJS_VERSION);
      if (!isPipelined) {
        var _ = KafkaTopicProbe.awaitResult(connection);
      }
    }
    if (isPipelined) {
      attempts.forEach(_ -> KafkaTopicProbe.awaitResult(connection));
    }
    requireOffset(3, createBatch(1, "last"));
    assertThat(readValues()).containsExactly("a", "b", "c", "last");
  }

  @Test
  void refusesRetryOfDelayedRequestThatWasStored() {
    requireOffset(0, createBatch(0, "a"));
    MemoryRecords delayedBatch = createBatch(0, "b");
    requireOffset(0, createBatch(0, "a"));
    SimulatedKafkaClient currentConnection = connection;
    connectToBroker(/* isForwarded= */ true);
    requireOffset(1, delayedBatch);
    connection = currentConnection;
    requireUnknownOutcome(createBatch(1, "b"));
    requireOffset(2, createBatch(1, "c"));
  }

  @Test
  void refusesRetryOfDelayedRequestThatWasStoredAfterFailedSend() {
    failSend(createBatch(0, "failed"));
    SimulatedKafkaClient delayedConnection = connection;
    MemoryRecords delayedBatch = createBatch(0, "a");
    connectToBroker(/* isForwarded= */ true);
    requireOffset(1, createBatch(0, "b"));
    connection = delayedConnection;
    requireOffset(2, delayedBatch);
    requireUnknownOutcome(createBatch(1, "a"));
    requireUnknownOutcome(createBatch(1, "b"));
  }

  @Test
  void refusesEveryRetryOfRemovedBatch() {
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    requireUnknownOutcome(createBatch(0, "a"));
    requireUnknownOutcome(createBatch(0, "a"));
    requireOffset(1, createBatch(0, "b"));
  }

  @Test
  void storesSendsWithDecreasingTimestampsAfterFailedSend() {
    timestampStep = -1;
    failSend(createBatch(0, "a"));
    requireOffset(1, createBatch(0, "b"));
    requireOffset(2, createBatch(1, "b"));
    requireUnknownOutcome(createBatch(1, "c"));
    requireOffset(3, createBatch(1, "d"));
  }

  @Test
  void storesRecordsOfDisplacedBatchAfterDigestExpires() {
    requireOffset(0, createBatch(0, "a"));
    requireOffset(1, createBatch(0, "b"));
    fixture.runSeconds(500);
    connectToBroker(/* isForwarded= */ false);
    requireUnknownOutcome(createBatch(1, "a"));
    fixture.runSeconds(101);
    requireOffset(2, createBatch(1, "a"));
  }

  @Test
  void acknowledgesKafkaPythonRetryOfRemovedBatch() {
    assertThat(retryRemovedBatch("kafka-python-producer-1")).isEqualTo(Errors.NONE);
  }

  /** Only its default client id distinguishes idempotent kafka-python from KafkaJS. */
  @Test
  void acknowledgesKafkaPythonRetryOfRemovedBatchWithOwnClientId() {
    Errors error = retryRemovedBatch("application");
    assertAll(() -> assertThat(error).isEqualTo(Errors.NONE));
  }

  /** Only the memory of the leader that stored the other send identifies the displaced batch. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void refusesRetryOfDisplacedBatchAfterAnotherLeaderChange() {
    requireOffset(0, createBatch(0, "unanswered"));
    requireOffset(1, createBatch(0, "other"));
    replaceLeader();
    connectToBroker(/* isForwarded= */ false);
    var _ = produceBatch(createBatch(1, "unanswered"));
    List<String> values = readValues();
    assertAll(() -> assertThat(values).containsExactly("unanswered", "other"));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesFirstRepetitionOfFailedSendAndStoresSecond(boolean isForwarded, boolean reconnects) {
    connectToBroker(isForwarded);
    failSend(createBatch(0, "on"));
    appendWithOtherProducer(1, 0);
    if (reconnects) {
      connectToBroker(isForwarded);
    }
    requireUnknownOutcome(createBatch(0, "on"));
    if (reconnects) {
      connectToBroker(isForwarded);
    }
    requireOffset(2, createBatch(0, "on"));
    appendWithOtherProducer(3, 1);
    // This is a retry, because the last response did not fail its send.
    requireOffset(2, createBatch(0, "on"));
    assertThat(readValues()).containsExactly("on", "off", "on", "off");
  }

  @Test
  void storesOrRefusesRecordsOfFailedSendAfterOtherProducerAppends() {
    failSend(createBatch(0, "on"));
    SimulatedKafkaClient firstConnection = connection;
    connectToBroker(/* isForwarded= */ false);
    producerId = 2;
    requireOffset(1, createBatch(0, "off"));
    connection = firstConnection;
    producerId = 1;
    PartitionProduceResponse result = produceBatch(createBatch(0, "on"));
    List<String> values = readValues();
    // A refusal is also correct, because the batch may be a retry after an ignored error.
    List<String> expectedValues =
        result.errorCode() == Errors.NONE.code()
            ? List.of("on", "off", "on")
            : List.of("on", "off");
    assertAll(() -> assertThat(values).isEqualTo(expectedValues));
  }

  /**
   * KafkaJS ignores {@code MESSAGE_TOO_LARGE} and retries "a" if its request to another broker has
   * already failed retriably. This broker receives no indication of that failure.
   */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void refusesRetryAfterIgnoredNonRetriableError() {
    failSend(createBatch(0, "a"));
    requireOffset(1, createBatch(0, "b"));
    var _ = produceBatch(createBatch(1, "a"));
    List<String> values = readValues();
    assertAll(() -> assertThat(values).containsExactly("a", "b"));
  }

  /** The response for "a" times out, and the concurrent sends "b" and "c" precede its retry. */
  @Test
  void refusesRetryOfRemovedBatchAfterOtherSendTakesItsSequence() {
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    int sequence = 0;
    for (String value : List.of("c", "b", "a")) {
      if (produceBatch(createBatch(sequence, value)).errorCode() == Errors.NONE.code()) {
        sequence++;
      }
    }
    fixture.runSeconds(10);
    assertAll(() -> assertThat(topic.storedValues).containsOnlyOnce("a"));
  }

  @Test
  void storesSendOnNewConnectionAfterBatchOfFailedSendIsRemoved() {
    failSend(createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    List<Errors> errors = sendOnNewConnectionsUntilStored();
    assertAll(() -> assertThat(errors).endsWith(Errors.NONE));
  }

  @Test
  void storesSendOnNewConnectionThatSharesFirstRecordWithFailedSend() {
    failSend(createBatch(0, "BEGIN", "a"));
    List<Errors> errors = sendOnNewConnectionsUntilStored();
    assertAll(() -> assertThat(errors).endsWith(Errors.NONE));
  }

  /** The first response is lost. The second send equals a retry, so a refusal is also correct. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void storesOrRefusesEqualSendAfterUnansweredSend() {
    requireOffset(0, createBatch(0, "on"));
    connectToBroker(/* isForwarded= */ false);
    boolean isAcknowledged = produceBatch(createBatch(0, "on")).errorCode() == Errors.NONE.code();
    List<String> values = readValues();
    assertAll(() -> assertThat(values).hasSize(isAcknowledged ? 2 : 1));
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void storesNewSendThatEqualsDisplacedBatch() {
    requireOffset(0, createBatch(0, "a"));
    requireOffset(1, createBatch(0, "b"));
    fixture.runSeconds(500);
    connectToBroker(/* isForwarded= */ false);
    Errors error = Errors.forCode(produceBatch(createBatch(1, "a")).errorCode());
    assertAll(() -> assertThat(error).isEqualTo(Errors.NONE));
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void acknowledgesKafkaPythonRetryOfRemovedBatchWithOwnClientIdAtNewLeader() {
    connection.setClientId("application");
    timestampStep = 0;
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    replaceLeader();
    connectToBroker(/* isForwarded= */ false);
    connection.setClientId("application");
    Errors error = Errors.forCode(produceBatch(createBatch(0, "a")).errorCode());
    assertAll(() -> assertThat(error).isEqualTo(Errors.NONE));
  }

  /** aiokafka has the Produce version of KafkaJS, but another ApiVersions version. */
  @Test
  void acknowledgesAiokafkaRetryOfRemovedBatchAtNewLeader() {
    timestampStep = 0;
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    replaceLeader();
    connection = topic.connectTo(topic.findLeader(), SimulatedKafkaClient.AIOKAFKA);
    requireOffset(0, createBatch(0, "a"));
  }

  private static ClusterFixture createFixture() {
    var fixture = new ClusterFixture(5, 1, settings -> settings);
    fixture.createTopic(ClusterFixture.TOPIC);
    fixture.createTopic(OTHER_TOPIC);
    return fixture;
  }

  private MemoryRecords createBatch(int sequence, String... values) {
    long timestamp = nextTimestamp;
    nextTimestamp += timestampStep;
    return MemoryRecords.withIdempotentRecords(
        0,
        compression,
        producerId,
        (short) 0,
        sequence,
        /* partitionLeaderEpoch= */ 0,
        Arrays.stream(values)
            .map(value -> new SimpleRecord(timestamp, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  private void appendWithOtherProducer(long expectedOffset, int sequence) {
    producerId++;
    requireOffset(expectedOffset, createBatch(sequence, "off"));
    producerId--;
  }

  private Errors retryRemovedBatch(String clientId) {
    connection.setClientId(clientId);
    timestampStep = 0;
    requireOffset(0, createBatch(0, "a"));
    assertThat(readValues()).containsExactly("a");
    topic.trimReadRecords();
    return Errors.forCode(produceBatch(createBatch(0, "a")).errorCode());
  }

  /**
   * Sends up to 20 distinct batches with sequence 0 and the first record "BEGIN", each on a new
   * connection. Returns the error of each response.
   */
  private List<Errors> sendOnNewConnectionsUntilStored() {
    var errors = new ArrayList<Errors>();
    while (errors.size() < 20 && !errors.contains(Errors.NONE)) {
      connection.close();
      connectToBroker(/* isForwarded= */ false);
      MemoryRecords batch = createBatch(0, "BEGIN", "new-" + errors.size());
      errors.add(Errors.forCode(produceBatch(batch).errorCode()));
    }
    return errors;
  }

  private void connectToBroker(boolean isForwarded) {
    SimulatedBroker leader = topic.findLeader();
    SimulatedBroker target =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> broker.equals(leader) != isForwarded)
            .findFirst()
            .orElseThrow();
    connection = topic.connectTo(target, "");
  }

  private void replaceLeader() {
    SimulatedBroker leader = topic.findLeader();
    ClusterFixture.setPaused(List.of(leader), true);
    fixture.runSeconds(10);
    ClusterFixture.setPaused(List.of(leader), false);
    fixture.runSeconds(2);
    assertThat(topic.findLeader()).isNotEqualTo(leader);
  }

  /** Stores {@code batch} in a request that fails for an oversized batch of another topic. */
  private void failSend(MemoryRecords batch) {
    MemoryRecords oversizedBatch = createBatch(0, "x".repeat(2 << 20));
    ProduceRequestData request = topic.createRequest(-1, batch);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(OTHER_TOPIC)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(oversizedBatch))));
    var response = (ProduceResponseData) connection.callApi(request, KAFKAJS_VERSION);
    assertThat(response.responses())
        .extracting(result -> Errors.forCode(result.partitionResponses().getFirst().errorCode()))
        .containsExactly(Errors.NONE, Errors.MESSAGE_TOO_LARGE);
  }

  private PartitionProduceResponse produceBatch(MemoryRecords batch) {
    connection.sendRequest(topic.createRequest(-1, batch), KAFKAJS_VERSION);
    return KafkaTopicProbe.awaitResult(connection);
  }

  private void requireOffset(long expectedOffset, MemoryRecords batch) {
    PartitionProduceResponse result = produceBatch(batch);
    assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.NONE);
    assertThat(result.baseOffset()).isEqualTo(expectedOffset);
  }

  private void requireUnknownOutcome(MemoryRecords batch) {
    assertThat(Errors.forCode(produceBatch(batch).errorCode()))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  private List<String> readValues() {
    topic.startReading();
    fixture.runSeconds(10);
    return topic.storedValues;
  }
}
