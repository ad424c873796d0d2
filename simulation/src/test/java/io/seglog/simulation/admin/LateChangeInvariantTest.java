package io.seglog.simulation.admin;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildCreate;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildDelete;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildTrim;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildUpdate;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A copy undoes nothing that happened after its call returned, a broker's resend gets the first
 * result, and a request that is no copy is not refused without a fault.
 */
class LateChangeInvariantTest extends TopicChangeTestBase {
  private static final String KAFKAJS = "kafkajs";
  private static final int METADATA_VERSION = 9;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsSuccessOfDeleteWhoseTopicIsRecreatedBeforeResend(int topicCount) {
    for (int round = 0; round < 10; round++) {
      fixture.createTopic("other" + round);
      fixture.sendRecord(TOPIC);
      fixture.awaitAppends();
      fixture.getRecordIds(TOPIC).clear();
      SimulatedKafkaClient deleter = connectClient(round % 3, JAVA);
      fixture.runSeconds(2);

      deleter.sendRequest(
          topicCount == 1 ? buildDelete(TOPIC) : buildDelete(TOPIC, "other" + round), 5);
      Result<TopicInfo> creation;
      do {
        creation =
            fixture.simulator.awaitResult(
                callback -> fixture.admin.createTopic(TOPIC, 1, Map.of(), callback));
      } while (creation.isFailure());

      assertThat(deleter.awaitResponse()).hasValueSatisfying(this::requireDeletion);
      assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
    }
  }

  /** The client repeats a request whose connection closes, so none of it may have been applied. */
  @Test
  void appliesNoPartOfAlterBeforeClosingConnection() {
    fixture.createTopic("other");
    for (int round = 1; round <= 60; round++) {
      SimulatedKafkaClient client = connectClient(round % 3, JAVA);
      fixture.runSeconds(2);
      var request = buildUpdate(TOPIC, "retention.ms", round + "000");
      var otherRequest = buildUpdate("other", "retention.ms", round + "000");
      request.resources().add(otherRequest.resources().iterator().next().duplicate());

      connectClient(0, JAVA).sendRequest(buildUpdate(TOPIC, "retention.ms", "-1"), 1);
      fixture.simulator.runFor(Duration.ofNanos(round * 20_000L));
      client.sendRequest(request, 1);

      Optional<ApiMessage> response = client.awaitResponse();
      if (response.isPresent()) {
        assertThat(((IncrementalAlterConfigsResponseData) response.get()).responses())
            .allMatch(topic -> topic.errorCode() == 0);
      } else {
        fixture.runSeconds(1);
        assertThat(lookUpTopic("other").getValue().getConfig().getRetentionMillis())
            .isNotEqualTo(round * 1000L);
      }
    }
  }

  @Test
  void servesClientThatChangesControllerWithEachMetadataResponse() {
    List<SimulatedKafkaClient> connections =
        IntStream.range(0, 3).mapToObj(index -> connectClient(index, KAFKAJS)).toList();
    for (int index = 0; index < 24; index += 2) {
      requireDeletion(refreshAndCall(connections.get(index % 3), buildDelete(TOPIC), 5));
      var response =
          (CreateTopicsResponseData)
              refreshAndCall(connections.get((index + 1) % 3), buildCreate(TOPIC), 7);
      assertThat(response.topics()).allMatch(topic -> topic.errorCode() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 5000})
  void servesLibrdkafkaClientThatChangesControllerWithEachListing(int intervalMillis) {
    List<SimulatedKafkaClient> connections =
        IntStream.range(0, 3).mapToObj(index -> connectClient(index, LIBRDKAFKA)).toList();
    for (int index = 0; index < 24; index += 2) {
      fixture.simulator.runFor(Duration.ofMillis(intervalMillis));
      ApiMessage deletion = refreshAndCall(connections.get(index % 3), buildDelete(TOPIC), 5);
      var creation =
          (CreateTopicsResponseData)
              refreshAndCall(connections.get((index + 1) % 3), buildCreate(TOPIC), 7);
      assertAll(
          () -> requireDeletion(deletion),
          () -> assertThat(creation.topics()).allMatch(topic -> topic.errorCode() == 0));
    }
  }

  /** After a partition, TCP sends the second request one round trip after the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesLibrdkafkaCopyThatFollowsDelayedMetadataRequest(boolean namesTopic) {
    SimulatedKafkaClient lateClient = connectClient(0, LIBRDKAFKA);
    fixture.runSeconds(1);
    repeatDeleteAndRecreate(LIBRDKAFKA);
    var request = new MetadataRequestData();
    if (namesTopic) {
      request.topics().add(new MetadataRequestData.MetadataRequestTopic().setName(TOPIC));
    }

    lateClient.sendRequest(request, METADATA_VERSION);
    fixture.simulator.runFor(Duration.ofMillis(80));
    lateClient.sendRequest(buildDelete(TOPIC), 5);
    fixture.runSeconds(5);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  /** Further connections of KafkaJS and kafka-python begin without ApiVersions. */
  @Test
  void refusesCopyThatIsFirstRequestOfItsConnection() {
    var lateClient =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.cluster.getBrokers().getFirst());
    fixture.runSeconds(2);
    repeatDeleteAndRecreate(KAFKAJS);

    lateClient.sendRequest(buildDelete(TOPIC), 5);
    fixture.runSeconds(5);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  @Test
  void refusesCopiesOnSeveralConnections() {
    List<SimulatedKafkaClient> lateClients =
        List.of(connectClient(0, LIBRDKAFKA), connectClient(0, LIBRDKAFKA));
    repeatDeleteAndRecreate(LIBRDKAFKA);

    for (SimulatedKafkaClient client : lateClients) {
      client.callApi(buildDelete(TOPIC), 5);
    }

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 65, 200})
  void refusesPipelinedCopies(int topicCount) {
    String[] names = IntStream.range(0, topicCount).mapToObj(i -> "t" + i).toArray(String[]::new);
    SimulatedKafkaClient lateClient = connectClient(0, LIBRDKAFKA);
    SimulatedKafkaClient client = connectClient(1, LIBRDKAFKA);
    client.callApi(buildDelete(names), 5);
    client.callApi(buildCreate(names), 7);

    for (String name : names) {
      lateClient.sendRequest(buildDelete(name), 5);
    }
    fixture.runSeconds(5);

    assertThat(names).allMatch(name -> lookUpTopic(name).isSuccess());
    requireDeletion(connectClient(0, LIBRDKAFKA).callApi(buildDelete(names), 5));
  }

  @Test
  void refusesCopyThatIsPipelinedAfterMetadataRequest() {
    SimulatedKafkaClient lateClient = connectClient(0, KAFKAJS);
    repeatDeleteAndRecreate(KAFKAJS);

    ClusterFixture.setPaused(fixture.cluster.getBrokers().subList(0, 1), true);
    lateClient.sendRequest(new MetadataRequestData(), METADATA_VERSION);
    lateClient.sendRequest(buildDelete(TOPIC), 5);
    fixture.runSeconds(1);
    ClusterFixture.setPaused(fixture.cluster.getBrokers(), false);
    fixture.runSeconds(5);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  @Test
  void refusesCopyOfForgottenTrim() {
    fixture.appendRecords(10);
    SimulatedKafkaClient lateClient = connectClient(0, JAVA);
    fixture.runSeconds(3);
    SimulatedKafkaClient client = connectClient(1, JAVA);
    client.callApi(buildTrim(TOPIC, -1), 2);
    fixture.appendRecords(10);
    client.callApi(
        buildDelete(IntStream.range(0, 5000).mapToObj(i -> "t" + i).toArray(String[]::new)), 5);

    lateClient.sendRequest(buildTrim(TOPIC, -1), 2);
    fixture.runSeconds(5);

    assertThat(findStartOffset()).isEqualTo(10);
    connectClient(1, JAVA).callApi(buildTrim(TOPIC, -1), 2);
    assertThat(findStartOffset()).isEqualTo(20);
  }

  /** Only the shard's leader learns of a request that changes nothing. */
  @Test
  void refusesCopyOfFailedDeleteAfterChangeOfShardLeader() {
    int leaderId = fixture.getShard(0).getLeaderId();
    List<SimulatedBroker> leader = fixture.cluster.findBroker(leaderId).stream().toList();
    int otherIndex = fixture.cluster.getBrokers().getFirst().getId() == leaderId ? 1 : 0;
    SimulatedKafkaClient lateClient = connectClient(otherIndex, LIBRDKAFKA);
    fixture.runSeconds(3);
    connectClient(otherIndex, LIBRDKAFKA).callApi(buildDelete("new"), 5);
    fixture.createTopic("new");
    ClusterFixture.setPaused(leader, true);
    fixture.runSeconds(10);

    lateClient.callApi(buildDelete("new"), 5);

    assertThat(lookUpTopic("new")).matches(Result::isSuccess);
    requireDeletion(lateClient.callApi(buildDelete("new"), 5));
  }

  @Test
  void refusesCopyAfterRestartOfShardReplicas() {
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    int index = brokers.getFirst().getId() == fixture.getShard(0).getLeaderId() ? 1 : 0;
    SimulatedBroker survivor = brokers.get(index);
    SimulatedKafkaClient lateClient = connectClient(index, LIBRDKAFKA);
    fixture.runSeconds(3);
    connectClient(2, LIBRDKAFKA).callApi(buildDelete("new"), 5);
    fixture.createTopic("new");
    for (SimulatedBroker broker : List.of(brokers.get(1 - index), brokers.get(2))) {
      broker.restartProcess();
      fixture.awaitHealth();
    }
    ClusterFixture.setPaused(List.of(survivor), true);
    fixture.runSeconds(10);
    ClusterFixture.setPaused(List.of(survivor), false);
    fixture.runSeconds(5);

    lateClient.callApi(buildDelete("new"), 5);

    assertThat(lookUpTopic("new")).matches(Result::isSuccess);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesCopyOnConnectionThatIsAcceptedLate() {
    repeatDeleteAndRecreate(LIBRDKAFKA);

    connectClient(0, LIBRDKAFKA).callApi(buildDelete(TOPIC), 5);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesTimedOutRequestThatWasNeverRepeated() {
    SimulatedKafkaClient lateClient = connectClient(0, LIBRDKAFKA);
    fixture.runSeconds(5);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.createTopic(TOPIC);

    lateClient.callApi(buildDelete(TOPIC), 5);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesPipelinedCopyThatArrivesAfterPreviousResponse() {
    SimulatedKafkaClient lateClient = connectClient(0, LIBRDKAFKA);
    repeatDeleteAndRecreate(LIBRDKAFKA);

    lateClient.sendRequest(buildUpdate(TOPIC, "retention.ms", "-1"), 1);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    lateClient.sendRequest(buildDelete(TOPIC), 5);
    fixture.runSeconds(5);

    assertThat(lookUpTopic(TOPIC)).matches(Result::isSuccess);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void servesRequestThatAnotherClientWithSameIdHasSent() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
    repeatDeleteAndRecreate(LIBRDKAFKA);

    requireDeletion(client.callApi(buildDelete(TOPIC), 5));
  }

  private void repeatDeleteAndRecreate(String library) {
    requireDeletion(connectClient(1, library).callApi(buildDelete(TOPIC), 5));
    fixture.createTopic(TOPIC);
  }

  private static ApiMessage refreshAndCall(
      SimulatedKafkaClient connection, ApiMessage request, int version) {
    connection.callApi(new MetadataRequestData(), METADATA_VERSION);
    return connection.callApi(request, version);
  }

  private void requireDeletion(ApiMessage response) {
    assertThat(((DeleteTopicsResponseData) response).responses())
        .allMatch(topic -> topic.errorCode() == 0);
  }
}
