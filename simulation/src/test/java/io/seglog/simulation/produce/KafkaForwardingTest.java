package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Planned changes and stalls lose no batch of a producer that does not retry it. */
class KafkaForwardingTest {
  private static final int KAFKAJS_VERSION = 7;

  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
  private final List<String> sentValues = new ArrayList<>();
  private final SimulatedBroker leader = topic.findLeader();
  private SimulatedKafkaClient connection = topic.connectTo(leader, "");
  private int version = KAFKAJS_VERSION;

  @BeforeEach
  void startReading() {
    topic.startReading();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesKafkaJsBatchesAtFormerLeader(boolean isIdempotent) {
    for (int index = 0; index < 300; index += 3) {
      if (index == 30) {
        fixture.cluster.getOperator().startAction(leader, ManageBrokerRequest.Action.DRAIN);
      }
      for (int count = 0; count < 3; count++) {
        sendValue(-1, isIdempotent);
      }
      for (int count = 0; count < 3; count++) {
        PartitionProduceResponse result = KafkaTopicProbe.awaitResult(connection);
        assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.NONE);
        assertThat(result.baseOffset()).isEqualTo(index + count);
      }
      fixture.simulator.runFor(Duration.ofMillis(20));
    }
    assertThat(topic.findLeader()).isNotEqualTo(leader);
    requireAllStoredInOrder();
  }

  /** aiokafka consumes the sequence numbers of the batches that it expires. */
  @Test
  void continuesAfterSkippedSequencesOnceBatchIsResent() {
    // With the version of KafkaJS, the broker waits for the missing batch instead.
    version = KAFKAJS_VERSION + 1;
    assertThat(produceSequence(0)).isEqualTo(Errors.NONE);
    assertThat(produceSequence(3)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceSequence(1)).isEqualTo(Errors.NONE);
    assertThat(produceSequence(3)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceSequence(3)).isEqualTo(Errors.NONE);
    assertThat(produceSequence(4)).isEqualTo(Errors.NONE);
    assertThat(produceSequence(2)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    sentValues.addAll(List.of("0", "1", "3", "4"));
    requireAllStoredInOrder();
  }

  @Test
  void keepsConnectionAndOrderOfBusyProducerWithoutAcknowledgementsAtMove() {
    connection = topic.connectTo(leader, "librdkafka");
    for (int index = 0; index < 3000; index++) {
      if (index == 100) {
        fixture.cluster.getOperator().startAction(leader, ManageBrokerRequest.Action.DRAIN);
      }
      sendValue(0, false);
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
    assertThat(topic.findLeader()).isNotEqualTo(leader);
    requireAllStoredInOrder();
    assertThat(connection.awaitResponse()).as("the end of the idle connection").isEmpty();
  }

  @Test
  void storesBatchesWithoutAcknowledgementsAfterStall() {
    sendValue(0, false);
    fixture.runSeconds(1);
    setOthersPaused(true);
    // The leader has given up its segment by then, so no outcome is unknown.
    fixture.runSeconds(3);
    sendBacklog(100);
    fixture.runSeconds(6);
    setOthersPaused(false);
    requireAllStoredInOrder();
  }

  /**
   * If only the followers' acknowledgements are lost, a recovery can seal the segment with batches
   * that the leader has not committed.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void storesUncommittedBatchesWithoutAcknowledgementsOnce(
      boolean isForwarded, boolean reachesFollowers) {
    sendValue(0, false);
    fixture.runSeconds(1);
    if (isForwarded) {
      connection = topic.connectTo(findUnusedBroker(), "");
      sendValue(0, false);
    }
    // The stall ends the broker's output, at which this client would stop sending.
    connection.pauseReading();
    List<SimulatedBroker> followers = fixture.listActiveReplicas().subList(1, 3);
    for (int index = 0; index < 600; index++) {
      if (index == 10) {
        followers.forEach(follower -> fixture.blockLink(follower, leader));
        if (!reachesFollowers) {
          followers.forEach(follower -> fixture.blockLink(leader, follower));
        }
      } else if (index == 400) {
        fixture.simulator.getNetwork().healPartitions();
      }
      sendValue(0, false);
      fixture.simulator.runFor(Duration.ofMillis(10));
    }
    requireAllStoredInOrder();
  }

  /** Only a producer id would make a second attempt safe. */
  @Test
  void endsConnectionIfForwardedBatchWithoutAcknowledgementsGetsNoResponse() {
    sendValue(0, false);
    fixture.runSeconds(1);
    connection = topic.connectTo(findUnusedBroker(), "");
    sendValue(-1, false);
    KafkaTopicProbe.awaitResult(connection);
    ClusterFixture.setPaused(List.of(leader), true);
    sendValue(0, false);
    assertThat(connection.awaitResponse()).as("the end of the connection").isEmpty();
  }

  @Test
  void storesBacklogWithoutAcknowledgementsAtGracefulStop() {
    sendValue(0, false);
    fixture.runSeconds(1);
    sendSlowBacklog();
    leader.stopGracefully();
    requireAllStoredInOrder();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void storesBacklogWithoutAcknowledgementsIfAllBrokersStop(
      boolean isForwarded, boolean isDraining) {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedBroker receiver = isForwarded ? findUnusedBroker() : leader;
    if (isDraining) {
      fixture.cluster.getOperator().startAction(receiver, ManageBrokerRequest.Action.DRAIN);
      fixture.runSeconds(5);
    }
    connection = topic.connectTo(receiver, "");
    // At the end of the stream, this client would discard the batches that it has not sent yet.
    connection.pauseReading();
    sendSlowBacklog();
    sendBacklog(2000);
    stopAllBrokers(Duration.ofSeconds(50));
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    requireAllStoredInOrder();
  }

  @Test
  void storesBacklogWithoutAcknowledgementsIfOtherBrokersStopFirst() {
    sendValue(0, false);
    fixture.runSeconds(1);
    connection = topic.connectTo(leader, "");
    connection.pauseReading();
    sendSlowBacklog();
    sendBacklog(2000);
    fixture.cluster.getBrokers().stream()
        .filter(broker -> !broker.equals(leader))
        .forEach(SimulatedBroker::stopGracefully);
    fixture.runSeconds(5);
    leader.stopGracefully();
    fixture.runSeconds(60);
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);

    assertAll(this::requireAllStoredInOrder);
  }

  @Test
  void stopsOneBrokerWithoutAwaitingBacklogOfActiveOne() {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedBroker stopped = findUnusedBroker();
    sendSlowBacklog();
    sendBacklog(2000);
    stopped.stopGracefully();
    fixture.waitUntil(() -> !stopped.getMachine().isProcessRunning());
    assertThat(topic.storedValues.size()).isLessThan(2000);
    requireAllStoredInOrder();
  }

  @Test
  void stopsAllBrokersWithoutDelayIfNoneHasBacklog() {
    sendValue(0, false);
    fixture.runSeconds(1);
    stopAllBrokers(Duration.ofSeconds(3));
  }

  @Test
  void storesBacklogWithoutAcknowledgementsAtDecommission() {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedBroker forwarder = findUnusedBroker();
    connection = topic.connectTo(forwarder, "");
    sendSlowBacklog();
    fixture.decommissionBroker(forwarder);
    requireAllStoredInOrder();
  }

  /** sarama reads nothing from a connection with acks=0. */
  @Test
  void completesDecommissionWhileProducerIgnoresEndOfStream() {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedBroker forwarder = findUnusedBroker();
    connection = topic.connectTo(forwarder, "");
    connection.pauseReading();
    sendSlowBacklog();
    fixture.cluster.getOperator().startAction(forwarder, ManageBrokerRequest.Action.DECOMMISSION);
    sendValuesForSeconds(35);
    List<String> earlyValues = List.copyOf(sentValues);
    sendValuesForSeconds(40);

    assertThat(fixture.cluster.getBrokers()).doesNotContain(forwarder);
    assertThat(topic.storedValues.subList(0, earlyValues.size())).isEqualTo(earlyValues);
  }

  /** Such a producer learns of the close only from a failed write, after the one that is lost. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void storesLastBatchOfProducerThatIgnoresEndOfStream() {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedBroker forwarder = findUnusedBroker();
    connection = topic.connectTo(forwarder, "");
    connection.pauseReading();
    sendValuesForSeconds(1);
    fixture.decommissionBroker(forwarder);
    sendValue(0, false);
    fixture.runSeconds(5);

    assertAll(() -> assertThat(topic.storedValues).isEqualTo(sentValues));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrderOfProducerWithoutAcknowledgementsThatFollowsMove(boolean isStop) {
    sendValue(0, false);
    fixture.runSeconds(1);
    connection = topic.connectTo(leader, "");
    connection.pauseReading();
    sendSlowBacklog();
    if (isStop) {
      leader.stopGracefully();
    } else {
      fixture.cluster.getOperator().startAction(leader, ManageBrokerRequest.Action.DRAIN);
    }
    while (topic.findLeader().equals(leader)) {
      fixture.simulator.runFor(Duration.ofMillis(100));
    }
    connection = topic.connectTo(topic.findLeader(), "");
    assertThat(topic.storedValues.size()).isLessThan(1500);
    sendBacklog(200);
    requireAllStoredInOrder();
  }

  @Test
  void delaysOtherProducerWithSameHostAndClientIdOnlyOnce() {
    sendValue(0, false);
    fixture.runSeconds(1);
    var connections = List.of(connection, topic.connectTo(findUnusedBroker(), ""));
    for (int index = 0; index < 300; index++) {
      connection = connections.get(index % 2);
      sendValue(0, false);
      fixture.simulator.runFor(Duration.ofMillis(10));
      if (index > 60) {
        assertThat(sentValues.size() - topic.storedValues.size()).isLessThan(10);
      }
    }
  }

  /** The batches reach the leader, so a plain retry would store them twice. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesForwardedBatchesWithoutAcknowledgementsOnceIfResponsesAreLost(boolean killsLeader) {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedBroker forwarder = findUnusedBroker();
    connection = topic.connectTo(forwarder, "");
    connection.pauseReading();
    sendSlowBacklog();
    fixture.runSeconds(1);
    fixture.blockLink(leader, forwarder);
    fixture.runSeconds(1);
    if (killsLeader) {
      leader.getMachine().killProcess();
    }
    fixture.runSeconds(7);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(30);
    requireAllStoredInOrder();
    assertThat(fixture.sumCounter("replication_duplicate_batches")).isPositive();
  }

  /** The direct batch arrives before the leader has seen any forwarded one. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsOrderOfProducerWithoutAcknowledgementsThatChangesBrokers() {
    sendValue(0, false);
    fixture.runSeconds(1);
    SimulatedKafkaClient leaderConnection = connection;
    connection = topic.connectTo(findUnusedBroker(), "");
    sendBacklog(500);
    connection = leaderConnection;
    sendValue(0, false);
    fixture.waitUntil(() -> topic.storedValues.size() == sentValues.size());

    assertAll(() -> assertThat(topic.storedValues).isEqualTo(sentValues));
  }

  /** The forwarding broker cannot tell whether the leader stored the batch before it crashed. */
  @Test
  void storesForwardedBatchWithoutAcknowledgementsIfLeaderNeverResponds() {
    sendValue(0, false);
    fixture.runSeconds(1);
    connection = topic.connectTo(findUnusedBroker(), "");
    sendValue(0, false);
    requireAllStoredInOrder();

    ClusterFixture.setPaused(List.of(leader), true);
    sendValue(0, false);
    fixture.runSeconds(1);
    leader.getMachine().killProcess();
    fixture.runSeconds(40);
    connection = topic.connectTo(topic.findLeader(), "");
    sendValue(0, false);
    fixture.waitUntil(() -> topic.storedValues.contains(sentValues.getLast()));

    assertAll(() -> assertThat(topic.storedValues).isEqualTo(sentValues));
  }

  private void stopAllBrokers(Duration timeout) {
    fixture.cluster.getBrokers().forEach(SimulatedBroker::stopGracefully);
    fixture.simulator.runUntil(
        () ->
            fixture.cluster.getBrokers().stream()
                .noneMatch(broker -> broker.getMachine().isProcessRunning()),
        timeout);
  }

  private void sendValuesForSeconds(int seconds) {
    for (int count = 0; count < 10 * seconds; count++) {
      sendValue(0, false);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }
  }

  /** Returns a broker with nothing to hand over, so that only a backlog can delay its removal. */
  private SimulatedBroker findUnusedBroker() {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !voterIds.contains(broker.getId()) && !replicas.contains(broker))
        .findFirst()
        .orElseThrow();
  }

  private void sendSlowBacklog() {
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(150));
    }
    sendBacklog(2000);
    fixture.simulator.runFor(Duration.ofMillis(100));
  }

  private void setOthersPaused(boolean paused) {
    ClusterFixture.setPaused(
        fixture.cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList(),
        paused);
  }

  private void sendBacklog(int batchCount) {
    for (int count = 0; count < batchCount; count++) {
      sendValue(0, false);
    }
  }

  private void sendValue(int acks, boolean isIdempotent) {
    int sequence = sentValues.size();
    sentValues.add(String.valueOf(sequence));
    sendSequence(acks, isIdempotent, sequence);
  }

  private Errors produceSequence(int sequence) {
    sendSequence(-1, true, sequence);
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }

  private void sendSequence(int acks, boolean isIdempotent, int sequence) {
    var record = new SimpleRecord(1, String.valueOf(sequence).getBytes(UTF_8));
    MemoryRecords batch =
        isIdempotent
            ? MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, sequence, record)
            : MemoryRecords.withRecords(Compression.NONE, record);
    connection.sendRequest(topic.createRequest(acks, batch), version);
  }

  private void requireAllStoredInOrder() {
    fixture.simulator.tryRunUntil(
        () -> topic.storedValues.size() >= sentValues.size(), Duration.ofMinutes(1));
    assertThat(topic.storedValues.size()).isEqualTo(sentValues.size());
    assertThat(topic.storedValues).isEqualTo(sentValues);
  }
}
