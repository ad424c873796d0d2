package io.seglog.simulation.coordinator;

import static java.util.function.Predicate.not;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Isolation;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.DelayedRequest;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A version 1 request names no transaction, but must affect only its own. */
final class LateVersion1RequestTest {
  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS);
  private final RangeProbe probe = new RangeProbe(cluster, "events", Map.of());
  private final WireProducer producer =
      WireProducer.startProducer(cluster, "id", Protocol.VERSION_1);

  @Test
  void lateCommitLeavesNextTransactionOpen() {
    assertThat(producer.sendValue(probe.topic, "committed")).isEqualTo(NONE);
    producer.delaysRequest = producer.delayedRequests::isEmpty;
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("committed"));
  }

  /** Java 2.0 to 2.3 has the ApiVersions version of KafkaJS, and kafka-python 2.2 may send none. */
  @ParameterizedTest
  @CsvSource({"unnamed, 1", "kafkajs, 2"})
  void lateCommitOfUnnamedClientLeavesNextTransactionOpen(String softwareName, int version) {
    assertThat(producer.sendValue(probe.topic, "committed")).isEqualTo(NONE);
    SimulatedKafkaClient abandoned = cluster.connect(cluster.drawBroker(), softwareName);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);

    abandoned.callApi(producer.createEndRequest(true), version);

    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  @ExpectedToFail(
      value = "old sarama sends the requests of KafkaJS, for which the broker repeats EndTxn",
      withExceptions = AssertionError.class)
  void lateCommitWithoutHandshakeLeavesNextTransactionOpen() {
    lateCommitOfUnnamedClientLeavesNextTransactionOpen("kafkajs", 1);
  }

  @Test
  void lateInitializationDoesNotFenceItsOwnProducer() {
    var restarted = new WireProducer(cluster, producer.id, Protocol.VERSION_1);
    restarted.delaysRequest = restarted.delayedRequests::isEmpty;
    assertThat(restarted.initialize(60_000)).isEqualTo(NONE);
    assertThat(restarted.sendValue(probe.topic, "committed")).isEqualTo(NONE);

    restarted.delayedRequests.getFirst().deliverRequest();
    cluster.shards.runSeconds(1);

    assertThat(restarted.endTransaction(true)).isEqualTo(NONE);
  }

  @Test
  void asksSaramaForNoRepetitionOfInitialization() {
    SimulatedKafkaClient connection = cluster.connect(cluster.drawBroker(), "sarama");
    var restarted = new ProducerRequests(producer.id, Protocol.VERSION_1);

    assertThat(
            ProducerRequests.readError(connection.callApi(restarted.createInitRequest(60_000), 4)))
        .isEqualTo(NONE);
  }

  @Test
  void fencesMoreIdsAtOnceThanConnectionRemembers() {
    var pending = new ArrayList<ProducerRequests>();
    for (int index = 0; index < 150; index++) {
      pending.add(new ProducerRequests("id" + index, Protocol.VERSION_1));
      cluster.callOnce(cluster.drawBroker(), pending.getLast().createInitRequest(60_000), 4);
    }
    SimulatedKafkaClient admin = cluster.connect(cluster.drawBroker(), SimulatedKafkaClient.JAVA);

    for (int round = 0; round < 6; round++) {
      pending.removeIf(
          id -> ProducerRequests.readError(admin.callApi(id.createInitRequest(60_000), 4)) == NONE);
    }

    assertThat(pending).isEmpty();
  }

  @Test
  void abortsTransactionWhoseOnlyAdditionWasRefused() {
    assertThat(producer.sendValue(probe.topic, "first")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.INVALID_TXN_STATE);
    SimulatedKafkaClient connection = connectWithRefusedAddition();

    assertThat(ProducerRequests.readError(connection.callApi(producer.createEndRequest(false), 3)))
        .isEqualTo(NONE);

    assertThat(producer.endTransaction(false)).as("repetition").isEqualTo(NONE);
    assertThat(producer.sendValue(probe.topic, "second")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "second"));
  }

  @Test
  void abortsTransactionWhoseOnlyAdditionIsUnanswered() {
    assertThat(producer.sendValue(probe.topic, "first")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    SimulatedKafkaClient connection =
        cluster.connect(cluster.drawBroker(), SimulatedKafkaClient.JAVA);
    connection.sendRequest(producer.createAddPartitionRequest(probe.topic), 3);
    connection.sendRequest(producer.createEndRequest(false), 3);
    cluster.shards.runSeconds(1);
    connection.takeResponse();
    connection.takeResponse();

    assertThat(ProducerRequests.readError(connection.callApi(producer.createEndRequest(false), 3)))
        .isEqualTo(NONE);
  }

  @Test
  void lateAbortAfterRefusedAdditionLeavesNextTransactionOpen() {
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    SimulatedKafkaClient abandoned = connectWithRefusedAddition();
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.sendValue(probe.topic, "first")).isEqualTo(NONE);

    abandoned.callApi(producer.createEndRequest(false), 3);

    assertThat(producer.sendValue(probe.topic, "second")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("first", "second"));
  }

  @Test
  void lateAdditionBeginsNoTransaction() {
    producer.delaysRequest = producer.delayedRequests::isEmpty;
    assertThat(producer.sendValue(probe.topic, "committed")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED)).isEqualTo(2);
    assertThat(cluster.readRecord(producer.id).orElseThrow().getBegunNumber())
        .isEqualTo(producer.getFirstTransaction().getNumber());
  }

  @Test
  void lateOffsetsDoNotJoinNextTransaction() {
    assertThat(producer.addGroup()).isEqualTo(NONE);
    producer.delaysRequest = producer.delayedRequests::isEmpty;
    assertThat(producer.commitOffset(probe.topic, 9)).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.sendOffset(probe.topic, 2)).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(2L);
  }

  @Test
  void lateOffsetsOnFormerCoordinatorDoNotJoinNextTransaction() {
    SimulatedBroker coordinator = findGroupCoordinator();
    assertThat(producer.addGroup()).isEqualTo(NONE);
    var lateRequest =
        new DelayedRequest(
            cluster.connect(coordinator, SimulatedKafkaClient.JAVA),
            producer.createOffsetRequest(probe.topic, 1),
            3);
    producer.delayedRequests.add(lateRequest);
    isolateFromBrokers(coordinator);
    producer.closeConnections();
    producer.groupCoordinatorSelector =
        () ->
            cluster.retryUntilPresent(
                () -> Optional.of(findGroupCoordinator()).filter(not(coordinator::equals)));
    producer.coordinatorSelector = producer.groupCoordinatorSelector;
    assertThat(producer.commitOffset(probe.topic, 1)).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.sendOffset(probe.topic, 2)).isEqualTo(NONE);
    cluster.simulator.getNetwork().healPartitions();
    cluster.shards.runSeconds(10);

    deliverDelayedRequest();

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(2L);
  }

  @Test
  void lateOffsetsOfAbortedTransactionDoNotJoinNextOneBeforeItsOwn() {
    var other = new RangeProbe(cluster, "other", Map.of());
    assertThat(producer.addGroup()).isEqualTo(NONE);
    SimulatedKafkaClient connection =
        cluster.connect(findGroupCoordinator(), SimulatedKafkaClient.JAVA);
    connection.callApi(producer.createOffsetRequest(probe.topic, 8), 3);
    producer.delayedRequests.add(
        new DelayedRequest(connection, producer.createOffsetRequest(probe.topic, 9), 3));
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addGroup()).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(producer.commitOffset(other.topic, 2)).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(-1L);
  }

  @Test
  void offsetsThatIsolatedBrokerHeldDoNotJoinNextTransaction() {
    SimulatedBroker isolated = findGroupCoordinator();
    SimulatedKafkaClient connection = cluster.connect(isolated, SimulatedKafkaClient.JAVA);
    producer.closeConnections();
    producer.coordinatorSelector = () -> listOtherBrokers(isolated).getFirst();
    assertThat(producer.addGroup()).isEqualTo(NONE);
    isolateFromBrokers(isolated);
    connection.sendRequest(producer.createOffsetRequest(probe.topic, 9), 3);
    cluster.shards.runSeconds(2);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addGroup()).isEqualTo(NONE);

    cluster.simulator.getNetwork().healPartitions();
    cluster.shards.runSeconds(10);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(-1L);
  }

  @Test
  void lateOffsetsOnFormerGatewayDoNotJoinNextTransaction() {
    WireProducer kafkaJs = WireProducer.startProducer(cluster, "kafkajs", Protocol.KAFKAJS);
    assertThat(kafkaJs.sendOffset(probe.topic, 1)).isEqualTo(NONE);
    assertThat(kafkaJs.endTransaction(true)).isEqualTo(NONE);
    assertThat(kafkaJs.sendOffset(probe.topic, 2)).isEqualTo(NONE);
    SimulatedBroker gateway = cluster.drawBroker();
    SimulatedKafkaClient connection = cluster.connect(gateway, "kafkajs");
    isolateFromBrokers(gateway);
    connection.sendRequest(kafkaJs.createOffsetRequest(probe.topic, 1), 1);
    cluster.shards.runSeconds(1);
    connection.close();

    cluster.simulator.getNetwork().healPartitions();
    cluster.shards.runSeconds(10);

    assertThat(kafkaJs.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(2L);
  }

  @Test
  void lateOffsetsOnOpenConnectionToFormerGatewayDoNotJoinNextTransaction() {
    WireProducer kafkaJs = WireProducer.startProducer(cluster, "kafkajs", Protocol.KAFKAJS);
    SimulatedKafkaClient former = cluster.connect(cluster.drawBroker(), "kafkajs");
    former.callApi(kafkaJs.createAddGroupRequest(), 1);
    assertThat(kafkaJs.endTransaction(false)).isEqualTo(NONE);
    assertThat(kafkaJs.sendOffset(probe.topic, 2)).isEqualTo(NONE);

    former.callApi(kafkaJs.createOffsetRequest(probe.topic, 9), 1);

    assertThat(kafkaJs.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(2L);
  }

  @ParameterizedTest(name = "sharesConnection={0}")
  @ValueSource(booleans = {false, true})
  void asksKafkaPythonForNoRepetitionOfOffsets(boolean sharesConnection) {
    assertThat(producer.sendOffset(probe.topic, 1)).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addGroup()).isEqualTo(NONE);
    SimulatedKafkaClient connection = cluster.connect(cluster.drawBroker(), "kafkajs");
    for (int count = 0; sharesConnection && count < 2; count++) {
      connection.callApi(producer.createAddGroupRequest(), 2);
    }

    assertThat(
            ProducerRequests.readError(
                connection.callApi(producer.createOffsetRequest(probe.topic, 2), 2)))
        .isEqualTo(NONE);
  }

  @Test
  @ExpectedToFail(
      value = "kafka-python needs the broker's repetition, and may send its additions elsewhere",
      withExceptions = AssertionError.class)
  void lateOffsetsWithoutHandshakeOrAdditionDoNotJoinNextTransaction() {
    assertThat(producer.sendOffset(probe.topic, 1)).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.sendOffset(probe.topic, 2)).isEqualTo(NONE);

    cluster
        .connect(cluster.drawBroker(), "kafkajs")
        .callApi(producer.createOffsetRequest(probe.topic, 1), 2);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(2L);
  }

  @Test
  void asksKafkaJsForRepetitionAfterGatewayChangeByErrorThatItRetries() {
    WireProducer kafkaJs = WireProducer.startProducer(cluster, "kafkajs", Protocol.KAFKAJS);
    assertThat(kafkaJs.sendOffset(probe.topic, 1)).isEqualTo(NONE);
    SimulatedKafkaClient gateway = cluster.connect(cluster.drawBroker(), "kafkajs");

    for (Errors expected : List.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, NONE)) {
      assertThat(
              ProducerRequests.readError(
                  gateway.callApi(kafkaJs.createOffsetRequest(probe.topic, 2), 1)))
          .isEqualTo(expected);
    }
  }

  @Test
  void asksOldestJavaProducerForRepetitionByErrorThatItRetries() {
    assertThat(producer.sendOffset(probe.topic, 1)).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addGroup()).isEqualTo(NONE);
    SimulatedKafkaClient connection =
        cluster.connect(findGroupCoordinator(), SimulatedKafkaClient.AIOKAFKA);

    for (Errors expected : List.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, NONE)) {
      assertThat(
              ProducerRequests.readError(
                  connection.callApi(producer.createOffsetRequest(probe.topic, 2), 0)))
          .isEqualTo(expected);
    }
  }

  @Test
  void offsetsNeedNoRepetitionWhileConnectionAndCommitsContinue() {
    SimulatedKafkaClient connection =
        cluster.connect(findGroupCoordinator(), SimulatedKafkaClient.JAVA);
    for (int offset = 1; offset <= 3; offset++) {
      assertThat(producer.addGroup()).isEqualTo(NONE);
      assertThat(
              ProducerRequests.readError(
                  connection.callApi(producer.createOffsetRequest(probe.topic, offset), 3)))
          .isEqualTo(NONE);
      assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    }
  }

  @Test
  void refusesRestOfTransactionAfterItsTimeout() {
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);
    cluster.shards.runSeconds(75);

    assertThat(producer.addPartition(probe.topic)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  private SimulatedKafkaClient connectWithRefusedAddition() {
    SimulatedKafkaClient connection =
        cluster.connect(cluster.drawBroker(), SimulatedKafkaClient.JAVA);
    assertThat(
            ProducerRequests.readError(
                connection.callApi(producer.createAddPartitionRequest(probe.topic), 3)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    return connection;
  }

  /** Clients still reach {@code broker}. */
  private void isolateFromBrokers(SimulatedBroker broker) {
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(broker.getMachine().getHostName()),
            listOtherBrokers(broker).stream()
                .map(other -> other.getMachine().getHostName())
                .toList());
  }

  private List<SimulatedBroker> listOtherBrokers(SimulatedBroker broker) {
    return cluster.shards.cluster.getBrokers().stream().filter(not(broker::equals)).toList();
  }

  private SimulatedBroker findGroupCoordinator() {
    return cluster.findCoordinator(CoordinatorType.GROUP, TransactionCluster.GROUP);
  }

  private void deliverDelayedRequest() {
    producer.delayedRequests.getFirst().deliverRequest();
    cluster.shards.runSeconds(1);
  }
}
