package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GroupRecoveryTest {
  private static final String TOPIC = "clicks";

  private final RecoveryFixture fixture = new RecoveryFixture(1, 9);

  /** The surviving log has the member, and a topic entry that would validate it. */
  @Test
  void restoresNoMemberWhoseLeaveIsInLostLog() {
    fixture.createTopic(TOPIC, 1, Map.of());
    int epoch = sendHeartbeat(GroupMethods.JOIN_EPOCH).getValue().getEpoch();
    fixture.runSeconds(1);
    epoch = sendHeartbeat(epoch).getValue().getEpoch();
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    assertThat(sendHeartbeat(GroupMethods.LEAVE_EPOCH).isSuccess()).isTrue();
    fixture.destroyRaftFiles(majority);
    fixture.cluster.getBrokers().stream()
        .filter(broker -> !majority.contains(broker))
        .forEach(SimulatedBroker::restartProcess);
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    assertThat(sendHeartbeat(epoch))
        .matches(result -> result.hasErrorCode(ErrorCode.UNKNOWN_MEMBER));
    assertThat(sendHeartbeat(GroupMethods.JOIN_EPOCH).isSuccess()).isTrue();
  }

  private Result<GroupHeartbeatResponse> sendHeartbeat(int epoch) {
    var request =
        GroupHeartbeatRequest.newBuilder()
            .setGroup("billing")
            .setMemberId("member")
            .setEpoch(epoch)
            .setRebalanceTimeoutMillis(60_000)
            .addTopics(TOPIC)
            .build();
    return fixture.simulator.awaitResult(callback ->
        fixture
            .client
            .getControlClient()
            .call(GroupMethods.HEARTBEAT, request, TimeUnit.SECONDS.toNanos(20), callback));
  }
}
