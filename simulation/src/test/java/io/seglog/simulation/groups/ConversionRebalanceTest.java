package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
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

    assertAll(() -> assertThat(waitingMember.client.hasResponse()).as("join response").isTrue());
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void returnsNoFatalErrorWhileClassicAssignmentHasUnknownRanges() {
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, RANGE_COUNT);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 2);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    Errors error = sendHeartbeat(cluster.connectKafkaClient());

    assertAll(() -> assertThat(error).isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS));
  }

  /** A Java member joins for a changed range count only if it computed the last assignment. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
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
    assertAll(() -> assertThat(errors).contains(Errors.REBALANCE_IN_PROGRESS));
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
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
    assertAll(() -> assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS));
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
