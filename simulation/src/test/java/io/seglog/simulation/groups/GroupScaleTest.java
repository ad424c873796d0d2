package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listings and patterns beyond a limit are complete, or fail. */
class GroupScaleTest {
  @Test
  void listsGroupsBeyondFirstPageOfEntries() {
    var cluster = new GroupCluster(1, 3, "1GiB");
    var commit = GroupCommitRequest.newBuilder();
    for (int index = 0; index < 100; index++) {
      cluster.createTopic("topic-" + index, 1);
      commit.addTopicsBuilder().setTopic("topic-" + index).addOffsetsBuilder().setOffset(1);
    }
    int groupCount = 505;
    for (int index = 0; index < groupCount; index++) {
      assertThat(
              GroupCluster.findError(
                  cluster.callMethod(
                      GroupMethods.COMMIT_OFFSETS, commit.setGroup("team-" + index).build())))
          .isEmpty();
    }

    assertThat(
            cluster.brokers.getBrokers().stream()
                .flatMap(broker -> listGroups(cluster, broker).groups().stream()))
        .hasSize(groupCount);
  }

  @Test
  void refusesKafkaListingWhileShardIsUnavailable() {
    var cluster = new GroupCluster(3);
    List<SimulatedBroker> brokers = cluster.brokers.getBrokers();
    brokers.stream().skip(1).forEach(broker -> broker.getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(Errors.forCode(listGroups(cluster, brokers.getFirst()).errorCode()))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void refusesPatternThatExceedsMemoryAndAdmitsOtherGroups() {
    var cluster = new GroupCluster(1, 3, "256KiB");
    for (int index = 0; index < 60; index++) {
      cluster.createTopic("events-" + index, 12);
    }
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicRegex("events-.*");
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(3));

    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    for (int index = 0; index < 9; index++) {
      cluster.addMember("team-" + index, List.of("events-0")).awaitRangeCount(12);
    }
  }

  /** 60 topics fit until their ranges are known, and 100 never do. */
  @ParameterizedTest
  @ValueSource(ints = {60, 100})
  void refusesSubscriptionWhoseTopicsExceedMemory(int topicCount) {
    var cluster = new GroupCluster(1, 3, "256KiB");
    List<String> topics =
        IntStream.range(0, topicCount).mapToObj(index -> "events-" + index).toList();
    topics.forEach(topic -> cluster.createTopic(topic, 12));
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(topics);
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(3));

    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
  }

  @Test
  void refusesClassicAssignmentThatWouldOmitTopicsForLackOfMemory() {
    var cluster = new GroupCluster(1, 3, "256KiB");
    List<String> topics = IntStream.range(0, 60).mapToObj(index -> "events-" + index).toList();
    topics.forEach(topic -> cluster.createTopic(topic, 12));
    var member =
        new ClassicMember(
            cluster,
            JAVA,
            Utils.toArray(
                ConsumerProtocol.serializeSubscription(
                    new ConsumerPartitionAssignor.Subscription(topics))));
    member.joinGroup();

    SyncGroupResponseData response =
        member.syncGroup(ClassicMember.encodeAssignment("events-0", 12));

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
  }

  private static ListGroupsResponseData listGroups(GroupCluster cluster, SimulatedBroker broker) {
    return (ListGroupsResponseData)
        cluster.connectKafkaClient(broker, JAVA).callApi(new ListGroupsRequestData(), 4);
  }
}
