package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator that is short of memory delays a group, but does not fail it permanently. */
class GroupMemoryPressureTest {
  private final GroupCluster cluster = new GroupCluster(1, 3, "256KiB");

  /** The group is too large for the reserved quarter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignsNewTopicAfterOtherGroupsHaveFreedMemory(boolean usesPattern) {
    List<String> topics = List.of("orders-0", "orders-1");
    cluster.createTopic("other", 1);
    cluster.createTopic(topics.getFirst(), 150);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    ConsumerGroupHeartbeatRequestData heartbeat =
        usesPattern
            ? GroupRequests.createJoin().setSubscribedTopicRegex("orders-.*")
            : GroupRequests.createJoin().setSubscribedTopicNames(topics);
    assertThat(sendHeartbeats(client, heartbeat, 5)).isOne();
    var commits = new ArrayList<GroupCommitRequest>();
    for (int index = 0; index < 60; index++) {
      if (getCoordinatorId("idle-" + index) == getCoordinatorId(GroupCluster.GROUP)) {
        commits.add(createCommit("idle-" + index, List.of("other")));
        cluster.callMethod(GroupMethods.COMMIT_OFFSETS, commits.getLast());
      }
      if (cluster.getCoordinatorMetric("group_memory_bytes") > 200 << 10) {
        break;
      }
    }
    cluster.createTopic(topics.getLast(), 150);

    for (int round = 0; round < 15; round++) {
      commits.forEach(commit -> cluster.callMethod(GroupMethods.COMMIT_OFFSETS, commit));
      assertThat(sendHeartbeats(client, heartbeat, 3)).isOne();
    }
    assertThat(sendHeartbeats(client, heartbeat, 45)).isEqualTo(2);
  }

  @Test
  void refusesGroupsAtStateLimitUntilOthersAreUnloaded() {
    long stateBytes = 1 << 20;
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      broker.setSettings(
          broker
              .getSettings()
              .withValue(BrokerSettings.STATE_BYTES, stateBytes)
              .withValue(GroupSettings.MEMORY_BYTES, "64MiB"));
      broker.restartProcess();
      cluster.runUntil(broker::isReady);
    }
    cluster.createTopic("events", 20);
    int refusedCount = 0;

    for (int index = 0; index < 600; index++) {
      String group = "group-" + index;
      if (getCoordinatorId(group) == getCoordinatorId(GroupCluster.GROUP)) {
        var commit = createCommit(group, List.of("events"));
        refusedCount +=
            GroupCluster.findError(cluster.callMethod(GroupMethods.COMMIT_OFFSETS, commit))
                    .isPresent()
                ? 1
                : 0;
        assertThat(cluster.getCoordinatorMetric("state_bytes")).isLessThan(stateBytes * 9 / 8);
      }
    }

    assertThat(refusedCount).isPositive();
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(
            GroupCluster.findError(
                cluster.callMethod(
                    GroupMethods.COMMIT_OFFSETS,
                    createCommit(GroupCluster.GROUP, List.of("events")))))
        .isEmpty();
  }

  @Test
  void deletesGroupWithMoreTopicsThanCachedCommitOrders() {
    commitToManyTopics();

    assertThat(sendDeletion(createDeletion()).hasErrorCode(ErrorCode.STALE_EPOCH)).isTrue();
    assertThat(sendDeletion(createDeletion()).isSuccess()).isTrue();
    assertThat(cluster.fetchOffsets("events-0")).isEmpty();
  }

  @Test
  void refusesRetriedDeletionThatPrecedesCommit() {
    commitToManyTopics();
    GroupName firstDeletion = createDeletion();
    sendDeletion(firstDeletion);
    assertThat(sendDeletion(firstDeletion).hasErrorCode(ErrorCode.STALE_EPOCH)).isTrue();
    GroupName delayedDeletion = createDeletion();
    cluster.sendCommit(null, "events-0", 2);

    assertThat(sendDeletion(delayedDeletion).hasErrorCode(ErrorCode.STALE_EPOCH)).isTrue();
    assertThat(sendDeletion(delayedDeletion).hasErrorCode(ErrorCode.STALE_EPOCH)).isTrue();
    assertThat(cluster.fetchOffsets("events-0")).containsExactly(2L);
  }

  private void commitToManyTopics() {
    List<String> topics = IntStream.range(0, 60).mapToObj(index -> "events-" + index).toList();
    topics.forEach(topic -> cluster.createTopic(topic, 1));
    assertThat(
            GroupCluster.findError(
                cluster.callMethod(
                    GroupMethods.COMMIT_OFFSETS, createCommit(GroupCluster.GROUP, topics))))
        .isEmpty();
  }

  private GroupName createDeletion() {
    return GroupName.newBuilder()
        .setGroup(GroupCluster.GROUP)
        .setSendTime(
            cluster
                .callMethod(
                    GroupMethods.COMMIT_OFFSETS, createCommit(GroupCluster.GROUP, List.of()))
                .getValue()
                .getSendTime())
        .build();
  }

  private Result<Empty> sendDeletion(GroupName deletion) {
    return cluster.callMethod(GroupMethods.DELETE_GROUP, deletion);
  }

  private int getCoordinatorId(String group) {
    return cluster.getGroupService().getLocator().findCoordinator(group).getValue().getBrokerId();
  }

  private static GroupCommitRequest createCommit(String group, List<String> topics) {
    var commit = GroupCommitRequest.newBuilder().setGroup(group);
    topics.forEach(
        topic -> commit.addTopicsBuilder().setTopic(topic).addOffsetsBuilder().setOffset(1));
    return commit.build();
  }

  /** Sends a heartbeat each second, and returns the count of assigned topics. */
  private int sendHeartbeats(
      SimulatedKafkaClient client, ConsumerGroupHeartbeatRequestData heartbeat, int count) {
    for (int index = 0; index < count; index++) {
      var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
      assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
      heartbeat.setMemberEpoch(response.memberEpoch()).setTopicPartitions(null);
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
    return cluster
        .describeConsumerGroup()
        .members()
        .getFirst()
        .assignment()
        .topicPartitions()
        .size();
  }
}
