package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupCopyTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  @Test
  void restoresNoMemberWhoseLeaveWasAcknowledged() {
    var leaver = new ClassicMember(cluster, JAVA, TOPIC);
    var stayer = new ClassicMember(cluster, JAVA, TOPIC);
    leaver.client.sendRequest(leaver.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofMillis(100));
    stayer.joinGroup();
    leaver.awaitJoin();
    leaver.syncGroup(ClassicMember.encodeAssignment(TOPIC, 1));
    cluster.simulator.runFor(Duration.ofSeconds(6));

    leaver.leaveGroup();
    cluster.getCoordinator().getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    stayer.reconnect(JAVA);
    assertThat(stayer.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }
}
