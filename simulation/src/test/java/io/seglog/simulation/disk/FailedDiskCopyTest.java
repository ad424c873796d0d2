package io.seglog.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A running broker whose disk is failed or hung holds no usable copy, even if its stores are idle.
 */
class FailedDiskCopyTest {
  @ParameterizedTest(name = "hung={0}")
  @ValueSource(booleans = {false, true})
  void reportsMissingCopyAtOnceAndRepairsOnlyLastCopyEarly(boolean hung) {
    var fixture = new ClusterFixture(7, settings -> settings);
    fixture.appendRecords(20);
    fixture.awaitHealth();
    List<SimulatedBroker> replicas = fixture.listReplicas(fixture.listSegments().getFirst());
    SimulatedBroker failed = replicas.getFirst();
    if (hung) {
      failed.getMachine().getDisk().setHung(true);
    } else {
      failed.getMachine().getDisk().setErrorProbabilities(1, 1);
    }
    fixture.runSeconds(40);

    assertThat(fixture.getHealth().getCounts().getUnderReplicatedCount()).isPositive();
    assertThat(fixture.listReplicas(fixture.listSegments().getFirst())).isEqualTo(replicas);

    replicas.get(1).getMachine().cutPower();
    fixture.runSeconds(40);

    assertThat(fixture.listReplicas(fixture.listSegments().getFirst()))
        .anyMatch(broker -> !replicas.contains(broker));
  }
}
