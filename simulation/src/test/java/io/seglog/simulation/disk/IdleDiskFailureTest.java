package io.seglog.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the disk probe notices the failure, because nothing is written. */
class IdleDiskFailureTest {
  @ParameterizedTest
  @ValueSource(strings = {"FAILED", "HUNG"})
  void reportsDiskUntilItRecovers(String expectedHealth) {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1);
    fixture.runSeconds(30);
    SimulatedBroker failed = fixture.cluster.getBrokers().getFirst();
    SimulatedDisk disk = failed.getMachine().getDisk();
    disk.setHung(expectedHealth.equals("HUNG"));
    disk.setErrorProbabilities(expectedHealth.equals("FAILED") ? 1 : 0, 0);
    fixture.runSeconds(30);

    ClusterHealth health = fixture.getHealth();
    assertThat(health.getStopBlockersMap())
        .containsOnlyKeys(
            fixture.cluster.getBrokers().stream().skip(1).map(SimulatedBroker::getId).toList());
    assertThat(health.getProblemsList())
        .anyMatch(problem -> problem.getDescription().endsWith("failed disk: " + failed.getId()));
    BrokerStatus status =
        fixture.requireSuccess(callback -> fixture.admin.getBrokerStatus(failed.getId(), callback));
    assertThat(status.getStorageHealth()).isEqualTo(expectedHealth);

    disk.setHung(false);
    disk.setErrorProbabilities(0, 0);
    fixture.awaitHealth();
  }

  @Test
  void reportsDiskThatFailsOnlyWritesUntilItRecovers() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.runSeconds(30);
    SimulatedBroker failed = fixture.cluster.getBrokers().getFirst();

    failed.getMachine().getDisk().setErrorProbabilities(0, 1);
    fixture.runSeconds(10);

    assertThat(fixture.getHealth().getStopBlockersMap())
        .hasSize(2)
        .doesNotContainKey(failed.getId());
    failed.getMachine().getDisk().setErrorProbabilities(0, 0);
    fixture.awaitHealth();
  }

  @Test
  void countsDiskWithBadSectorsInBothIdentityFiles() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(20);
    SimulatedDisk disk = fixture.cluster.getBrokers().getFirst().getMachine().getDisk();
    disk.createBadSector("identity", 0);
    disk.createBadSector("identity-copy", 0);
    fixture.runSeconds(30);

    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  /** Enough other brokers accept segments, so only the count of voters can block a stop. */
  @Test
  void countsNoVoterOnFailedDisk() {
    var fixture = new ClusterFixture(7, 1, settings -> settings);
    fixture.runSeconds(30);
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    int toleratedCount = voterIds.size() / 2;
    for (int brokerId : voterIds.subList(0, toleratedCount)) {
      SimulatedBroker failed = fixture.cluster.findBroker(brokerId).orElseThrow();
      failed.getMachine().getDisk().setErrorProbabilities(1, 0);
    }
    fixture.runSeconds(10);

    assertThat(fixture.getHealth().getStopBlockersMap())
        .containsOnlyKeys(voterIds.subList(toleratedCount, voterIds.size()));
  }
}
