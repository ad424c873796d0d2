package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.SimulatedKafkaClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** OffsetCommit version 10, which Java's KIP-848 consumer sends. */
class CommitByTopicIdTest {
  private static final String TOPIC = "clicks";
  private static final int VERSION = 10;

  private final GroupCluster cluster = new GroupCluster(5);
  private final Uuid topicId = createTopic();

  /** A client without a software name commits through a gateway. */
  @ParameterizedTest
  @ValueSource(strings = {JAVA, ""})
  void commitsKnownIdsAndRefusesOthers(String library) {
    var commit = createCommit(7, new Uuid(1, 2), topicId, Uuid.ZERO_UUID);

    var response =
        (OffsetCommitResponseData) cluster.connectKafkaClient(library).callApi(commit, VERSION);

    assertThat(response.topics())
        .map(topic -> topic.topicId())
        .containsExactly(new Uuid(1, 2), topicId, Uuid.ZERO_UUID);
    assertThat(response.topics())
        .map(topic -> Errors.forCode(topic.partitions().getFirst().errorCode()))
        .containsExactly(Errors.UNKNOWN_TOPIC_ID, Errors.NONE, Errors.UNKNOWN_TOPIC_ID);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(7L);
  }

  /** Only the first commit waits for a lookup of its id. */
  @Test
  void keepsOrderOfPipelinedCommits() {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    client.sendRequest(createCommit(1, topicId), VERSION);
    client.sendRequest(
        GroupCluster.createKafkaCommit(
            TOPIC, new OffsetCommitRequestPartition().setCommittedOffset(2)),
        9);

    assertThat(GroupCluster.listErrors(client.awaitResponse().orElseThrow()))
        .containsExactly(Errors.NONE);
    assertThat(GroupCluster.listErrors(client.awaitResponse().orElseThrow()))
        .containsExactly(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  /** After 2 minutes, the coordinator no longer has the group. */
  @ParameterizedTest
  @CsvSource({"0, UNKNOWN_MEMBER_ID", "120, UNKNOWN_TOPIC_ID"})
  void refusesRemovedMemberWithIdOfDeletedTopic(int delaySeconds, Errors expectedError) {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    client.callApi(createCommit(1, topicId), VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(delaySeconds));
    recreateTopic();

    assertThat(
            GroupCluster.listErrors(
                cluster
                    .connectKafkaClient()
                    .callApi(createCommit(100, topicId).setMemberId("removed"), VERSION)))
        .containsExactly(expectedError);
    assertThat(cluster.fetchTopic(TOPIC).getOffsetsList()).isEmpty();
  }

  /** Java would repeat a commit after {@code UNKNOWN_TOPIC_ID} until its timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesMemberWithIdOfDeletedTopicFinally(boolean recreatesTopic) {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC));
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    var joined = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    deleteTopic();
    if (recreatesTopic) {
      createTopic();
    }

    var commit =
        createCommit(5, topicId)
            .setMemberId(joined.memberId())
            .setGenerationIdOrMemberEpoch(joined.memberEpoch());

    assertThat(GroupCluster.listErrors(client.callApi(commit, VERSION)))
        .containsExactly(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void acceptsIdOfRecreatedTopicAtOnce() {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    client.callApi(createCommit(1, topicId), VERSION);
    Uuid newId = recreateTopic();

    assertThat(GroupCluster.listErrors(client.callApi(createCommit(2, newId), VERSION)))
        .containsExactly(Errors.NONE);
  }

  private Uuid createTopic() {
    return TopicUuids.toUuid(cluster.createTopic(TOPIC, 1).getTopicId());
  }

  private void deleteTopic() {
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
  }

  private Uuid recreateTopic() {
    deleteTopic();
    return createTopic();
  }

  private static OffsetCommitRequestData createCommit(long offset, Uuid... topicIds) {
    var partitions = List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset));
    return new OffsetCommitRequestData()
        .setGroupId(GroupCluster.GROUP)
        .setTopics(
            Stream.of(topicIds)
                .map(id -> new OffsetCommitRequestTopic().setTopicId(id).setPartitions(partitions))
                .toList());
  }
}
