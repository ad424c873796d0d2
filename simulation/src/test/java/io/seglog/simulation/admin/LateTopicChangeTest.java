package io.seglog.simulation.admin;

import static io.seglog.simulation.admin.KafkaAdminRequests.buildCreate;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildDelete;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildExpansion;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildTrim;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildUpdate;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ClusterSettingList;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.TrimRange;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A copy of a request arrives after the client has repeated it elsewhere and made other changes. A
 * Kafka copy is sent on a connection that was opened before, and that is never closed.
 */
class LateTopicChangeTest extends TopicChangeTestBase {

  private final RpcNode rpc =
      new RpcNode(fixture.simulator.createEnvironment("late"), Hello.getDefaultInstance());

  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, LIBRDKAFKA})
  void keepsRecreatedTopic(String library) {
    SimulatedKafkaClient lateClient = connectClient(0, library);
    connectClient(1, library).callApi(buildDelete(TOPIC), 5);
    fixture.createTopic(TOPIC);
    fixture.appendRecords(10);

    deliverCopy(lateClient, buildDelete(TOPIC), 5);

    fixture.verifyRecords(TOPIC);
  }

  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, LIBRDKAFKA})
  void keepsTopicCreatedAfterRefusedDelete(String library) {
    SimulatedKafkaClient lateClient = connectClient(0, library);
    connectClient(1, library).callApi(buildDelete("new"), 5);
    fixture.createTopic("new");

    deliverCopy(lateClient, buildDelete("new"), 5);

    assertThat(lookUpTopic("new")).matches(Result::isSuccess);
  }

  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, LIBRDKAFKA})
  void keepsTopicDeleted(String library) {
    SimulatedKafkaClient lateClient = connectClient(0, library);
    SimulatedKafkaClient client = connectClient(1, library);
    client.callApi(buildCreate("new"), 7);
    client.callApi(buildDelete("new"), 5);

    deliverCopy(lateClient, buildCreate("new"), 7);

    assertThat(lookUpTopic("new").hasErrorCode(ErrorCode.UNKNOWN_TOPIC)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, LIBRDKAFKA})
  void keepsLaterConfigAcrossChangeOfShardLeader(String library) {
    int leaderId = fixture.getShard(0).getLeaderId();
    List<SimulatedBroker> leader =
        fixture.cluster.getBrokers().stream().filter(broker -> broker.getId() == leaderId).toList();
    SimulatedKafkaClient lateClient = connectClient(0, library);
    SimulatedKafkaClient client = connectClient(1, library);
    client.callApi(buildUpdate(TOPIC, "retention.ms", "1000"), 1);
    client.callApi(buildUpdate(TOPIC, "retention.ms", "-1"), 1);
    ClusterFixture.setPaused(leader, true);
    fixture.runSeconds(5);
    ClusterFixture.setPaused(leader, false);

    deliverCopy(lateClient, buildUpdate(TOPIC, "retention.ms", "1000"), 1);

    assertThat(lookUpTopic(TOPIC).getValue().getConfig().getRetentionMillis()).isEqualTo(-1);
  }

  /** A trim to offset 15 is refused when its call is made, because the topic has 10 records. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 15})
  void keepsRecordsAppendedAfterKafkaTrim(long offset) {
    fixture.appendRecords(10);
    SimulatedKafkaClient lateClient = connectClient(0, SimulatedKafkaClient.JAVA);
    connectClient(1, SimulatedKafkaClient.JAVA).callApi(buildTrim(TOPIC, offset), 2);
    fixture.appendRecords(10);

    deliverCopy(lateClient, buildTrim(TOPIC, offset), 2);

    assertThat(findStartOffset()).isEqualTo(offset == -1 ? 10 : 0);
  }

  @Test
  void keepsRecreatedTopicAfterCallsThatTimedOut() {
    SimulatedKafkaClient trimmer = connectClient(0, SimulatedKafkaClient.JAVA);
    SimulatedKafkaClient expander = connectClient(0, SimulatedKafkaClient.JAVA);
    fixture.runSeconds(2);
    recreateTopic();
    fixture.appendRecords(10);

    deliverCopy(trimmer, buildTrim(TOPIC, 5), 2);
    deliverCopy(expander, buildExpansion(TOPIC, 5), 3);

    assertThat(findStartOffset()).isZero();
    assertThat(lookUpTopic(TOPIC).getValue().getRoutesCount()).isOne();
  }

  @Test
  void changesNoTopicOfRefusedRequestAndAcceptsItsRetry() {
    SimulatedKafkaClient client = connectClient(0, SimulatedKafkaClient.JAVA);
    fixture.runSeconds(2);
    fixture.createTopic("new");

    client.sendRequest(buildDelete(TOPIC, "new"), 5);
    assertThat(client.awaitResponse()).isEmpty();
    var response =
        (DeleteTopicsResponseData)
            connectClient(0, SimulatedKafkaClient.JAVA).callApi(buildDelete(TOPIC, "new"), 5);

    assertThat(response.responses()).hasSize(2).allMatch(topic -> topic.errorCode() == 0);
  }

  @Test
  void servesNewConnectionWhileAnotherClientChangesTopic() {
    SimulatedKafkaClient client = connectClient(0, SimulatedKafkaClient.JAVA);
    connectClient(1, SimulatedKafkaClient.JAVA)
        .callApi(buildUpdate(TOPIC, "retention.ms", "1000"), 1);

    client.callApi(buildUpdate(TOPIC, "retention.ms", "2000"), 1);

    assertThat(lookUpTopic(TOPIC).getValue().getConfig().getRetentionMillis()).isEqualTo(2000);
  }

  @Test
  void createsTopicsWhileShardForgetsOtherDeletes() {
    String[] oldNames =
        IntStream.range(0, 6000).mapToObj(index -> "old" + index).toArray(String[]::new);
    String[] newNames =
        IntStream.range(0, 6000).mapToObj(index -> "new" + index).toArray(String[]::new);
    SimulatedKafkaClient deleter = connectClient(1, SimulatedKafkaClient.JAVA);
    deleter.callApi(buildCreate(oldNames), 7);
    SimulatedKafkaClient creator = connectClient(0, SimulatedKafkaClient.JAVA);

    deleter.sendRequest(buildDelete(oldNames), 5);
    var response = (CreateTopicsResponseData) creator.callApi(buildCreate(newNames), 7);

    assertThat(response.topics().stream().filter(topic -> topic.errorCode() != 0).count()).isZero();
  }

  @Test
  void servesOldConnectionOfClientThatDoesNotRetry() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
    for (int round = 0; round < 3; round++) {
      recreateTopic();
      client.callApi(buildUpdate(TOPIC, "retention.ms", "1000"), 1);
      assertThat(lookUpTopic(TOPIC).getValue().getConfig().getRetentionMillis()).isEqualTo(1000);
    }
  }

  @Test
  void servesClientsThatShareClientIdAndAlternateEqualChanges() {
    List<SimulatedKafkaClient> clients =
        List.of(connectClient(0, LIBRDKAFKA), connectClient(1, LIBRDKAFKA));
    for (int millis : List.of(1000, 2000, 1000, 2000)) {
      for (SimulatedKafkaClient client : clients) {
        var response =
            (IncrementalAlterConfigsResponseData)
                client.callApi(buildUpdate(TOPIC, "retention.ms", String.valueOf(millis)), 1);
        assertThat(response.responses().getFirst().errorCode()).isZero();
      }
    }
  }

  @Test
  void acceptsRepetitionOfRefusedChangeOnSameConnection() {
    SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);
    connectClient(1, LIBRDKAFKA).callApi(buildDelete(TOPIC), 5);
    fixture.createTopic(TOPIC);

    for (Errors expectedError : List.of(Errors.REQUEST_TIMED_OUT, Errors.NONE)) {
      var response =
          (DeleteTopicsResponseData) client.callApi(buildDelete(TOPIC).setTimeoutMs(5000), 5);
      assertThat(response.responses().iterator().next().errorCode())
          .isEqualTo(expectedError.code());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 15})
  void keepsRecordsAppendedAfterNativeTrim(long offset) {
    fixture.appendRecords(10);
    var trim =
        TrimRange.newBuilder()
            .setRange(
                TopicId.fromKey(lookUpTopic(TOPIC).getValue().getTopicId()).getRangeId(0).toKey())
            .setStartOffset(offset);

    runWhileCopyWaits(
        ClientMethods.METADATA,
        Operation.newBuilder().setTrimRange(trim).build(),
        () -> {
          Result<Long> result =
              fixture.simulator.awaitResult(
                  callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), offset, callback));
          assertThat(result.isSuccess()).isEqualTo(offset == -1);
          fixture.appendRecords(10);
        });

    assertThat(findStartOffset()).isEqualTo(offset == -1 ? 10 : 0);
  }

  @Test
  void keepsLaterStorageQuota() {
    Endpoint otherBroker = getEndpoint(fixture.cluster.getBrokers().getLast());

    runWhileCopyWaits(
        OperatorMethods.CHANGE_CLUSTER_SETTINGS,
        createQuota("1"),
        () ->
            fixture.<ClusterSettingList>requireSuccess(callback ->
                rpc.call(
                    otherBroker,
                    OperatorMethods.CHANGE_CLUSTER_SETTINGS,
                    createQuota("1000000"),
                    TimeUnit.SECONDS.toNanos(30),
                    callback)));

    Map<String, String> quotas =
        fixture.requireSuccess(callback ->
            fixture.admin.listClusterSettings(ClusterSetting.Kind.STORAGE_QUOTA, callback));
    assertThat(quotas).isEqualTo(Map.of("team.", "1000000"));
  }

  private static ClusterSettingList createQuota(String bytes) {
    return ClusterSettingList.newBuilder()
        .addSettings(
            ClusterSetting.newBuilder()
                .setKind(ClusterSetting.Kind.STORAGE_QUOTA)
                .setName("team.")
                .setValue(bytes))
        .build();
  }

  private static Endpoint getEndpoint(SimulatedBroker broker) {
    return Endpoint.ofControlLoop(broker.findInstance().orElseThrow().context().info());
  }

  /** Sends {@code request} to a paused broker, which resumes after {@code laterCalls}. */
  private <Q extends MessageLite, R extends MessageLite> void runWhileCopyWaits(
      RpcMethod<Q, R> method, Q request, Runnable laterCalls) {
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    Endpoint endpoint = getEndpoint(broker);
    long timeoutNanos = TimeUnit.SECONDS.toNanos(4);
    rpc.call(endpoint, ClientMethods.PING, Empty.getDefaultInstance(), timeoutNanos, _ -> {});
    fixture.runSeconds(1);
    ClusterFixture.setPaused(List.of(broker), true);
    Result<R> result =
        fixture.simulator.awaitResult(
            callback -> rpc.call(endpoint, method, request, timeoutNanos, callback));
    assertThat(result).matches(Result::isFailure);
    laterCalls.run();
    fixture.runSeconds(2);
    ClusterFixture.setPaused(List.of(broker), false);
    fixture.runSeconds(10);
  }

  private void deliverCopy(SimulatedKafkaClient client, ApiMessage request, int version) {
    fixture.runSeconds(5);
    client.sendRequest(request, version);
    fixture.runSeconds(5);
  }

  private void recreateTopic() {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.createTopic(TOPIC);
  }
}
