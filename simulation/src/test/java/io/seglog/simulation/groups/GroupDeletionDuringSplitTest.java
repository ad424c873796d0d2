package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.ShardIntervals;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ShardInfo;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupDeletionDuringSplitTest {
  private final GroupCluster cluster = new GroupCluster(3);

  /** A remaining marker would start a new group at the first record, despite {@code latest}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30})
  void deletesResetMarkersOfBothHalves(int splitDelayMillis) {
    ShardInfo shard = requireNonNull(cluster.brokers.getShardMap().findShard(0));
    int middleHash = ShardIntervals.computeMiddleHash(shard);
    List<String> topics =
        List.of(findName(0, middleHash), findName(middleHash + 1, shard.getLastHash()));
    topics.forEach(topic -> cluster.createTopic(topic, 1));
    ClassicMember member = startReader(topics);
    topics.forEach(
        topic -> cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(topic, callback)));
    cluster.simulator.runFor(Duration.ofSeconds(6));
    member.leaveGroup();
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(5), Duration.ofMillis(6));

    cluster.simulator.schedule(
        Duration.ofMillis(splitDelayMillis), () -> cluster.admin.splitShard(shard, _ -> {}));
    var response =
        (DeleteGroupsResponseData)
            member.client.callApi(
                new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP)), 2);
    cluster.runUntil(() -> cluster.brokers.getShardMap().listShards().size() == 5);

    assertThat(response.results()).allMatch(result -> result.errorCode() == 0);
    topics.forEach(topic -> cluster.createTopic(topic, 1));
    ClassicMember newMember = startReader(topics);
    assertThat(topics)
        .map(topic -> ClassicMember.fetchOffset(newMember.client, topic, 5))
        .containsOnly(-1L);
  }

  private ClassicMember startReader(List<String> topics) {
    var subscription = new ConsumerPartitionAssignor.Subscription(topics);
    var member =
        new ClassicMember(
            cluster,
            JAVA,
            Utils.toArray(ConsumerProtocol.serializeSubscription(subscription, (short) 0)));
    member.joinGroup();
    var assignment =
        new ConsumerPartitionAssignor.Assignment(
            topics.stream().map(topic -> new TopicPartition(topic, 0)).toList());
    assertThat(
            member
                .syncGroup(Utils.toArray(ConsumerProtocol.serializeAssignment(assignment)))
                .errorCode())
        .isZero();
    return member;
  }

  private static String findName(int firstHash, int lastHash) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "topic-" + index)
        .filter(
            name -> TopicNames.hashName(name) >= firstHash && TopicNames.hashName(name) <= lastHash)
        .findFirst()
        .orElseThrow();
  }
}
