package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader of a segment with two replicas loses its copy, and the follower has every record. */
class TwoReplicaRecoveryTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final SimulatedBroker third = fixture.cluster.getBrokers().getLast();

  @Test
  @ExpectedToFail("the lost replica's broker id excludes its new disk from the second copy")
  void resumesAfterLeaderRejoinsWithEmptyDisk() {
    third.getMachine().getDisk().limitFreeBytes(12 << 20);
    SimulatedBroker leader = openSegment();

    leader.getMachine().cutPower();
    fixture.runSeconds(10);
    declareLost(leader);
    leader.wipeDisk();
    leader.startIfStopped();

    verifyAppend();
  }

  @Test
  @ExpectedToFail("the second copy needs a broker outside the replica set")
  void resumesAfterLeaderRestartsWithDamagedRecord() throws IOException {
    fixture.loseBrokers(List.of(third));
    SimulatedBroker leader = openSegment();

    leader.getMachine().cutPower();
    ClusterFixture.damageRecord(leader, 1);
    leader.startIfStopped();

    verifyAppend();
  }

  private SimulatedBroker openSegment() {
    fixture.runSeconds(30);
    fixture.appendRecords(3);
    fixture.runSeconds(2);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    assertThat(replicas).hasSize(2);
    return replicas.getFirst();
  }

  private void declareLost(SimulatedBroker broker) {
    fixture.<ManageBrokerResponse>requireSuccess(callback ->
        fixture.admin.manageBroker(
            broker.getId(), ManageBrokerRequest.Action.DECLARE_LOST, callback));
  }

  private void verifyAppend() {
    fixture.runSeconds(60);
    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    fixture.verifyRecords(TOPIC);
  }
}
