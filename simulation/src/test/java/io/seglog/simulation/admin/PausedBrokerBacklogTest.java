package io.seglog.simulation.admin;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildDelete;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildTrim;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildUpdate;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A Kafka topic change waits in a paused broker, while its call times out and is not repeated. */
class PausedBrokerBacklogTest extends TopicChangeTestBase {
  private final List<SimulatedBroker> pausedBrokers = fixture.cluster.getBrokers().subList(0, 1);

  @Test
  void keepsTopicThatIsRecreatedAfterTimeout() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);

    ClusterFixture.setPaused(pausedBrokers, true);
    client.sendRequest(buildDelete(TOPIC).setTimeoutMs(5000), 5);
    runUntilResume(this::recreateTopic);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
    assertThat(awaitDeletion(client)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    client.sendRequest(buildDelete(TOPIC), 5);
    assertThat(awaitDeletion(client)).isEqualTo(Errors.NONE);
  }

  /** The request follows the start of the pause, or the pause interrupts it at each stage. */
  @Test
  void keepsTopicThatIsRecreatedEarlyInPause() {
    for (int delayMicros = 0; delayMicros < 2000; delayMicros += 100) {
      SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
      client.sendRequest(buildDelete(TOPIC).setTimeoutMs(500), 5);
      fixture.simulator.runFor(Duration.ofNanos(delayMicros * 1000L));

      ClusterFixture.setPaused(pausedBrokers, true);
      fixture.simulator.runFor(Duration.ofMillis(500));
      fixture.simulator.<Result<Empty>>awaitResult(
          callback -> fixture.admin.deleteTopic(TOPIC, callback));
      fixture.createTopic(TOPIC);
      runUntilResume(() -> {});

      assertThat(lookUpTopic(TOPIC)).as("delayMicros=%d", delayMicros).matches(Result::isSuccess);
    }
  }

  /** The pause is too short to be detected. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsTopicThatIsRecreatedInShortPause() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);

    ClusterFixture.setPaused(pausedBrokers, true);
    client.sendRequest(buildDelete(TOPIC).setTimeoutMs(500), 5);
    fixture.simulator.runFor(Duration.ofMillis(500));
    recreateTopic();
    ClusterFixture.setPaused(pausedBrokers, false);
    fixture.runSeconds(10);

    assertAll(() -> assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess));
  }

  /** The broker reads 64 requests at a time, and each refusal takes 100 ms. */
  @Test
  void refusesBacklogThatTakesSecondsToRead() {
    int requestCount = 2000;
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);

    ClusterFixture.setPaused(pausedBrokers, true);
    for (int index = 0; index < requestCount; index++) {
      client.sendRequest(buildDelete(TOPIC), 5);
    }
    runUntilResume(this::recreateTopic);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
    for (int index = 0; index < requestCount; index++) {
      assertThat(awaitDeletion(client)).isIn(Errors.REQUEST_TIMED_OUT, Errors.LEADER_NOT_AVAILABLE);
    }
    client.sendRequest(buildDelete(TOPIC), 5);
    assertThat(awaitDeletion(client)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsConfigThatIsSetAfterTimeout() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);

    ClusterFixture.setPaused(pausedBrokers, true);
    client.sendRequest(buildUpdate(TOPIC, "retention.ms", "1000"), 1);
    runUntilResume(
        () -> connectClient(1, LIBRDKAFKA).callApi(buildUpdate(TOPIC, "retention.ms", "-1"), 1));

    assertThat(lookUpTopic(TOPIC).getValue().getConfig().getRetentionMillis()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, LIBRDKAFKA})
  void keepsRecordsThatAreAppendedAfterTimeout(String library) {
    SimulatedKafkaClient client = connectClient(0, library);

    ClusterFixture.setPaused(pausedBrokers, true);
    client.sendRequest(buildTrim(TOPIC, -1), 2);
    runUntilResume(() -> fixture.appendRecords(10));

    assertThat(findStartOffset()).isZero();
    connectClient(0, library).callApi(buildTrim(TOPIC, -1), 2);
    assertThat(findStartOffset()).isEqualTo(10);
  }

  @Test
  void refusesFirstRequestOfConnectionThatIsAcceptedAfterResume() {
    ClusterFixture.setPaused(pausedBrokers, true);
    new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), pausedBrokers.getFirst())
        .sendRequest(buildDelete(TOPIC), 5);
    runUntilResume(this::recreateTopic);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  /** The pause begins at each stage of the first request, which the second one follows. */
  @Test
  void refusesChangesThatPauseInterrupts() {
    for (int delayMicros = 0; delayMicros < 2000; delayMicros += 100) {
      SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
      client.sendRequest(buildDelete(TOPIC), 5);
      fixture.simulator.runFor(Duration.ofNanos(delayMicros * 1000L));

      ClusterFixture.setPaused(pausedBrokers, true);
      client.sendRequest(buildDelete(TOPIC), 5);
      runUntilResume(() -> {
        fixture.simulator.<Result<Empty>>awaitResult(
            callback -> fixture.admin.deleteTopic(TOPIC, callback));
        fixture.createTopic(TOPIC);
      });

      assertThat(lookUpTopic(TOPIC)).as("delayMicros=%d", delayMicros).matches(Result::isSuccess);
    }
  }

  @Test
  void servesChangeWhoseConflictPrecedesPause() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
    fixture.runSeconds(5);
    recreateTopic();

    ClusterFixture.setPaused(pausedBrokers, true);
    client.sendRequest(buildDelete(TOPIC), 5);
    runUntilResume(() -> {});

    assertThat(awaitDeletion(client)).isEqualTo(Errors.NONE);
  }

  @Test
  void servesClientThatConnectsRightAfterResume() {
    ClusterFixture.setPaused(pausedBrokers, true);
    fixture.runSeconds(10);
    recreateTopic();
    ClusterFixture.setPaused(pausedBrokers, false);

    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
    client.sendRequest(buildDelete(TOPIC), 5);

    assertThat(awaitDeletion(client)).isEqualTo(Errors.NONE);
  }

  private void runUntilResume(Runnable laterCalls) {
    fixture.runSeconds(10);
    laterCalls.run();
    ClusterFixture.setPaused(pausedBrokers, false);
    fixture.runSeconds(10);
  }

  private void recreateTopic() {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.createTopic(TOPIC);
  }

  private static Errors awaitDeletion(SimulatedKafkaClient client) {
    var response = (DeleteTopicsResponseData) client.awaitResponse().orElseThrow();
    return Errors.forCode(response.responses().iterator().next().errorCode());
  }
}
