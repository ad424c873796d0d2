package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A static member joins the next coordinator while its first one is paused. */
class AbsentTopicFailoverTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void keepsStaticMemberOfExistingTopic() {
    cluster.createTopic(TOPIC, 1);

    assertThat(sendHeartbeatAfterPause(1)).isEqualTo(Errors.NONE);
  }

  /** Without an offset session, no shard shows which coordinator has the outdated members. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsStaticMemberOfAbsentTopic() {
    Errors error = sendHeartbeatAfterPause(0);

    assertAll(() -> assertThat(error).isNotEqualTo(Errors.FENCED_INSTANCE_ID));
  }

  private Errors sendHeartbeatAfterPause(int rangeCount) {
    var member = new ClassicMember(cluster, JAVA, TOPIC, "instance");
    member.takeRanges(TOPIC, rangeCount);
    var process = cluster.getCoordinator().getMachine().getProcess();
    process.setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    member.reconnect(JAVA);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    member.memberId = "";
    member.takeRanges(TOPIC, rangeCount);
    process.setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    member.reconnect(JAVA);
    return member.sendHeartbeat();
  }
}
