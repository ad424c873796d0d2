package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** A group changes its type while its classic members are in a rebalance, or need one. */
class ConversionRebalanceTest {
  private static final String TOPIC = "clicks";
  private static final String INSTANCE_ID = "static";
  private static final String COOPERATIVE_PROTOCOL = "cooperative-sticky";
  private static final int RANGE_COUNT = 6;

  private final GroupCluster cluster = new GroupCluster(3);
  private final ConsumerGroupHeartbeatRequestData heartbeat =
      GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC));

  ConversionRebalanceTest() {
    cluster.createTopic(TOPIC, RANGE_COUNT);
  }

  /** The rebalance waits for the member's former id, and the conversion for the rebalance. */
  @Test
  void completesJoinsWhenStaticMemberRestartsAsKip848DuringRebalance() {
    new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID).takeRanges(TOPIC, RANGE_COUNT);
    var waitingMember = new ClassicMember(cluster, JAVA, TOPIC);
    waitingMember.client.sendRequest(waitingMember.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(waitingMember.client.hasResponse()).isFalse();

    SimulatedKafkaClient client = cluster.connectKafkaClient();
    heartbeat.setInstanceId(INSTANCE_ID);
    for (int count = 0; count < 10; count++) {
      assertThat(sendHeartbeat(client)).isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    assertThat(waitingMember.client.hasResponse()).as("join response").isTrue();
  }

  @Test
  void returnsNoFatalErrorWhileClassicAssignmentHasUnknownRanges() {
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, RANGE_COUNT);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 2);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    Errors error = sendHeartbeat(cluster.connectKafkaClient());

    assertThat(error).isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  /** A Java member joins for a changed range count only if it computed the last assignment. */
  @Test
  void rebalancesForAddedRangeAfterStaticMemberRestartedAsClassic() {
    ClassicMember member = startMixedGroupAndStopStaticMember("range");
    var replacement = new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID);
    replacement.joinGroup();
    replacement.syncGroup(new byte[0]);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, RANGE_COUNT + 1, Map.of(), Set.of(), callback));
    cluster.simulator.runFor(Duration.ofSeconds(6));

    List<Errors> errors = List.of(member.sendHeartbeat(), replacement.sendHeartbeat());

    assertThat(errors).isSubsetOf(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
    assertThat(errors).contains(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void acceptsSyncWithProtocolOfJoinResponseAfterConversion() {
    startMixedGroupAndStopStaticMember(COOPERATIVE_PROTOCOL);
    var replacement = new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID);
    var join = replacement.createJoin();
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName(COOPERATIVE_PROTOCOL)
                .setMetadata(replacement.subscription));
    var joinResponse = (JoinGroupResponseData) replacement.client.callApi(join, 9);
    assertThat(Errors.forCode(joinResponse.errorCode())).isEqualTo(Errors.NONE);
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GroupCluster.GROUP)
            .setMemberId(joinResponse.memberId())
            .setGroupInstanceId(INSTANCE_ID)
            .setGenerationId(joinResponse.generationId())
            .setProtocolType(joinResponse.protocolType())
            .setProtocolName(joinResponse.protocolName());

    var response = (SyncGroupResponseData) replacement.client.callApi(sync, 5);

    Errors error = Errors.forCode(response.errorCode());
    assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void convertsGroupWhenStaticMemberRestartsAsKip848DuringItsRevocation() {
    ClassicMember member = startRevokingStaticMember();
    SimulatedKafkaClient client = cluster.connectKafkaClient();

    heartbeat.setInstanceId("other");
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    heartbeat.setInstanceId(INSTANCE_ID).setServerAssignor("unknown");
    assertThat(sendHeartbeat(client)).isNotEqualTo(Errors.NONE);
    assertThat(member.commitOffset(TOPIC, 1))
        .as("after joins that cannot replace it")
        .isEqualTo(Errors.NONE);

    heartbeat.setServerAssignor(null);
    assertThat(sendHeartbeat(client)).isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);
  }

  @Test
  void convertsGroupOnceClassicAssignmentHasNoUnknownRange() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT + 1);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    member.takeRanges(TOPIC, RANGE_COUNT);

    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);
  }

  @Test
  void withholdsUnrevokedRangesFromStaticMemberThatRestartedAsClassic() {
    var owner = new ClassicMember(cluster, JAVA, TOPIC);
    owner.takeRanges(TOPIC, RANGE_COUNT);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    heartbeat.setInstanceId(INSTANCE_ID);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);
    heartbeat.setMemberEpoch(-2);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);

    var replacement = new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID);
    replacement.joinGroup();

    assertThat(Errors.forCode(replacement.syncGroup(new byte[0]).errorCode()))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(owner.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(owner.commitOffset(TOPIC, 7)).isEqualTo(Errors.NONE);
    replacement.client.sendRequest(replacement.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(replacement.client.hasResponse()).as("before the owner's join").isFalse();
    owner.client.sendRequest(owner.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(replacement.client.hasResponse()).as("after the owner's join").isTrue();
    owner.awaitJoin();
    replacement.awaitJoin();
  }

  @Test
  void acceptsSyncWithSelectedProtocolAfterConversionToConsumerType() {
    var leader = new ClassicMember(cluster, JAVA, TOPIC);
    leader.protocolName = COOPERATIVE_PROTOCOL;
    leader.takeRanges(TOPIC, RANGE_COUNT);
    var follower = new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID);
    var join = follower.createJoin();
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName(COOPERATIVE_PROTOCOL)
                .setMetadata(follower.subscription));
    follower.client.sendRequest(join, 9);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    leader.takeRanges(TOPIC, RANGE_COUNT);
    var joinResponse = (JoinGroupResponseData) follower.client.awaitResponse().orElseThrow();
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GroupCluster.GROUP)
            .setMemberId(joinResponse.memberId())
            .setGenerationId(joinResponse.generationId())
            .setProtocolType(joinResponse.protocolType());
    var response =
        (SyncGroupResponseData) follower.client.callApi(sync.setProtocolName("range"), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(sendHeartbeat(cluster.connectKafkaClient())).isEqualTo(Errors.NONE);

    sync.setProtocolName(COOPERATIVE_PROTOCOL);
    response = (SyncGroupResponseData) follower.client.callApi(sync, 5);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    join.setMemberId(joinResponse.memberId());
    joinResponse = (JoinGroupResponseData) follower.client.callApi(join, 9);
    sync.setGenerationId(joinResponse.generationId()).setProtocolName(joinResponse.protocolName());
    response = (SyncGroupResponseData) follower.client.callApi(sync, 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    assertThat(response.protocolName()).isEqualTo("range");
  }

  @Test
  void rebalancesWhenStaticMemberRestartsAsClassicDuringItsRevocation() {
    startRevokingStaticMember();
    var replacement = new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID);
    replacement.protocolName = COOPERATIVE_PROTOCOL;

    replacement.joinGroup();

    assertThat(Errors.forCode(replacement.syncGroup(new byte[0]).errorCode()))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(replacement.takeRanges(TOPIC, RANGE_COUNT)).hasSize(RANGE_COUNT);
    replacement.restartStaticLeader(JAVA);
    assertThat(replacement.sendHeartbeat()).as("without a revocation").isEqualTo(Errors.NONE);
  }

  @Test
  void assignsOmittedRangeAfterStaticMemberRestartedAsKip848() {
    new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID).takeRanges(TOPIC, RANGE_COUNT - 1);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    heartbeat.setInstanceId(INSTANCE_ID);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);

    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);

    assertThat(response.assignment().topicPartitions().getFirst().partitions())
        .hasSize(RANGE_COUNT);
  }

  private ClassicMember startRevokingStaticMember() {
    var member = new ClassicMember(cluster, JAVA, TOPIC, INSTANCE_ID);
    member.protocolName = COOPERATIVE_PROTOCOL;
    List<TopicPartition> ownedRanges = member.takeRanges(TOPIC, RANGE_COUNT);
    member.subscription =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(
                new Subscription(List.of(TOPIC), null, ownedRanges)));
    member.takeRanges(TOPIC, 2);
    return member;
  }

  /** Returns a classic member that shares the ranges with a stopped static KIP-848 member. */
  private ClassicMember startMixedGroupAndStopStaticMember(String protocolName) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = protocolName;
    member.takeRanges(TOPIC, RANGE_COUNT);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    heartbeat.setInstanceId(INSTANCE_ID);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);
    assertThat(member.takeRanges(TOPIC, 0)).hasSize(RANGE_COUNT / 2);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);
    // This epoch leaves without releasing the ranges.
    heartbeat.setMemberEpoch(-2);
    assertThat(sendHeartbeat(client)).isEqualTo(Errors.NONE);
    return member;
  }

  private Errors sendHeartbeat(SimulatedKafkaClient client) {
    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    heartbeat.setMemberEpoch(response.memberEpoch());
    cluster.simulator.runFor(Duration.ofSeconds(2));
    return Errors.forCode(response.errorCode());
  }
}
