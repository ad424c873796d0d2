package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader of a classic group has an outdated range count of a topic. */
class ClassicRangeCountTest {
  private static final String TOPIC = "clicks";
  private static final int RANGE_COUNT = 3;

  private final GroupCluster cluster = new GroupCluster(3);

  ClassicRangeCountTest() {
    cluster.createTopic(TOPIC, RANGE_COUNT);
  }

  /** In KafkaJS, the error of a closed connection can replace the one that makes it join. */
  @Test
  void keepsConnectionOfKafkaJsLeaderAfterReportOfAddedRange() {
    var member = new ClassicMember(cluster, "kafkajs", TOPIC);
    member.protocolName = "RoundRobinAssigner";
    member.takeRanges(TOPIC, RANGE_COUNT);
    assertThat(GroupCluster.listErrors(member.client.callApi(member.createCommit(TOPIC, 1), 5)))
        .containsExactly(Errors.NONE);
    addRange();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    member.client.sendRequest(member.createCommit(TOPIC, 2), 5);

    var response = member.client.awaitResponse();
    assertAll(() -> assertThat(response).as("response to the commit before the join").isPresent());
  }

  /** Java retries {@code UNKNOWN_TOPIC_OR_PARTITION} before a join, for the rebalance timeout. */
  @Test
  void returnsNoOffsetForRangeThatRecreatedTopicLacks() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, RANGE_COUNT - 1);
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT)).isEmpty();
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT)).isNotEmpty();
    var request = GroupRequests.createOffsetFetch(TOPIC);
    request.topics().getFirst().setPartitionIndexes(List.of(0, RANGE_COUNT - 1));

    var response = (OffsetFetchResponseData) member.client.callApi(request, 5);

    var partitions = response.topics().getFirst().partitions();
    assertThat(partitions.getFirst().committedOffset()).isZero();
    assertAll(() -> assertThat(partitions.getLast().committedOffset()).isEqualTo(-1));
  }

  /** After a refused heartbeat, KafkaJS sends one per queued batch, and may drop every error. */
  @Test
  void refusesHeartbeatsAfterReportOfAddedRangeUntilLeaderJoins() {
    var member = new ClassicMember(cluster, "kafkajs", TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT);
    addRange();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    for (int index = 0; index < 10; index++) {
      member.reconnect("kafkajs");
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    member.takeRanges(TOPIC, RANGE_COUNT + 1);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** aiokafka refreshes its metadata only after a disconnect. */
  @Test
  void disconnectsUnknownLeaderOncePerGenerationForFiveGenerations() {
    var member = new ClassicMember(cluster, "aiokafka", TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT);
    addRange();

    for (int index = 0; index < 5; index++) {
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
      assertThat(isConnected(member)).as("connected after the first heartbeat").isFalse();
      member.reconnect("aiokafka");
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
      assertThat(isConnected(member)).as("connected after the second heartbeat").isTrue();
      member.takeRanges(TOPIC, RANGE_COUNT);
    }

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, NONE, false", "librdkafka, REBALANCE_IN_PROGRESS, true"})
  void tellsLeaderOfAssignedRangeThatRecreatedTopicLacks(
      String library, Errors expectedError, boolean staysConnected) {
    var member = new ClassicMember(cluster, library, TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, RANGE_COUNT - 1);
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT)).isEmpty();
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT)).isNotEmpty();

    assertThat(member.sendHeartbeat()).isEqualTo(expectedError);
    assertThat(isConnected(member)).isEqualTo(staysConnected);

    member.reconnect(library);
    member.takeRanges(TOPIC, RANGE_COUNT - 1);
    assertThat(List.of(member.sendHeartbeat(), member.sendHeartbeat())).containsOnly(Errors.NONE);
  }

  private void addRange() {
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, RANGE_COUNT + 1, Map.of(), Set.of(), callback));
    cluster.simulator.runFor(Duration.ofSeconds(6));
  }

  private static boolean isConnected(ClassicMember member) {
    member.client.sendRequest(new ApiVersionsRequestData(), 0);
    return member.client.awaitResponse().isPresent();
  }
}
