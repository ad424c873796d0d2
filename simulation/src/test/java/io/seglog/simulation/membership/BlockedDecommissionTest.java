package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A decommission ends although an earlier fault has left state behind. */
class BlockedDecommissionTest {
  private final ClusterFixture fixture = new ClusterFixture(4, settings -> settings);

  @Test
  void removesBrokerWhoseRaftJournalHasFailed() {
    SimulatedBroker voter =
        fixture.cluster.findBroker(fixture.getShard(0).getVoterIds(0)).orElseThrow();
    voter.getMachine().getDisk().setErrorProbabilities(0, 1);
    fixture.createTopic("other");
    fixture.runSeconds(1);
    voter.getMachine().getDisk().setErrorProbabilities(0, 0);
    BrokerStatus status =
        fixture.requireSuccess(
            callback -> fixture.admin.getBrokerStatus(voter.getId(), List.of(), callback));

    fixture.decommissionBroker(voter);

    assertThat(status.getStorageHealth()).isEqualTo("FAILED");
    assertThat(status.getReady()).isFalse();
  }

  @Test
  void removesReplicaOfSegmentThatOpenedAfterItsProposalTimedOut() {
    int shardLeaderId = fixture.getShard(0).getLeaderId();
    List<SimulatedBroker> shardFollowers =
        fixture.getShard(0).getVoterIdsList().stream()
            .filter(brokerId -> brokerId != shardLeaderId)
            .map(brokerId -> fixture.cluster.findBroker(brokerId).orElseThrow())
            .toList();
    fixture.runSeconds(1);
    // A hung journal delays the commit of the proposal, and leaves the broker alive.
    shardFollowers.forEach(broker -> broker.getMachine().getDisk().setHung(true));
    fixture.sendRecord(ClusterFixture.TOPIC);
    fixture.runSeconds(90);
    shardFollowers.forEach(broker -> broker.getMachine().getDisk().setHung(false));
    fixture.runSeconds(5);
    fixture.awaitHealth();
    assertThat(fixture.appendFailures).hasSize(1);
    List<Integer> brokerIds =
        fixture.cluster.getBrokers().stream().map(SimulatedBroker::getId).toList();
    Map<Integer, Long> activeCounts =
        fixture
            .<ClusterHealth>requireSuccess(done -> fixture.admin.getClusterHealth(brokerIds, done))
            .getActiveCountsByBrokerMap();

    fixture.decommissionBroker(
        Collections.max(
            fixture.cluster.getBrokers(),
            Comparator.comparing(broker -> activeCounts.getOrDefault(broker.getId(), 0L))));
  }
}
