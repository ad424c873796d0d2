package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeLag;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TrimRange;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What Kafka clients commit and read back. */
class KafkaOffsetsTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(5);
  private final TopicInfo topic = cluster.createTopic(TOPIC, 2);
  private final SimulatedKafkaClient client = cluster.connectKafkaClient();

  /** A consumer would validate its position against the epoch, and restart or wait for ever. */
  @ParameterizedTest
  @CsvSource({"0, -1", "1, 1", "500, -1"})
  void reportsOnlyLeaderEpochThatRecordCanHave(int committedEpoch, int expectedEpoch) {
    cluster.appendRecords(TOPIC, 0, 1);
    assertThat(commitPartitions(createPartition(0, 1).setCommittedLeaderEpoch(committedEpoch)))
        .containsExactly(Errors.NONE);

    assertThat(fetchPartition().committedLeaderEpoch()).isEqualTo(expectedEpoch);
  }

  @Test
  void storesExistingPartitionsOfCommitThatNamesAbsentOne() {
    assertThat(
            commitPartitions(createPartition(0, 7), createPartition(2, 8), createPartition(-1, 9)))
        .containsExactly(
            Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(7L);

    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, 3, Map.of(), Set.of(), callback));
    assertThat(commitPartitions(createPartition(2, 8))).containsExactly(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(7L, 8L);
  }

  @Test
  void storesPipelinedCommitsInOrderAfterTopicIsRecreated() {
    commitPartitions(createPartition(0, 100));
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 1);

    for (int offset = 1; offset <= 3; offset++) {
      client.sendRequest(GroupCluster.createKafkaCommit(TOPIC, createPartition(0, offset)), 8);
    }
    for (int offset = 1; offset <= 3; offset++) {
      assertThat(GroupCluster.listErrors(client.awaitResponse().orElseThrow()))
          .containsExactly(Errors.NONE);
    }
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(3L);
  }

  /** The next owner of a range must see every commit that its last owner was allowed to make. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersFetchAfterAdmittedCommitOfRemovedMember(boolean usesKafkaFetch) {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(2);
    assertThat(member.commitOffset(1).isSuccess()).isTrue();
    GroupCoordinator coordinator = cluster.getGroupService().getLocalCoordinator();
    var commit = GroupCommitRequest.newBuilder().setGroup(GroupCluster.GROUP);
    commit
        .getMemberBuilder()
        .setMemberId(member.assignment.memberId())
        .setEpoch(cluster.describeConsumerGroup().members().getFirst().memberEpoch())
        .setSequence(100);
    CommittedOffset.Builder offset = commit.addTopicsBuilder().setTopic(TOPIC).addOffsetsBuilder();

    // A session sends one request at a time, so the second commit waits for the first.
    offset.setOffset(2);
    coordinator.commitOffsets(commit.build(), _ -> {});
    cluster.simulator.runFor(Duration.ofNanos(50_000));
    offset.setOffset(3);
    coordinator.commitOffsets(commit.build(), _ -> {});
    member.session.leaveGroup(() -> {});

    assertThat(
            usesKafkaFetch
                ? fetchPartition().committedOffset()
                : cluster.fetchOffsets(TOPIC).getFirst())
        .isEqualTo(3);
  }

  @Test
  void countsRetainedRecordsOfUncommittedRangeAsLag() {
    cluster.appendRecords(TOPIC, 0, 5);
    cluster.appendRecords(TOPIC, 1, 9);
    cluster
        .callMethod(
            ClientMethods.METADATA,
            Operation.newBuilder()
                .setTrimRange(
                    TrimRange.newBuilder()
                        .setRange(TopicId.fromKey(topic.getTopicId()).getRangeId(1).toKey())
                        .setStartOffset(2))
                .build())
        .getValue();
    commitPartitions(createPartition(0, 4));

    assertThat(cluster.describeGroup().getRangesList())
        .extracting(RangeLag::getLag)
        .containsExactly(1L, 7L);
  }

  /** aiokafka repeats a refused search at the same broker until its metadata is 5 minutes old. */
  @Test
  void findsStartOffsetThroughFormerLeader() {
    cluster.appendRecords(TOPIC, 0, 3);
    var request = new ListOffsetsRequestData().setReplicaId(-1);
    request
        .topics()
        .add(
            new ListOffsetsRequestData.ListOffsetsTopic()
                .setName(TOPIC)
                .setPartitions(
                    List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1))));

    assertThat(cluster.brokers.getBrokers())
        .map(broker ->
            (ListOffsetsResponseData)
                cluster.connectKafkaClient(broker, "aiokafka").callApi(request, 3))
        .map(response -> response.topics().getFirst().partitions().getFirst().offset())
        .containsOnly(3L);
  }

  private List<Errors> commitPartitions(OffsetCommitRequestPartition... partitions) {
    return GroupCluster.listErrors(
        client.callApi(GroupCluster.createKafkaCommit(TOPIC, partitions), 8));
  }

  private OffsetFetchResponseData.OffsetFetchResponsePartition fetchPartition() {
    var request = new OffsetFetchRequestData().setGroupId(GroupCluster.GROUP);
    request
        .topics()
        .add(
            new OffsetFetchRequestData.OffsetFetchRequestTopic()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0)));
    var response = (OffsetFetchResponseData) client.callApi(request, 7);
    return response.topics().getFirst().partitions().getFirst();
  }

  private static OffsetCommitRequestPartition createPartition(int index, long offset) {
    return new OffsetCommitRequestPartition().setPartitionIndex(index).setCommittedOffset(offset);
  }
}
