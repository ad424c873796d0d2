package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two brokers return after a recovery with records that only they hold. */
class UnlistedReplicaTest {
  private static final String TOPIC = "events";

  private final RecoveryFixture fixture =
      new RecoveryFixture(Long.getLong("simulation.seed", 1), 3);
  private final List<SimulatedBroker> returned = fixture.listMajority();
  private final SimulatedBroker survivor = fixture.listMinority().getFirst();

  UnlistedReplicaTest() {
    fixture.createTopic(TOPIC, 1, Map.of("segment.ms", "1000"));
    fixture.appendRecords(TOPIC, 1, 5);
    fixture.runSeconds(5);
    survivor.getMachine().killProcess();
    fixture.appendRecords(TOPIC, 1, 5);
    returned.forEach(broker -> broker.getMachine().killProcess());
    survivor.startIfStopped();
    for (int count = 0; count < 3; count++) {
      fixture.cluster.addBroker();
    }
    fixture.runSeconds(20);
    fixture.recoverShard();
    returned.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
  }

  @Test
  void decommissionsHolderOfUnlistedRecordsOnlyAfterTheirDeletion() {
    SimulatedBroker leaving = returned.getFirst();

    fixture.cluster.getOperator().startAction(leaving, ManageBrokerRequest.Action.DECOMMISSION);

    fixture.runSeconds(120);
    assertThat(fixture.cluster.getBrokers()).contains(leaving);
    var request =
        ManageBrokerRequest.newBuilder()
            .setBrokerId(leaving.getId())
            .setAction(ManageBrokerRequest.Action.DECOMMISSION)
            .build();
    assertThat(
            fixture
                .<ManageBrokerResponse>requireSuccess(
                    done -> fixture.admin.manageBroker(request, done))
                .getRemainingWork())
        .contains("--delete-unlisted");
    fixture.resumeCleanup(/* deletesUnlisted= */ true);
    awaitRemoval(leaving);
  }

  @Test
  void decommissionsBrokerWhoseOldReplicasAreAllServed() {
    fixture.cluster.getOperator().startAction(survivor, ManageBrokerRequest.Action.DECOMMISSION);

    awaitRemoval(survivor);

    assertThat(fixture.verifyRecords(Set.of())).hasSize(5);
  }

  @Test
  @ExpectedToFail("their offsets lie in a gap that consumers have crossed")
  void servesRecordsOfReturnedBrokers() {
    fixture.verifyAllRecords();
  }

  private void awaitRemoval(SimulatedBroker broker) {
    fixture.simulator.runUntil(
        () -> !fixture.cluster.getBrokers().contains(broker), Duration.ofMinutes(2));
  }
}
