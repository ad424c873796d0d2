package io.seglog.simulation.admin;

import static io.seglog.simulation.admin.KafkaAdminRequests.buildCreate;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildDelete;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildExpansion;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildReplacement;
import static io.seglog.simulation.admin.KafkaAdminRequests.buildUpdate;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.metadata.operation.ConfigEntries;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's topic changes are atomic, and their responses tell what happened. */
class KafkaTopicChangeTest extends TopicChangeTestBase {
  private static final String RETENTION = "retention.ms";
  private static final String POLICY = "cleanup.policy";

  private final SimulatedKafkaClient client = connectClient(0, LIBRDKAFKA);

  @Test
  void appliesNewerDefaultOnlyToResetOverride() {
    setDefaultRetention("3600000");
    fixture.createTopic("inherited");
    fixture.createTopic("overridden");
    client.callApi(buildUpdate("overridden", RETENTION, "5000"), 1);

    for (String defaultMillis : List.of("2000", "1000")) {
      setDefaultRetention(defaultMillis);
      for (String name : List.of(TOPIC, "inherited", "overridden")) {
        client.callApi(buildUpdate(name, RETENTION, null), 1);
        client.callApi(buildReplacement(name, "segment.ms", "60000"), 2);
      }
    }

    assertThat(Stream.of(TOPIC, "inherited", "overridden"))
        .extracting(name -> lookUpTopic(name).getValue().getConfig().getRetentionMillis())
        .containsExactly(TimeUnit.DAYS.toMillis(7), 3_600_000L, 2000L);
  }

  @Test
  void refusesOnlyTopicThatRequestNamesTwice() {
    var response =
        (CreateTopicsResponseData) client.callApi(buildCreate("twice", "once", "twice"), 7);
    var expansion = KafkaAdminRequests.buildExpansion("once", 2);
    expansion.topics().add(expansion.topics().iterator().next().duplicate().setCount(3));

    assertThat(response.topics())
        .map(topic -> topic.name() + " " + Errors.forCode(topic.errorCode()))
        .containsExactly("twice INVALID_REQUEST", "once NONE");
    assertThat(lookUpTopic("twice").isFailure()).isTrue();
    assertThat(getError(client.callApi(expansion, 3))).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(lookUpTopic("once").getValue().getRoutesCount()).isOne();
  }

  @Test
  void refusesNullConfigValue() {
    client.callApi(buildUpdate(TOPIC, RETENTION, "-1"), 1);
    CreateTopicsRequestData creation = buildCreate("archive");
    creation
        .topics()
        .iterator()
        .next()
        .configs()
        .add(new CreatableTopicConfig().setName(RETENTION).setValue(null));

    assertThat(getError(client.callApi(buildReplacement(TOPIC, RETENTION, null), 2)))
        .isEqualTo(Errors.INVALID_REQUEST);
    assertThat(getError(client.callApi(creation, 7))).isEqualTo(Errors.INVALID_CONFIG);

    assertThat(lookUpTopic(TOPIC).getValue().getConfig().getRetentionMillis()).isEqualTo(-1);
    assertThat(lookUpTopic("archive").isFailure()).isTrue();
  }

  @Test
  void replacesConfigAtomically() {
    SimulatedKafkaClient otherClient = connectClient(1, LIBRDKAFKA);

    client.sendRequest(buildReplacement(TOPIC, "cleanup.policy", "compact"), 2);
    otherClient.sendRequest(buildReplacement(TOPIC, " Retention.ms", "60000"), 2);

    assertThat(client.awaitResponse()).isPresent();
    assertThat(otherClient.awaitResponse()).isPresent();
    assertThat(lookUpTopic(TOPIC).getValue().getConfigOverridesList())
        .singleElement()
        .matches(entry -> !entry.getKey().equals("segment.bytes"));
  }

  @ParameterizedTest
  @CsvSource({
    ", cleanup.policy, APPEND, compact, NONE, 'compact,delete'",
    "compact, Cleanup.Policy, APPEND, ' Compact', NONE, compact",
    "'compact,delete', cleanup.policy, SUBTRACT, 'other, Delete', NONE, compact",
    "compact, cleanup.policy, SUBTRACT, compact, INVALID_CONFIG, compact",
    "compact, cleanup.policy, APPEND, other, INVALID_CONFIG, compact",
    "compact, cleanup.policy, APPEND, , INVALID_REQUEST, compact",
    "compact, retention.ms, APPEND, 1, INVALID_CONFIG, compact"
  })
  void updatesListValue(
      String initialPolicy,
      String key,
      OpType type,
      String value,
      Errors expectedError,
      String expectedPolicy) {
    client.callApi(buildUpdate(TOPIC, POLICY, initialPolicy), 1);

    ApiMessage response = client.callApi(buildUpdate(TOPIC, key, type, value), 1);

    assertThat(getUpdateError(response)).isEqualTo(expectedError);
    assertThat(getPolicy()).isEqualTo(expectedPolicy);
  }

  /** Each subtraction is valid alone, but the second one would leave an empty list. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNoConcurrentListUpdate(boolean isPipelined) {
    client.callApi(buildUpdate(TOPIC, POLICY, "compact,delete"), 1);
    SimulatedKafkaClient otherClient = isPipelined ? client : connectClient(1, LIBRDKAFKA);

    client.sendRequest(buildUpdate(TOPIC, POLICY, OpType.SUBTRACT, "compact"), 1);
    otherClient.sendRequest(buildUpdate(TOPIC, POLICY, OpType.SUBTRACT, "delete"), 1);

    List<Errors> errors =
        Stream.of(client, otherClient)
            .map(sender -> getUpdateError(sender.awaitResponse().orElseThrow()))
            .toList();
    assertThat(errors).containsOnlyOnce(Errors.NONE);
    assertThat(getPolicy()).isEqualTo(errors.getFirst() == Errors.NONE ? "delete" : "compact");
  }

  private String getPolicy() {
    return ConfigEntries.getEntry(lookUpTopic(TOPIC).getValue().getConfigOverridesList(), POLICY)
        .getValue();
  }

  private static Errors getUpdateError(ApiMessage response) {
    return Errors.forCode(
        ((IncrementalAlterConfigsResponseData) response).responses().getFirst().errorCode());
  }

  @Test
  void acceptsOneOfTwoEqualExpansions() {
    List<SimulatedKafkaClient> clients = List.of(client, connectClient(1, LIBRDKAFKA));

    clients.forEach(sender -> sender.sendRequest(buildExpansion(TOPIC, 3), 3));

    assertThat(clients)
        .extracting(sender -> getError(sender.awaitResponse().orElseThrow()))
        .containsExactlyInAnyOrder(Errors.NONE, Errors.INVALID_PARTITIONS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsClusterDefaultsOfCreatedTopic(boolean validateOnly) {
    setDefaultRetention("3600000");

    var response =
        (CreateTopicsResponseData)
            client.callApi(buildCreate("new").setValidateOnly(validateOnly), 7);

    assertThat(response.topics().find("new").configs())
        .anyMatch(config -> config.name().equals(RETENTION) && config.value().equals("3600000"));
  }

  @Test
  void avoidsErrorThatLibrdkafkaIgnoresWithoutTimeout() {
    ClusterFixture.setPaused(fixture.cluster.getBrokers().subList(1, 3), true);

    assertThat(
            List.of(
                client.callApi(buildCreate("new"), 7),
                client.callApi(buildDelete(TOPIC), 5),
                client.callApi(buildExpansion(TOPIC, 2), 3)))
        .extracting(KafkaTopicChangeTest::getError)
        .containsOnly(Errors.LEADER_NOT_AVAILABLE);
  }

  @Test
  void createsThroughBrokerWithLaggingClock() {
    startEvictionOfHistory();
    fixture.cluster.getBrokers().getFirst().getMachine().shiftWallClock(Duration.ofDays(-1));

    assertThat(getError(connectClient(0, LIBRDKAFKA).callApi(buildCreate("new"), 7)))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void createsNativelyWhicheverBrokerHasLaggingClock() {
    startEvictionOfHistory();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().shiftWallClock(Duration.ofDays(-1));
      var admin = new AdminCore(fixture.client);
      fixture.<TopicInfo>requireSuccess(
          callback -> admin.createTopic("new" + broker.getId(), 1, Map.of(), callback));
      broker.getMachine().shiftWallClock(Duration.ofDays(1));
    }
  }

  /** Makes the shard forget the oldest of its refused creates. */
  private void startEvictionOfHistory() {
    String[] names = IntStream.range(0, 1100).mapToObj(index -> "t" + index).toArray(String[]::new);
    client.callApi(buildCreate(names), 7);
    client.callApi(buildCreate(names), 7);
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().shiftWallClock(Duration.ofMinutes(11)));
    // The shard samples the clocks once a minute, when it has a command.
    fixture.runSeconds(61);
    client.callApi(buildCreate(TOPIC), 7);
    client.callApi(buildCreate(TOPIC), 7);
  }

  private static Errors getError(ApiMessage message) {
    return Errors.forCode(
        switch (message) {
          case CreateTopicsResponseData response -> response.topics().iterator().next().errorCode();
          case AlterConfigsResponseData response -> response.responses().getFirst().errorCode();
          case DeleteTopicsResponseData response ->
              response.responses().iterator().next().errorCode();
          default -> ((CreatePartitionsResponseData) message).results().getFirst().errorCode();
        });
  }

  private void setDefaultRetention(String millis) {
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.TOPIC_DEFAULT, Map.of(RETENTION, millis), Set.of(), callback));
  }
}
