package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.state.Range;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ManageBrokerRequest.Action;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shortest histories in which the first batch of an epoch could get a wrong answer. */
class KafkaRenumberingTest {
  private final ClusterFixture fixture = new ClusterFixture(4, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
  private Compression compression = Compression.NONE;

  @BeforeEach
  void storeFirstRecord() {
    topic.startReading();
    assertThat(produceValue(connectToLeader(), 0, 10, "first")).isEqualTo(Errors.NONE);
    fixture.runSeconds(1);
  }

  /** The refusals are for removed records, or for copies of a readable one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesBatchWithThoseStoredAfterFiveRefusals(boolean isTrimmed) {
    if (isTrimmed) {
      topic.trimReadRecords();
    }
    List<SimulatedKafkaClient> connections = List.of(connectToLeader(), connectToLeader());
    for (int epoch = 1; epoch <= 10; epoch++) {
      String value = isTrimmed ? "refused-" + epoch : "first";
      assertThat(produceValue(connections.get(epoch % 2), epoch, 10, value))
          .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }
    // The second connection sees no acknowledgement after its refusals.
    assertThat(produceValue(connections.getFirst(), 11, 11, "once")).isEqualTo(Errors.NONE);
    assertThat(
            connectToLeader().fetchPartition(ClusterFixture.TOPIC, "", 1).records().sizeInBytes())
        .as("bytes of the readable original")
        .isPositive();
    assertThat(produceValue(connections.getLast(), 12, 11, "once"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValue(connections.getLast(), 13, 11, "next")).isEqualTo(Errors.NONE);
    fixture.runSeconds(3);
    assertThat(topic.storedValues).containsExactly("first", "once", "next");
  }

  @Test
  void storesNothingUntilRetryAfterSlowComparison() {
    delayComparisons();
    SimulatedKafkaClient connection = connectToLeader();
    assertThat(produceValue(connection, 1, 10, "second")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    fixture.runSeconds(3);
    assertThat(topic.storedValues).doesNotContain("second");
    assertThat(produceValue(connection, 1, 10, "second")).isEqualTo(Errors.NONE);
  }

  /** With a short delivery timeout, each batch expires before its own comparison ends. */
  @Test
  void answersLaterEpochsFromSlowComparisonOfExpiredBatch() {
    delayComparisons();
    SimulatedKafkaClient connection = connectToLeader();
    assertThat(produceValue(connection, 1, 10, "expired")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    fixture.runSeconds(3);

    assertThat(produceValue(connection, 2, 10, "first")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValue(connection, 3, 10, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  void storesEqualRecordAfterFiveRefusals() {
    SimulatedKafkaClient connection = connectToLeader();
    for (int epoch = 1; epoch <= 5; epoch++) {
      assertThat(produceValue(connection, epoch, 10, "first"))
          .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }
    assertThat(produceValue(connection, 6, 10, "first")).isEqualTo(Errors.NONE);
  }

  @Test
  void reportsNoQuotaRefusalForStoredBatch() {
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA,
            Map.of(ClusterFixture.TOPIC, "1"),
            Set.of(),
            callback));
    fixture.runSeconds(10);
    SimulatedKafkaClient connection = connectToLeader();
    assertThat(produceValue(connection, 1, 10, "first")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValue(connection, 2, 10, "second")).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void awaitsSlowCommitOfFirstBatchOfEpoch() {
    SimulatedKafkaClient connection = connectToLeader();
    List<SimulatedBroker> followers = fixture.listActiveReplicas().subList(1, 3);
    ClusterFixture.setPaused(followers, true);
    fixture.simulator.schedule(
        Duration.ofMillis(400), () -> ClusterFixture.setPaused(followers, false));
    assertThat(produceValue(connection, 1, 10, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  void storesNewerRecordAfterMoveAndRemovalOfEarlierOnes() {
    moveLeader();
    topic.trimReadRecords();
    fixture.runSeconds(1);
    assertThat(produceValue(connectToLeader(), 1, 11, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesCopyLongAfterItsOriginalWasRemoved() {
    topic.trimReadRecords();
    fixture.runSeconds(2 * Range.MIN_PRODUCER_RETENTION_SECONDS);
    assertThat(produceValue(connectToLeader(), 1, 10, "first"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  /** The acknowledgement would also complete the stored batch that the client has not requeued. */
  @Test
  void refusesLibrdkafkaBatchThatMayOvertakeRequeuedOne() {
    SimulatedKafkaClient connection = connectToLeader();
    assertThat(produceValue(connection, 0, 1, 11, "second"))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(produceValue(connection, 0, 0, 10, "first")).isEqualTo(Errors.NONE);
    assertThat(produceValue(connection, 0, 1, 11, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "an older record cannot be told from a copy of a removed one",
      withExceptions = AssertionError.class)
  void storesOlderRecordAfterMoveAndRemovalOfEarlierOnes() {
    moveLeader();
    topic.trimReadRecords();
    fixture.runSeconds(1);
    assertThat(produceValue(connectToLeader(), 1, 9, "second")).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesCompressedCopyLongAfterItsOriginalWithAppendTimeWasRemoved() {
    compression = Compression.gzip().build();
    requireRefusalOfOldCopyWithAppendTime();
  }

  @Test
  void refusesCopyLongAfterItsOriginalWithAppendTimeWasRemoved() {
    requireRefusalOfOldCopyWithAppendTime();
  }

  private void requireRefusalOfOldCopyWithAppendTime() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            ClusterFixture.TOPIC,
            0,
            Map.of("message.timestamp.type", "LogAppendTime"),
            Set.of(),
            callback));
    fixture.runSeconds(1);
    produceValue(connectToLeader(), 1, 11, "second");
    fixture.runSeconds(1);
    topic.trimReadRecords();
    fixture.runSeconds(2 * Range.MIN_PRODUCER_RETENTION_SECONDS);
    assertThat(produceValue(connectToLeader(), 2, 11, "second"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  private void delayComparisons() {
    // These records push the producer's batch out of the caches.
    fixture.appendRecords(200);
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getDisk().setLatency(Duration.ofMillis(250), Duration.ofMillis(300));
    }
  }

  private void moveLeader() {
    SimulatedBroker leader = topic.findLeader();
    fixture.cluster.getOperator().startAction(leader, Action.DRAIN);
    fixture.waitUntil(() -> !topic.findLeader().equals(leader));
  }

  private SimulatedKafkaClient connectToLeader() {
    return topic.connectTo(topic.findLeader(), "librdkafka");
  }

  private Errors produceValue(
      SimulatedKafkaClient connection, int epoch, long timestamp, String value) {
    return produceValue(connection, epoch, 0, timestamp, value);
  }

  private Errors produceValue(
      SimulatedKafkaClient connection, int epoch, int sequence, long timestamp, String value) {
    var record = new SimpleRecord(timestamp, value.getBytes(UTF_8));
    connection.sendRequest(
        topic.createRequest(
            -1,
            MemoryRecords.withIdempotentRecords(compression, 1, (short) epoch, sequence, record)),
        12);
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }
}
