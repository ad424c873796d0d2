package io.seglog.simulation.network;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that clients reach, and whose links to the other brokers work in only one direction. */
class OneWayPartitionTest {
  private final ClusterFixture fixture = new ClusterFixture(6, settings -> settings);

  @ParameterizedTest(name = "inbound={0}")
  @ValueSource(booleans = {true, false})
  void anotherBrokerTakesTheRange(boolean inbound) {
    fixture.appendRecords(2);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    String leaderHost = leader.getMachine().getHostName();
    for (SimulatedBroker other : fixture.cluster.getBrokers()) {
      String host = other.getMachine().getHostName();
      if (!other.equals(leader)) {
        fixture
            .simulator
            .getNetwork()
            .blockLink(inbound ? host : leaderHost, inbound ? leaderHost : host);
      }
    }

    for (int i = 0; i < 20; i++) {
      fixture.sendRecord(TOPIC);
      fixture.simulator.runUntil(fixture::areAppendsComplete, Duration.ofSeconds(10));
      fixture.runSeconds(1);
    }

    assertThat(fixture.appendFailures).isEmpty();
    // Its own pings must not count as answers, or nobody would recover a segment that it proposed.
    assertThat(fixture.cluster.getBrokers())
        .filteredOn(broker -> !broker.equals(leader))
        .allMatch(broker -> ClusterFixture.getMetric(broker, "members_unreachable") == 1);
    fixture.verifyRecords(TOPIC);
  }
}
