package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Empty;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A static member joins the next coordinator while its first one is paused. */
class AbsentTopicFailoverTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void keepsStaticMemberOfExistingTopic() {
    cluster.createTopic(TOPIC, 1);

    assertThat(sendHeartbeatAfterPause(1)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsStaticMemberOfAbsentTopic() {
    assertThat(sendHeartbeatAfterPause(0)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsStaticMemberOfTopicThatWasRecreatedDuringPause() {
    cluster.createTopic(TOPIC, 1);

    Errors error =
        sendHeartbeatAfterPause(
            1,
            () -> {
              cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
              cluster.createTopic(TOPIC, 1);
            });

    assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
  }

  /** A KIP-848 member's id changes only with a restart of its instance. */
  @Test
  void keepsKip848InstanceThatRestartedDuringPause() {
    var join =
        GroupRequests.createJoin()
            .setInstanceId("instance")
            .setSubscribedTopicNames(List.of(TOPIC));
    cluster.connectKafkaClient().callApi(join, 1);
    var process = cluster.getCoordinator().getMachine().getProcess();
    process.setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(sendKip848Heartbeat(join.duplicate().setMemberEpoch(-2))).isEqualTo(Errors.NONE);
    var joined =
        (ConsumerGroupHeartbeatResponseData)
            cluster.connectKafkaClient().callApi(join.setMemberId("restarted"), 1);
    assertThat(Errors.forCode(joined.errorCode())).isEqualTo(Errors.NONE);
    process.setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    var response =
        (ConsumerGroupHeartbeatResponseData)
            cluster.connectKafkaClient().callApi(join.setMemberEpoch(joined.memberEpoch()), 1);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsKip848InstanceWhosePredecessorLeftDuringPause() {
    var join =
        GroupRequests.createJoin()
            .setInstanceId("instance")
            .setSubscribedTopicNames(List.of(TOPIC));
    cluster.connectKafkaClient().callApi(join, 1);
    var process = cluster.getCoordinator().getMachine().getProcess();
    process.setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(sendKip848Heartbeat(join.duplicate().setMemberEpoch(-2))).isEqualTo(Errors.NONE);
    process.setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    join.setMemberId("restarted");
    assertThat(sendKip848Heartbeat(join)).isEqualTo(Errors.NONE);
    assertThat(sendKip848Heartbeat(join.setMemberId("duplicate")))
        .isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesReplacedInstance(boolean pausesWithTopic) {
    if (pausesWithTopic) {
      cluster.createTopic(TOPIC, 1);
    }
    var replaced = new ClassicMember(cluster, JAVA, TOPIC, "instance");
    replaced.takeRanges(TOPIC, 1);
    new ClassicMember(cluster, JAVA, TOPIC, "instance").restartStaticLeader(JAVA);
    var process = cluster.getCoordinator().getMachine().getProcess();
    process.setPaused(pausesWithTopic);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    process.setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    replaced.reconnect(JAVA);

    assertThat(replaced.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  private Errors sendKip848Heartbeat(ConsumerGroupHeartbeatRequestData request) {
    var response =
        (ConsumerGroupHeartbeatResponseData) cluster.connectKafkaClient().callApi(request, 1);
    return Errors.forCode(response.errorCode());
  }

  private Errors sendHeartbeatAfterPause(int rangeCount) {
    return sendHeartbeatAfterPause(rangeCount, () -> {});
  }

  private Errors sendHeartbeatAfterPause(int rangeCount, Runnable topicChange) {
    var member = new ClassicMember(cluster, JAVA, TOPIC, "instance");
    member.takeRanges(TOPIC, rangeCount);
    var process = cluster.getCoordinator().getMachine().getProcess();
    process.setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    member.reconnect(JAVA);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    topicChange.run();
    member.restartStaticLeader(JAVA);
    process.setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    member.reconnect(JAVA);
    return member.sendHeartbeat();
  }
}
