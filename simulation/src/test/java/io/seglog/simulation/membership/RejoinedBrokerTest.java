package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gossip can report the loss of a wiped broker's old disk before it reports the new one. */
class RejoinedBrokerTest {
  @Test
  void decommissionDuringRejoinRemovesNewDisk() {
    var fixture = new ClusterFixture(5, settings -> settings);
    fixture.awaitHealth();
    SimulatedBroker wiped = fixture.cluster.getBrokers().getLast();
    List<Membership> views =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(wiped))
            .map(broker -> broker.findMembership().orElseThrow())
            .toList();
    BrokerIdentity oldIdentity = wiped.findMembership().orElseThrow().getLocalMember().identity();
    wiped.getMachine().killProcess();
    fixture.cluster.getOperator().startAction(wiped, ManageBrokerRequest.Action.DECLARE_LOST);
    fixture.waitUntil(() -> views.stream().allMatch(view -> view.isLost(oldIdentity)));
    fixture.waitUntil(() -> fixture.cluster.getOperator().completeActions().isEmpty());
    wiped.wipeDisk();
    wiped.startIfStopped();
    fixture.simulator.runUntil(() -> wiped.findMembership().isPresent(), Duration.ofMinutes(1));
    BrokerIdentity newIdentity = wiped.findMembership().orElseThrow().getLocalMember().identity();

    fixture.decommissionBroker(wiped);

    assertThat(views).anyMatch(view -> view.isLost(newIdentity));
  }
}
