package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerState;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;

class RestoredBrokerStateTest {
  @Test
  void keepsActivationAfterGracefulStopAndRestoreOfDrainedDirectory() {
    var fixture = new ClusterFixture(4, settings -> settings);
    SimulatedBroker broker = fixture.cluster.getBrokers().getLast();
    Membership membership = broker.findMembership().orElseThrow();
    membership.setLocalState(BrokerState.DRAINING);
    fixture.runSeconds(2);
    SimulatedDisk.Snapshot backup = broker.getMachine().getDisk().createSnapshot();
    membership.setLocalState(BrokerState.ACTIVE);
    membership.setLocalState(BrokerState.STOPPING);
    fixture.runSeconds(2);
    broker.getMachine().killProcess();

    broker.getMachine().getDisk().restoreSnapshot(backup);
    broker.startIfStopped();
    fixture.waitUntil(broker::isReady);

    assertThat(broker.findMembership().orElseThrow().getLocalMember().state())
        .isEqualTo(BrokerState.ACTIVE);
  }
}
