package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.INVALID_REQUEST;
import static org.apache.kafka.common.protocol.Errors.INVALID_TXN_STATE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.PRODUCER_FENCED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A batch gets the outcome of the transaction that has sent it, or is not stored. */
final class LateBatchTest {
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS);
  private final RangeProbe probe = new RangeProbe(cluster, TOPIC, Map.of());
  private final WireProducer producer =
      WireProducer.startProducer(cluster, "id", Protocol.VERSION_1);

  @Test
  void abortedBatchDoesNotDisplaceRecordOfNextTransaction() {
    SimulatedKafkaClient abandoned = commitOnNewConnection("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    ApiMessage late = producer.createProduceRequest(TOPIC, "aborted");
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);

    abandoned.callApi(late, producer.getProduceVersion());

    assertThat(producer.produceValue(TOPIC, "committed")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "committed"));
  }

  /** No comparison of records can find the second late batch, whose sequence is the next one. */
  @Test
  void abortedBatchesDoNotFollowEqualBatchOfNextTransaction() {
    SimulatedKafkaClient abandoned = commitOnNewConnection("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    ApiMessage late = producer.createProduceRequest(TOPIC, "repeated");
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.sendValue(TOPIC, "repeated")).isEqualTo(NONE);

    abandoned.callApi(late, producer.getProduceVersion());
    abandoned.callApi(
        producer.createProduceRequest(TOPIC, "aborted"), producer.getProduceVersion());

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "repeated"));
  }

  @Test
  void committedBatchDoesNotJoinNextTransactionInRecreatedTopic() {
    ApiMessage late = producer.createProduceRequest(TOPIC, "first");
    assertThat(producer.sendValue(TOPIC, "first")).isEqualTo(NONE);
    assertThat(producer.sendValue(TOPIC, "second")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.<Empty>callAdmin((admin, done) -> admin.deleteTopic(TOPIC, done));
    var recreated = new RangeProbe(cluster, TOPIC, Map.of());
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);

    cluster
        .connect(recreated.getLeader(), SimulatedKafkaClient.JAVA)
        .callApi(late, producer.getProduceVersion());

    assertThat(producer.produceValue(TOPIC, "third")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    recreated.verifyCommittedValues(List.of("third"));
  }

  /** A client that keeps its connection after a timeout can have two late attempts on it. */
  @ParameterizedTest(name = "changesLeader={0}")
  @ValueSource(booleans = {false, true})
  void abortsTransactionWithTwoBatchesOfOneSequence(boolean changesLeader) {
    SimulatedKafkaClient kept = commitOnNewConnection("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    ApiMessage late = producer.createProduceRequest(TOPIC, "aborted");
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    kept.callApi(late, producer.getProduceVersion());
    assertThat(callApi(kept, late, producer.getProduceVersion())).isEqualTo(NONE);
    if (changesLeader) {
      probe.sealSegment(/* moves= */ true);
    }

    assertThat(producer.produceValue(TOPIC, "other")).isEqualTo(INVALID_PRODUCER_EPOCH);

    assertThat(producer.endTransaction(true)).isEqualTo(PRODUCER_FENCED);
    cluster.shards.runSeconds(2);
    probe.verifyCommittedValues(List.of("first"));
  }

  @Test
  void kafkaJsNeedsNoRepetitionOnConnectionOfItsAddition() {
    WireProducer kafkaJs = WireProducer.startProducer(cluster, "kafkajs", Protocol.KAFKAJS);
    SimulatedKafkaClient gateway = cluster.connect(cluster.drawBroker(), "kafkajs");
    for (boolean commits : List.of(false, true)) {
      assertThat(callApi(gateway, kafkaJs.createAddPartitionRequest(TOPIC), 1)).isEqualTo(NONE);
      assertThat(callApi(gateway, kafkaJs.createProduceRequest(TOPIC, "value " + commits), 7))
          .isEqualTo(NONE);
      kafkaJs.advanceSequence(TOPIC);
      assertThat(callApi(gateway, kafkaJs.createEndRequest(commits), 1)).isEqualTo(NONE);
    }

    probe.verifyCommittedValues(List.of("value true"));
  }

  @Test
  void abortedBatchOnFormerGatewayDoesNotJoinNextTransaction() {
    WireProducer kafkaJs = WireProducer.startProducer(cluster, "kafkajs", Protocol.KAFKAJS);
    SimulatedKafkaClient former = cluster.connect(cluster.drawBroker(), "kafkajs");
    assertThat(callApi(former, kafkaJs.createAddPartitionRequest(TOPIC), 1)).isEqualTo(NONE);
    assertThat(kafkaJs.endTransaction(false)).isEqualTo(NONE);
    assertThat(kafkaJs.addPartition(TOPIC)).isEqualTo(NONE);

    former.callApi(kafkaJs.createProduceRequest(TOPIC, "aborted"), 7);

    assertThat(kafkaJs.produceValue(TOPIC, "committed")).isEqualTo(NONE);
    assertThat(kafkaJs.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  void refusesVersion2BatchOfCommittedTransactionInRangeThatItHasNotWritten() {
    var other = new RangeProbe(cluster, "other", Map.of());
    WireProducer writer = WireProducer.startProducer(cluster, "version2", Protocol.VERSION_2);
    WireProducer late = writer.copyIdentity(writer.id, Protocol.VERSION_2);
    assertThat(writer.sendValue(other.topic, "committed")).isEqualTo(NONE);
    assertThat(writer.endTransaction(true)).isEqualTo(NONE);

    assertThat(late.sendValue(TOPIC, "late")).isEqualTo(INVALID_PRODUCER_EPOCH);

    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED)).isZero();
  }

  @Test
  void refusesBatchOfFencedProducerInRangeThatItsSuccessorHasNotWritten() {
    WireProducer fenced = WireProducer.startProducer(cluster, "version2", Protocol.VERSION_2);
    var _ = WireProducer.startProducer(cluster, fenced.id, Protocol.VERSION_2);

    assertThat(fenced.sendValue(TOPIC, "fenced")).isEqualTo(INVALID_PRODUCER_EPOCH);
  }

  @Test
  void refusesBatchRightAfterTransactionThatAddedRangeWithoutWritingIt() {
    var _ = commitOnNewConnection("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);

    assertThat(producer.produceValue(TOPIC, "not added")).isEqualTo(INVALID_TXN_STATE);
  }

  @Test
  void refusesBatchRightAfterRefusedBatchOfCommittedTransaction() {
    WireProducer duplicate = producer.copyIdentity(producer.id, Protocol.VERSION_1);
    var _ = commitOnNewConnection("first");
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    assertThat(duplicate.produceValue(TOPIC, "first")).isEqualTo(INVALID_TXN_STATE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);

    assertThat(producer.produceValue(TOPIC, "not added")).isEqualTo(INVALID_TXN_STATE);
  }

  @Test
  void formerLeaderRefusesBatchOfNextTransactionRetryably() {
    SimulatedKafkaClient connection = commitOnNewConnection("first");
    cluster.simulator.runFor(Duration.ofMillis(50));
    SimulatedBroker leader = probe.getLeader();
    // This is an addition that has reached only the next leader.
    cluster.changeRecord(
        producer.id,
        record ->
            record
                .setBegunNumber(record.getCurrentNumber())
                .addRangeHashes(TransactionNumbers.computeRangeHash(TOPIC, 0)));
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(leader.getMachine().getHostName()),
            cluster.shards.cluster.getBrokers().stream()
                .filter(broker -> !broker.equals(leader))
                .map(broker -> broker.getMachine().getHostName())
                .toList());

    ApiMessage request = producer.createProduceRequest(TOPIC, "second");
    assertThat(callApi(connection, request, producer.getProduceVersion()).exception())
        .isInstanceOf(RetriableException.class);
  }

  @Test
  void refusesBatchOfRangeThatWideTransactionHasNotAdded() {
    int rangeCount = 1100;
    probe.<TopicInfo>callAdmin(
        (admin, done) -> admin.createTopic("wide", rangeCount, Map.of(), done));
    var addition = (AddPartitionsToTxnRequestData) producer.createAddPartitionRequest("wide");
    addition
        .v3AndBelowTopics()
        .find("wide")
        .setPartitions(IntStream.range(0, rangeCount).boxed().toList());
    SimulatedKafkaClient connection = cluster.connect(cluster.drawBroker(), "kafkajs");
    assertThat(callApi(connection, addition, 1)).isEqualTo(NONE);

    assertThat(producer.produceValue(TOPIC, "not added")).isEqualTo(INVALID_TXN_STATE);

    assertThat(producer.sendValue(TOPIC, "added")).isEqualTo(NONE);
  }

  @Test
  void refusesAdditionThatRegisterCannotList() {
    assertThat(producer.addGroup()).isEqualTo(NONE);
    cluster.changeRecord(
        producer.id,
        record -> record.putRangeBitmapsByTopicHash(1, ByteString.copyFrom(new byte[32_750])));

    assertThat(producer.addPartition(TOPIC)).isEqualTo(INVALID_REQUEST);

    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.sendValue(TOPIC, "added")).isEqualTo(NONE);
  }

  @Test
  @ExpectedToFail(
      value = "only a register read per batch could tell that the open transaction has ended",
      withExceptions = AssertionError.class)
  void refusesBatchWithoutAdditionBeforeMarkerOfPreviousTransaction() {
    assertThat(producer.sendValue(TOPIC, "committed")).isEqualTo(NONE);
    // This is a commit whose notice is lost.
    cluster.changeRecord(
        producer.id,
        record ->
            record.setCurrentNumber(record.getCurrentNumber() + 1).clearRangeBitmapsByTopicHash());

    assertThat(producer.produceValue(TOPIC, "not added")).isEqualTo(INVALID_TXN_STATE);
  }

  @ParameterizedTest(name = "protocol={0}, epoch={1}")
  @CsvSource({"VERSION_1, 0", "VERSION_1, 9", "VERSION_2, 0", "VERSION_2, 9"})
  void plainBatchWithItsProducerIdDoesNotBlockTransaction(Protocol protocol, short epoch) {
    WireProducer owner = WireProducer.startProducer(cluster, "owner", protocol);
    var plain =
        ((ProduceRequestData) owner.createProduceRequest(TOPIC, "")).setTransactionalId(null);
    plain
        .topicData()
        .iterator()
        .next()
        .partitionData()
        .getFirst()
        .setRecords(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                owner.producerId,
                epoch,
                0,
                new SimpleRecord(1, "plain".getBytes(StandardCharsets.UTF_8))));
    assertThat(ProducerRequests.readError(cluster.callOnce(probe.getLeader(), plain, 11)))
        .isEqualTo(NONE);

    assertThat(owner.sendValue(TOPIC, "first")).isEqualTo(NONE);
    probe.sealSegment(/* moves= */ true);
    assertThat(owner.sendValue(TOPIC, "second")).isEqualTo(NONE);

    assertThat(owner.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("plain", "first", "second"));
  }

  /** Returns the connection to the leader that has sent the batch. */
  private SimulatedKafkaClient commitOnNewConnection(String value) {
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    SimulatedKafkaClient connection = cluster.connect(probe.getLeader(), SimulatedKafkaClient.JAVA);
    assertThat(
            callApi(
                connection,
                producer.createProduceRequest(TOPIC, value),
                producer.getProduceVersion()))
        .isEqualTo(NONE);
    producer.advanceSequence(TOPIC);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    return connection;
  }

  private static Errors callApi(SimulatedKafkaClient connection, ApiMessage request, int version) {
    return ProducerRequests.readError(connection.callApi(request, version));
  }
}
