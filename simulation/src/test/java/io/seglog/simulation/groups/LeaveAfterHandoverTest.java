package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.simulation.SimulatedKafkaClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A closing member of Java or librdkafka does not repeat a refused leave. */
class LeaveAfterHandoverTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);
  private @Nullable String instanceId = "instance";

  @Test
  void admitsRestartedStaticMember() {
    assertThat(restartMember(startMember())).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsRestartedStaticMemberThatLeftOnFormerCoordinator() {
    SimulatedKafkaClient client = startMember();
    cluster.drainCoordinator();

    assertThat(restartMember(client)).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsRestartedStaticMemberAfterSessionOfPredecessorWithoutLeave() {
    startMember();
    cluster.drainCoordinator();
    SimulatedKafkaClient client = cluster.connectKafkaClient(JAVA);

    assertThat(sendHeartbeat(client, "second", GroupMethods.JOIN_EPOCH))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    cluster.simulator.runFor(Duration.ofSeconds(31));
    assertThat(sendHeartbeat(client, "second", GroupMethods.JOIN_EPOCH)).isEqualTo(Errors.NONE);
  }

  /** A client repeats its join with the same member id if the response is lost. */
  @Test
  void admitsStaticMemberThatRepeatsItsJoin() {
    SimulatedKafkaClient client = startMember();

    for (int count = 0; count < 3; count++) {
      assertThat(sendHeartbeat(client, "first", GroupMethods.JOIN_EPOCH))
          .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      cluster.simulator.runFor(Duration.ofSeconds(11));
    }
    assertThat(sendHeartbeat(client, "first", GroupMethods.JOIN_EPOCH)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesInstanceIdOfMemberThatReachedNextCoordinator() {
    startMember();
    cluster.drainCoordinator();
    int epoch = cluster.describeConsumerGroup().members().getFirst().memberEpoch();
    assertThat(sendHeartbeat(cluster.connectKafkaClient(JAVA), "first", epoch))
        .isEqualTo(Errors.NONE);

    assertThat(sendHeartbeat(cluster.connectKafkaClient(JAVA), "second", GroupMethods.JOIN_EPOCH))
        .isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
  }

  @Test
  void refusesDelayedLeaveOfMemberThatJoinedNextCoordinator() {
    instanceId = null;
    SimulatedKafkaClient delayed = startMember();
    cluster.drainCoordinator();
    sendHeartbeat(cluster.connectKafkaClient(JAVA), "first", GroupMethods.JOIN_EPOCH);

    assertThat(sendHeartbeat(delayed, "first", GroupMethods.LEAVE_EPOCH))
        .isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.describeGroup().getMembersList()).hasSize(1);
  }

  @Test
  void removesDynamicMemberThatLeftOnFormerCoordinator() {
    instanceId = null;
    SimulatedKafkaClient client = startMember();
    cluster.drainCoordinator();

    assertThat(sendHeartbeat(client, "first", GroupMethods.LEAVE_EPOCH)).isEqualTo(Errors.NONE);
    assertThat(cluster.describeGroup().getMembersList()).isEmpty();
  }

  @Test
  void removesClassicJavaMemberThatLeftOnSecondOfThreeCoordinators() {
    cluster.createTopic(TOPIC, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.drainCoordinator();
    member.reconnect(JAVA);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    cluster.drainCoordinator();

    member.leaveGroup();

    assertThat(cluster.describeGroup().getMembersList()).isEmpty();
  }

  private SimulatedKafkaClient startMember() {
    cluster.createTopic(TOPIC, 1);
    SimulatedKafkaClient client = cluster.connectKafkaClient(JAVA);
    sendHeartbeat(client, "first", GroupMethods.JOIN_EPOCH);
    return client;
  }

  private Errors restartMember(SimulatedKafkaClient client) {
    sendHeartbeat(client, "first", LEAVE_GROUP_STATIC_MEMBER_EPOCH);
    return sendHeartbeat(cluster.connectKafkaClient(JAVA), "second", GroupMethods.JOIN_EPOCH);
  }

  private Errors sendHeartbeat(SimulatedKafkaClient client, String memberId, int epoch) {
    ConsumerGroupHeartbeatRequestData request =
        GroupRequests.createJoin()
            .setMemberId(memberId)
            .setMemberEpoch(epoch)
            .setInstanceId(instanceId)
            .setSubscribedTopicNames(List.of(TOPIC));
    return Errors.forCode(
        ((ConsumerGroupHeartbeatResponseData) client.callApi(request, 1)).errorCode());
  }
}
