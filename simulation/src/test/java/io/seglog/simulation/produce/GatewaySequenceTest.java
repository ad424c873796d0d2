package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Idempotent clients without a software name that repeat a batch unchanged, unlike KafkaJS. */
@ParameterizedClass
@CsvSource({
  // Java 2.3
  "7, -1, false",
  "7, -1, true",
  // kafka-python 2.3
  "8, 0, false",
  "8, 0, true",
  // Java 0.11
  "3, -1, true"
})
class GatewaySequenceTest {
  private final ClusterFixture fixture = new ClusterFixture(5, 1, settings -> settings);
  private KafkaTopicProbe topic;
  private SimulatedKafkaClient connection;

  @Parameter(0)
  int produceVersion;

  @Parameter(1)
  int batchLeaderEpoch;

  @Parameter(2)
  boolean isForwarded;

  @BeforeEach
  void storeFirstBatch() {
    fixture.createTopic(ClusterFixture.TOPIC);
    topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    connectToGateway();
    requireOffset(0, createBatch(0, "on", 1000));
  }

  @Test
  void storesNoBatchAheadOfOneThatIsInFlightToAnotherGateway() {
    SimulatedKafkaClient formerConnection = connection;
    connectToGateway();
    MemoryRecords third = createBatch(2, "third", 1002);
    assertThat(Errors.forCode(produceBatch(third).errorCode()).exception())
        .isInstanceOf(RetriableException.class);

    SimulatedKafkaClient currentConnection = connection;
    connection = formerConnection;
    requireOffset(1, createBatch(1, "second", 1001));
    connection = currentConnection;
    requireOffset(2, third);
    assertThat(readValues()).containsExactly("on", "second", "third");
  }

  /** Only Java, which writes -1 as the leader epoch, has batches in flight to two gateways. */
  @Test
  void acknowledgesRetryOfStoredBatchAfterFiveBatchesToAnotherGateway() {
    assumeTrue(batchLeaderEpoch == -1);
    MemoryRecords unanswered = createBatch(1, "value1", 1001);
    requireOffset(1, unanswered);
    connectToGateway();
    for (int sequence = 2; sequence <= 6; sequence++) {
      connection.sendRequest(
          topic.createRequest(-1, createBatch(sequence, "value" + sequence, 1001)), produceVersion);
    }
    for (int sequence = 2; sequence <= 6; sequence++) {
      KafkaTopicProbe.awaitResult(connection);
    }

    requireOffset(1, unanswered);
    for (int sequence = 2; sequence <= 6; sequence++) {
      requireOffset(sequence, createBatch(sequence, "value" + sequence, 1001));
    }
    assertThat(readValues())
        .containsExactly("on", "value1", "value2", "value3", "value4", "value5", "value6");
  }

  @Test
  void requestsResendAtNewGatewayOnlyFromClientThatMayBeJava() {
    connectToGateway();
    MemoryRecords batch = createBatch(1, "off", 1001);
    requireResendRequestIfJava(batch);
    requireOffset(1, batch);
    requireOffset(2, createBatch(2, "on", 1002));
  }

  /** The admission of the refused attempt must not make its resend a possible copy. */
  @Test
  void storesOtherRecordsUnderReusedSequenceAfterResendRequest() {
    requireOffset(1, createBatch(1, "abandoned", 1001));
    connectToGateway();
    MemoryRecords batch = createBatch(1, "off", 1002);
    requireResendRequestIfJava(batch);
    requireOffset(2, batch);
    assertThat(readValues()).containsExactly("on", "abandoned", "off");
  }

  @Test
  void acknowledgesRetriesWithoutStoringThem() {
    for (int attempt = 0; attempt < 2; attempt++) {
      for (int sequence = 1; sequence <= 5; sequence++) {
        connection.sendRequest(
            topic.createRequest(-1, createBatch(sequence, "on", 1000)), produceVersion);
      }
      for (int sequence = 1; sequence <= 5; sequence++) {
        assertThat(KafkaTopicProbe.awaitResult(connection).baseOffset()).isEqualTo(sequence);
      }
      connectToGateway();
    }
    assertThat(readValues()).hasSize(6);
  }

  /** The client has given the first batch up, after a lost response. */
  @Test
  void storesOtherRecordsUnderReusedSequence() {
    connectToGateway();
    requireOffset(1, createBatch(0, "off", 1000));
    requireOffset(2, createBatch(1, "on", 1001));
    assertThat(readValues()).containsExactly("on", "off", "on");
  }

  @Test
  void acknowledgesLaterEqualRecordUnderReusedSequenceOnlyIfItIsStored() {
    connectToGateway();
    assertThat(Errors.forCode(produceBatch(createBatch(0, "on", 1001)).errorCode()))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    requireOffset(1, createBatch(0, "on", 1002));
    assertThat(readValues()).containsExactly("on", "on");
  }

  /** sarama stamps a record without a timestamp anew for each attempt. */
  @Test
  void acknowledgesSaramaRetryWithRenewedTimestamp() {
    requireOffset(1, omitMaxTimestamp(createBatch(1, "off", 1001)));
    connectToGateway();
    requireOffset(1, omitMaxTimestamp(createBatch(1, "off", 1002)));
    assertThat(readValues()).containsExactly("on", "off");
  }

  private static MemoryRecords omitMaxTimestamp(MemoryRecords records) {
    records.batches().iterator().next().setMaxTimestamp(TimestampType.CREATE_TIME, -1);
    return records;
  }

  private MemoryRecords createBatch(int sequence, String value, long timestamp) {
    return MemoryRecords.withIdempotentRecords(
        0,
        Compression.NONE,
        /* producerId= */ 1,
        (short) 0,
        sequence,
        batchLeaderEpoch,
        new SimpleRecord(timestamp, value.getBytes(UTF_8)));
  }

  private void connectToGateway() {
    SimulatedBroker leader = topic.findLeader();
    connection =
        topic.connectTo(
            fixture.cluster.getBrokers().stream()
                .filter(broker -> broker.equals(leader) != isForwarded)
                .findFirst()
                .orElseThrow(),
            SimulatedKafkaClient.UNNAMED);
  }

  private PartitionProduceResponse produceBatch(MemoryRecords batch) {
    connection.sendRequest(topic.createRequest(-1, batch), produceVersion);
    return KafkaTopicProbe.awaitResult(connection);
  }

  private void requireOffset(long expectedOffset, MemoryRecords batch) {
    PartitionProduceResponse result = produceBatch(batch);
    assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.NONE);
    assertThat(result.baseOffset()).isEqualTo(expectedOffset);
  }

  private void requireResendRequestIfJava(MemoryRecords batch) {
    if (batchLeaderEpoch == -1) {
      assertThat(Errors.forCode(produceBatch(batch).errorCode()).exception())
          .isInstanceOf(RetriableException.class);
    }
  }

  private List<String> readValues() {
    topic.startReading();
    fixture.runSeconds(10);
    return topic.storedValues;
  }
}
