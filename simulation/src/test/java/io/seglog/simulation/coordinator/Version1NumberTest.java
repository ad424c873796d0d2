package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.INVALID_TXN_STATE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Isolation;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.AbortInterval;
import io.seglog.protocol.message.BeginTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** How a range's leader finds the transaction of a version 1 batch, which names none. */
final class Version1NumberTest {
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 6, Settings.DEFAULTS);
  private final RangeProbe probe = new RangeProbe(cluster, TOPIC, Map.of());
  private WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_1);

  @Test
  void takesOffsetsOnlyForRecordsAndMarkers() {
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED)).isZero();

    commitValue("first");
    commitValue("second");

    probe.verifyCommittedValues(List.of("first", "second"));
    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED)).isEqualTo(4);
  }

  @Test
  void batchWaitsForMarkerWhoseNoticeIsLost() {
    commitAfterLostNotice();

    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  void batchWaitsForMarkerOfLaterProducerId() {
    startProducerBeforeNextId(/* remainingNumberCount= */ 1);
    commitValue("committed");

    // The leader's periodic work would end one wait in time by chance, but not the next.
    commitAfterLostNotice();
    commitAfterLostNotice();

    probe.verifyCommittedValues(List.of("committed", "committed", "committed"));
  }

  @Test
  void newLeaderIgnoresLateAdditionOfEarlierTransaction() {
    commitValue("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    probe.sealSegment(/* moves= */ true);

    assertThat(beginFirstTransaction(probe.getLeader()).isSuccess()).isTrue();

    assertThat(producer.produceValue(TOPIC, "second")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "second"));
  }

  @Test
  void lateAdditionLowersNoNumber() {
    commitValue("committed");
    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE);

    assertThat(beginFirstTransaction(probe.getLeader()).isSuccess()).isTrue();

    assertThat(producer.produceValue(TOPIC, "open")).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  void isolatedLeaderAnswersNoAddition() {
    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE);
    SimulatedBroker leader = probe.getLeader();
    cluster.shards.isolateBrokers(List.of(leader));

    assertThat(beginFirstTransaction(leader).isSuccess()).isFalse();
  }

  @Test
  void refusesBatchOfRangeThatOnlyAnEarlierTransactionAdded() {
    var other = new RangeProbe(cluster, "other", Map.of());
    commitValue("committed");
    assertThat(producer.addPartition(other.topic)).isEqualTo(NONE);

    assertThat(producer.produceValue(TOPIC, "late")).isEqualTo(INVALID_TXN_STATE);
    probe.sealSegment(/* moves= */ true);
    assertThat(producer.produceValue(TOPIC, "late")).isEqualTo(INVALID_TXN_STATE);

    commitValue("added");
    probe.verifyCommittedValues(List.of("committed", "added"));
  }

  @Test
  void refusesBatchAfterTransactionThatAddedRangeWithoutWritingIt() {
    for (boolean commits : List.of(true, false)) {
      commitValue("committed");
      assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
      assertThat(producer.endTransaction(commits)).isEqualTo(NONE);
      cluster.shards.runSeconds(2);

      assertThat(producer.produceValue(TOPIC, "not added")).isEqualTo(INVALID_TXN_STATE);
    }

    probe.verifyCommittedValues(List.of("committed", "committed"));
  }

  @Test
  void admitsFirstBatchLongAfterItsAddition() {
    commitValue("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    cluster.shards.runSeconds(2);

    assertThat(producer.produceValue(TOPIC, "second")).isEqualTo(NONE);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "second"));
  }

  @Test
  void admitsRangeBeyondThoseThatRegisterOfEarlierReleaseLists() {
    assertThat(producer.addGroup()).isEqualTo(NONE);
    cluster.changeRecord(
        producer.id, record -> record.addAllRangeHashes(IntStream.range(0, 1024).boxed().toList()));

    assertThat(producer.produceValue(TOPIC, "committed")).isEqualTo(NONE);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  void continuesSequenceAcrossTransactionsAndProducerIds() {
    startProducerBeforeNextId(/* remainingNumberCount= */ 2);
    for (int index = 0; index < 4; index++) {
      commitValue("value " + index);
      assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);

      assertThat(copyProducer(index).produceValue(TOPIC, "duplicate")).isEqualTo(INVALID_TXN_STATE);
      assertThat(copyProducer(index + 2).produceValue(TOPIC, "after a gap"))
          .isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    probe.verifyCommittedValues(List.of("value 0", "value 1", "value 2", "value 3"));
  }

  @Test
  void storesRetryOnceAfterLeaderChange() {
    commitValue("first");
    assertThat(producer.sendValue(TOPIC, "second")).isEqualTo(NONE);
    probe.sealSegment(/* moves= */ true);

    assertThat(copyProducer(1).produceValue(TOPIC, "second")).isEqualTo(NONE);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "second"));
  }

  private void commitAfterLostNotice() {
    assertThat(producer.sendValue(TOPIC, "aborted")).isEqualTo(NONE);
    // A coordinator's own update of the register would send the notice.
    long number = cluster.readRecord(producer.id).orElseThrow().getCurrentNumber();
    cluster.changeRecord(
        producer.id,
        record ->
            record
                .addAborts(AbortInterval.newBuilder().setFirstNumber(number).setCount(1))
                .setCurrentNumber(number + 1)
                .setBegunNumber(number + 1));
    assertThat(beginTransaction(probe.getLeader(), number + 1).isSuccess()).isTrue();

    // The leader asks for the repetition that an abort needs only after it has written the marker.
    SimulatedKafkaClient connection = cluster.connect(probe.getLeader(), SimulatedKafkaClient.JAVA);
    ApiMessage request = producer.createProduceRequest(TOPIC, "committed");
    long startNanos = cluster.simulator.getNanoTime();
    for (Errors expected : List.of(Errors.NOT_ENOUGH_REPLICAS, NONE)) {
      assertThat(
              ProducerRequests.readError(connection.callApi(request, producer.getProduceVersion())))
          .isEqualTo(expected);
    }
    assertThat(Duration.ofNanos(cluster.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(50));
    producer.advanceSequence(TOPIC);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
  }

  private void startProducerBeforeNextId(int remainingNumberCount) {
    cluster.changeRecord(
        producer.id,
        record ->
            record.setCurrentNumber(
                record.getFirstNumber()
                    + TransactionNumbers.EPOCH_COUNT
                    - remainingNumberCount
                    - 1));
    producer = WireProducer.startProducer(cluster, producer.id, Protocol.VERSION_1);
  }

  private WireProducer copyProducer(int sequence) {
    WireProducer copy = producer.copyIdentity(producer.id, Protocol.VERSION_1);
    IntStream.range(0, sequence).forEach(_ -> copy.advanceSequence(TOPIC));
    return copy;
  }

  private void commitValue(String value) {
    assertThat(producer.sendValue(TOPIC, value)).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
  }

  private Result<Empty> beginFirstTransaction(SimulatedBroker broker) {
    return beginTransaction(broker, producer.getFirstTransaction().getNumber());
  }

  private Result<Empty> beginTransaction(SimulatedBroker broker, long number) {
    return probe.callBroker(
        broker,
        ParticipantMethods.BEGIN_TRANSACTION,
        BeginTransactionRequest.newBuilder()
            .setParticipant(
                TransactionParticipant.newBuilder()
                    .setRange(probe.rangeId.toKey())
                    .setTransaction(producer.getFirstTransaction().toBuilder().setNumber(number)))
            .setProducerEpoch(producer.epoch)
            .build());
  }
}
