package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest.Action;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.Route;
import io.seglog.server.Broker;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a broker does with the Produce requests that cross the end of its output. */
class KafkaDisconnectTest {
  private static final int KAFKAJS_VERSION = 7;

  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
  private final SimulatedBroker forwarder = findIdleBroker();
  private final SimulatedKafkaClient connection = topic.connectTo(forwarder, "");
  private final AtomicBoolean drained = new AtomicBoolean();

  @BeforeEach
  void startReading() {
    topic.startReading();
    fixture.runSeconds(1);
    topic.storedValues.clear();
  }

  /** KafkaJS gives the sequence of an unanswered batch to the next send, whichever that is. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void storesNoIdempotentBatchAfterEndOfOutput(int answeredCount) {
    for (int sequence = 0; sequence < answeredCount; sequence++) {
      assertThat(produceValue(connection, sequence, "answered")).isEqualTo(Errors.NONE);
    }
    startDrain();
    sendValue(connection, answeredCount, "unanswered");
    fixture.runSeconds(1);

    SimulatedKafkaClient next = topic.connectTo(topic.findLeader(), "");
    assertThat(produceValue(next, answeredCount, "concurrent")).isEqualTo(Errors.NONE);
    assertThat(produceValue(next, answeredCount + 1, "unanswered")).isEqualTo(Errors.NONE);
    fixture.runSeconds(1);
    assertThat(topic.storedValues).hasSize(answeredCount + 2).endsWith("concurrent", "unanswered");
  }

  /** Each of these clients repeats the whole request at its next gateway. */
  @ParameterizedTest
  @ValueSource(strings = {"kafkajs", "kafka-python-producer-1", "application"})
  void storesNoBatchWithoutProducerIdAfterEndOfOutput(String clientId) {
    connection.setClientId(clientId);
    startDrain();
    MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, createRecord("unanswered"));
    connection.sendRequest(topic.createRequest(-1, batch), KAFKAJS_VERSION);
    fixture.runSeconds(1);
    assertThat(topic.storedValues).isEmpty();
  }

  /** kafka-python discards a response that it reads together with the end of the stream. */
  @Test
  void keepsOutputOpenAfterLastAcknowledgementToKafkaPython() {
    assertThat(produceValue(connection, 0, "first")).isEqualTo(Errors.NONE);
    startDrain();
    sendValue(connection, 1, "second");
    assertThat(connection.awaitResponse()).as("the refusal of the second batch").isPresent();
    assertThat(connection.awaitResponse()).isEmpty();
    assertThat(topic.storedValues).containsExactly("first");
  }

  @Test
  void answersSlowRequestBeforeStopping() {
    assertThat(produceValue(connection, 0, "first")).isEqualTo(Errors.NONE);
    for (SimulatedBroker broker : fixture.listActiveReplicas()) {
      fixture
          .simulator
          .getNetwork()
          .blockLink(broker.getMachine().getHostName(), forwarder.getMachine().getHostName());
    }
    sendValue(connection, 1, "second");
    fixture.simulator.runFor(Duration.ofMillis(10));
    startDrain();
    fixture.simulator.schedule(
        Duration.ofMillis(4500), fixture.simulator.getNetwork()::healPartitions);
    fixture.simulator.runUntil(
        () -> drained.get() || connection.hasResponse(), Duration.ofMinutes(1));
    assertThat(connection.hasResponse()).isTrue();
  }

  @Test
  void storesNoUnansweredBatchAtDecommission() {
    assertThat(produceValue(connection, 0, "answered")).isEqualTo(Errors.NONE);
    for (SimulatedBroker broker : fixture.listActiveReplicas()) {
      broker.getMachine().getDisk().setLatency(Duration.ofMillis(50), Duration.ofMillis(60));
    }
    fixture.cluster.getOperator().startAction(forwarder, Action.DECOMMISSION);
    int answeredCount = 1;
    Errors error;
    while ((error = produceValue(connection, answeredCount, "next")) == Errors.NONE) {
      assertThat(++answeredCount).isLessThan(1000);
    }
    assertThat(error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(connection.awaitResponse()).as("the end of the connection").isEmpty();
    assertThat(forwarder.findInstance()).as("the broker outlives the connection").isPresent();
    fixture.waitUntil(() -> !fixture.cluster.getBrokers().contains(forwarder));
    fixture.runSeconds(1);
    assertThat(topic.storedValues).hasSize(answeredCount);
  }

  /** KafkaJS would reconnect without refreshing its metadata. */
  @Test
  void refusesConnectionsOnlyOnceDecommissionCannotBeCancelled() {
    assertThat(produceValue(connection, 0, "first")).isEqualTo(Errors.NONE);
    manageForwarder(Action.DECOMMISSION);
    assertThatThrownBy(() -> topic.connectTo(forwarder, ""))
        .isInstanceOf(NoSuchElementException.class);
    Result<ManageBrokerResponse> activation =
        fixture.simulator.awaitResult(
            callback -> fixture.admin.manageBroker(forwarder.getId(), Action.ACTIVATE, callback));
    assertThat(activation.hasErrorCode(ErrorCode.INVALID_REQUEST)).as("%s", activation).isTrue();
    assertThat(connection.awaitResponse()).as("the end of the connection").isEmpty();
    fixture.decommissionBroker(forwarder);
  }

  @Test
  void servesProducersAfterDecommissionIsCancelled() {
    assertThat(produceValue(connection, 0, "first")).isEqualTo(Errors.NONE);
    // The backlog of this producer keeps the first poll from starting the removal.
    sendUnacknowledgedValue(topic.connectTo(forwarder, "librdkafka"), "backlog");
    fixture.simulator.runFor(Duration.ofMillis(50));
    manageForwarder(Action.DECOMMISSION);
    manageForwarder(Action.ACTIVATE);
    fixture.runSeconds(1);
    assertThat(produceValue(connection, 1, "second")).isEqualTo(Errors.NONE);
    assertThat(produceValue(topic.connectTo(forwarder, ""), 2, "third")).isEqualTo(Errors.NONE);
  }

  /** KafkaJS reconnects to the same broker until that refuses a connection. */
  @Test
  void completesDecommissionWhileKafkaJsReconnectsWithoutAcknowledgements() {
    fixture.cluster.getOperator().startAction(forwarder, Action.DECOMMISSION);
    SimulatedKafkaClient current = connection;
    int sentCount = 0;
    while (true) {
      sendUnacknowledgedValue(current, "next");
      assertThat(++sentCount).as("the requests before the port closes").isLessThan(1000);
      fixture.simulator.runFor(Duration.ofMillis(20));
      SimulatedKafkaClient previous = current;
      try {
        current = topic.connectTo(forwarder, "");
      } catch (NoSuchElementException e) {
        break;
      } finally {
        previous.close();
      }
    }
    fixture.waitUntil(() -> !fixture.cluster.getBrokers().contains(forwarder));
    fixture.runSeconds(1);
    assertThat(topic.storedValues).hasSize(sentCount);
  }

  /** Idempotent KafkaJS sends the next of its concurrent sends once it has a response. */
  @Test
  void storesSendsThatWaitInKafkaJsOnceAtNextGateway() {
    assertThat(produceValue(connection, 0, "first")).isEqualTo(Errors.NONE);
    startDrain();
    List<String> queuedValues = List.of("a", "b", "c", "d", "e", "f", "g", "h", "i");
    for (String value : queuedValues) {
      assertThat(produceValue(connection, 1, value)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    assertThat(connection.awaitResponse()).as("the end of the connection").isEmpty();

    SimulatedKafkaClient next = topic.connectTo(topic.findLeader(), "");
    for (int index = 0; index < queuedValues.size(); index++) {
      assertThat(produceValue(next, 1 + index, queuedValues.get(index))).isEqualTo(Errors.NONE);
    }
    fixture.waitUntil(drained::get);
    fixture.runSeconds(1);
    assertThat(topic.storedValues)
        .containsExactly("first", "a", "b", "c", "d", "e", "f", "g", "h", "i");
  }

  /** Every status request to a decommissioned broker advances the disconnect. */
  @Test
  void storesCrossingBatchWithoutAcknowledgementsDespiteFrequentStatusRequests() {
    var request =
        topic.createRequest(0, KafkaTopicProbe.createKafkaJsBatch(-1, 0, createRecord("first")));
    connection.sendRequest(request, KAFKAJS_VERSION);
    fixture.simulator.runFor(Duration.ofMillis(80));
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(21));
    Broker instance = forwarder.findInstance().orElseThrow();
    for (int index = 0; index < 3; index++) {
      instance
          .getEventLoop()
          .execute(() -> instance.kafkaListener().disconnectUnacknowledgedProducers(true, _ -> {}));
      fixture.simulator.runFor(Duration.ofMillis(3));
    }

    connection.sendRequest(
        topic.createRequest(0, KafkaTopicProbe.createKafkaJsBatch(-1, 0, createRecord("crossing"))),
        KAFKAJS_VERSION);
    fixture.runSeconds(2);
    assertThat(topic.storedValues).containsExactly("first", "crossing");
  }

  /** The retry partitions records without a key anew, so that no leader would recognize them. */
  @Test
  void storesNoSendToSeveralPartitionsAfterEndOfOutput() {
    fixture.createTopic("other");
    var otherTopic = new KafkaTopicProbe(fixture, "other");
    otherTopic.startReading();
    var request =
        topic.createRequest(-1, KafkaTopicProbe.createKafkaJsBatch(1, 0, createRecord("first")));
    otherTopic.addBatch(request, KafkaTopicProbe.createKafkaJsBatch(1, 0, createRecord("other")));
    startDrain();
    connection.sendRequest(request, KAFKAJS_VERSION);
    fixture.runSeconds(1);

    SimulatedKafkaClient next = topic.connectTo(topic.findLeader(), "");
    next.sendRequest(
        topic.createRequest(-1, KafkaTopicProbe.createKafkaJsBatch(1, 0, createRecord("other"))),
        KAFKAJS_VERSION);
    assertThat(KafkaTopicProbe.awaitResult(next).errorCode()).isEqualTo(Errors.NONE.code());
    fixture.runSeconds(1);
    assertThat(topic.storedValues).containsExactly("other");
    assertThat(otherTopic.storedValues).isEmpty();
  }

  private void manageForwarder(Action action) {
    fixture.<ManageBrokerResponse>requireSuccess(
        callback -> fixture.admin.manageBroker(forwarder.getId(), action, callback));
  }

  /** Returns a broker that has nothing to hand over. */
  private SimulatedBroker findIdleBroker() {
    // The first record creates the segment, and thereby its followers.
    MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, createRecord("initial"));
    topic
        .connectTo(topic.findLeader(), "")
        .callApi(topic.createRequest(-1, batch), KAFKAJS_VERSION);
    var voterIds = fixture.getShard(0).getVoterIdsList();
    Route route = topic.lookUpRoute();
    return fixture.cluster.getBrokers().stream()
        .filter(
            broker -> !voterIds.contains(broker.getId()) && broker.getId() != route.getLeaderId())
        .filter(broker -> !route.getFollowerIdsList().contains(broker.getId()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns before the end of the stream reaches the client. */
  private void startDrain() {
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(21));
    drainConnections();
    fixture.simulator.runFor(Duration.ofMillis(10));
  }

  private void drainConnections() {
    Broker instance = forwarder.findInstance().orElseThrow();
    instance
        .getEventLoop()
        .execute(() -> instance.kafkaListener().drainConnections(() -> drained.set(true)));
  }

  private Errors produceValue(SimulatedKafkaClient client, int sequence, String value) {
    sendValue(client, sequence, value);
    return Errors.forCode(KafkaTopicProbe.awaitResult(client).errorCode());
  }

  private void sendValue(SimulatedKafkaClient client, int sequence, String value) {
    MemoryRecords batch = KafkaTopicProbe.createKafkaJsBatch(1, sequence, createRecord(value));
    client.sendRequest(topic.createRequest(-1, batch), KAFKAJS_VERSION);
  }

  private void sendUnacknowledgedValue(SimulatedKafkaClient client, String value) {
    MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, createRecord(value));
    client.sendRequest(topic.createRequest(0, batch), KAFKAJS_VERSION);
  }

  private static SimpleRecord createRecord(String value) {
    return new SimpleRecord(1, value.getBytes(UTF_8));
  }
}
