package io.seglog.simulation.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A producer was idle while its range's leader was decommissioned and its host switched off. */
class VanishedLeaderRouteTest {
  @Test
  void appendsWithoutPauseAfterDecommission() {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.appendRecords(1);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    fixture.decommissionBroker(leader);
    fixture.simulator.getNetwork().isolateHost(leader.getMachine().getHostName());

    long startNanos = fixture.simulator.getNanoTime();
    fixture.appendRecords(1);
    Duration latency = Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos);

    assertAll(() -> assertThat(latency).isLessThan(Duration.ofMillis(250)));
  }
}
