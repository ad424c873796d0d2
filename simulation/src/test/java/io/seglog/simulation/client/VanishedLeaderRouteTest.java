package io.seglog.simulation.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer was idle while its range's leader was decommissioned and its host switched off. */
class VanishedLeaderRouteTest {
  /** A producer closes its connection after 120 idle seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 125})
  void appendsWithoutPauseAfterDecommission(int idleSeconds) {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.appendRecords(1);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    fixture.runSeconds(idleSeconds);
    fixture.decommissionBroker(leader);
    fixture.simulator.getNetwork().isolateHost(leader.getMachine().getHostName());
    if (idleSeconds > 0) {
      // The broker for lookups may be the removed one too. This leaves the producer's route.
      fixture.getHealth();
    }

    long startNanos = fixture.simulator.getNanoTime();
    fixture.appendRecords(1);
    Duration latency = Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos);

    assertAll(() -> assertThat(latency).isLessThan(Duration.ofMillis(250)));
  }
}
