package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.simulation.SimulatedKafkaClient;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A closing KIP-848 member of Java or librdkafka does not repeat a refused leave. */
class LeaveAfterHandoverTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void admitsRestartedStaticMember() {
    assertThat(restartMember(startMember())).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void admitsRestartedStaticMemberThatLeftOnFormerCoordinator() {
    SimulatedKafkaClient client = startMember();
    cluster.drainCoordinator();

    assertThat(restartMember(client)).isEqualTo(Errors.NONE);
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

  private static Errors sendHeartbeat(SimulatedKafkaClient client, String memberId, int epoch) {
    ConsumerGroupHeartbeatRequestData request =
        GroupRequests.createJoin()
            .setMemberId(memberId)
            .setMemberEpoch(epoch)
            .setInstanceId("instance")
            .setSubscribedTopicNames(List.of(TOPIC));
    return Errors.forCode(
        ((ConsumerGroupHeartbeatResponseData) client.callApi(request, 1)).errorCode());
  }
}
