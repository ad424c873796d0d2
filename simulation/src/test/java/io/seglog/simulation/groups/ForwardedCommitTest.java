package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** KafkaJS joins again after {@code NOT_COORDINATOR}, and otherwise never changes its broker. */
class ForwardedCommitTest {
  private static final String TOPIC = "clicks";
  private static final String LIBRARY = "unnamed";
  private static final int KAFKAJS_VERSION = 5;

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 4, "64MiB");
  private final ClassicMember member = new ClassicMember(cluster, LIBRARY, TOPIC);

  @BeforeEach
  void joinGroup() {
    cluster.createTopic(TOPIC, 1);
    member.takeRanges(TOPIC, 1);
    assertThat(commitOffset(member.client, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsKafkaJsCommitAtFormerCoordinator() {
    SimulatedBroker former = cluster.drainCoordinator();
    assertThat(cluster.describeGroup().getCoordinatorId()).isNotEqualTo(former.getId());
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);

    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);

    cluster.setState(former, BrokerState.ACTIVE);
    assertThat(commitOffset(member.client, 3)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(3L);
  }

  @Test
  void acceptsPipelinedCommitsInOrderWhileGroupMoves() {
    cluster.getCoordinator().findMembership().orElseThrow().setLocalState(BrokerState.DRAINING);
    for (int offset = 2; offset <= 100; offset++) {
      member.client.sendRequest(member.createCommit(TOPIC, offset), KAFKAJS_VERSION);
      cluster.simulator.runFor(Duration.ofMillis(10));
    }

    for (int offset = 2; offset <= 100; offset++) {
      assertThat(GroupCluster.listErrors(member.client.awaitResponse().orElseThrow()))
          .containsExactly(Errors.NONE);
    }
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(100L);
  }

  /** sarama 1.22 finds its new coordinator only by this error. */
  @Test
  void refusesCommitOfOtherUnnamedLibrary() {
    cluster.drainCoordinator();

    assertThat(GroupCluster.listErrors(member.client.callApi(member.createCommit(TOPIC, 2), 2)))
        .containsExactly(Errors.NOT_COORDINATOR);
  }

  @Test
  void makesMemberLeaveDecommissioningBroker() {
    cluster.setState(cluster.getCoordinator(), BrokerState.DECOMMISSIONING);

    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCommitOfEarlierConnection(boolean movesCoordinator) {
    SimulatedKafkaClient delayed = member.reconnect(LIBRARY);
    assertThat(commitOffset(member.client, 10)).isEqualTo(Errors.NONE);
    if (movesCoordinator) {
      cluster.drainCoordinator();
    }

    delayed.sendRequest(member.createCommit(TOPIC, 5), KAFKAJS_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  /** The commit has the current generation, which a follower keeps when it joins again. */
  @Test
  void refusesCommitAtBrokerOfEarlierJoin() {
    SimulatedBroker former = cluster.drainCoordinator();
    SimulatedKafkaClient delayed = member.reconnect(LIBRARY);
    member.takeRanges(TOPIC, 1);
    assertThat(commitOffset(member.client, 10)).isEqualTo(Errors.NONE);

    assertThat(commitOffset(delayed, 5)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    cluster.setState(former, BrokerState.ACTIVE);
    assertThat(commitOffset(delayed, 5)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @Test
  void acceptsLeaveAtFormerCoordinator() {
    cluster.drainCoordinator();

    assertThat(leaveGroup(member.client)).isEqualTo(Errors.NONE);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void refusesLeaveAtBrokerOfEarlierJoin() {
    cluster.drainCoordinator();
    SimulatedKafkaClient delayed = member.reconnect(LIBRARY);
    member.takeRanges(TOPIC, 1);

    assertThat(leaveGroup(delayed)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  private Errors leaveGroup(SimulatedKafkaClient client) {
    var identity = new LeaveGroupRequestData.MemberIdentity().setMemberId(member.memberId);
    var request =
        new LeaveGroupRequestData().setGroupId(GroupCluster.GROUP).setMembers(List.of(identity));
    return Errors.forCode(((LeaveGroupResponseData) client.callApi(request, 3)).errorCode());
  }

  private Errors commitOffset(SimulatedKafkaClient client, long offset) {
    return GroupCluster.listErrors(
            client.callApi(member.createCommit(TOPIC, offset), KAFKAJS_VERSION))
        .getFirst();
  }
}
