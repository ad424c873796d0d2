package io.seglog.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The gauge of the alert SeglogRecoveryBlocked. */
class BlockedRecoveryGaugeTest {
  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);

  @Test
  void countsSegmentWithoutAnyLiveReplica() {
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().killProcess());
    fixture.runSeconds(60);
    assertThat(countBlockedRecoveries(replicas)).isEqualTo(1);

    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(30);

    assertThat(countBlockedRecoveries(List.of())).isZero();
  }

  private long countBlockedRecoveries(List<SimulatedBroker> stoppedBrokers) {
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !stoppedBrokers.contains(broker))
        .mapToLong(broker -> ClusterFixture.getMetric(broker, "replication_blocked_recoveries"))
        .sum();
  }
}
