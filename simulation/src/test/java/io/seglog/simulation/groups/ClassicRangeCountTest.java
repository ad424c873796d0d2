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
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsConnectionOfKafkaJsLeaderAfterReportOfAddedRange() {
    var member = new ClassicMember(cluster, "kafkajs", TOPIC);
    member.protocolName = "RoundRobinAssigner";
    member.takeRanges(TOPIC, RANGE_COUNT);
    assertThat(GroupCluster.listErrors(member.client.callApi(member.createCommit(TOPIC, 1), 5)))
        .containsExactly(Errors.NONE);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, RANGE_COUNT + 1, Map.of(), Set.of(), callback));
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    member.client.sendRequest(member.createCommit(TOPIC, 2), 5);

    var response = member.client.awaitResponse();
    assertAll(() -> assertThat(response).as("response to the commit before the join").isPresent());
  }

  /** Java retries {@code UNKNOWN_TOPIC_OR_PARTITION} before a join, for the rebalance timeout. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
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
}
