package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentFailureTest {
  @Test
  void blocksStopsImmediatelyAfterPowerLossOfReplicaThatDoesNotVote() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(4);
    fixture.awaitHealth();
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<SimulatedBroker> replicas =
        fixture.listActiveReplicas().stream()
            .filter(broker -> !voterIds.contains(broker.getId()))
            .toList();
    SimulatedBroker survivor = replicas.getFirst();
    Endpoint endpoint =
        Endpoint.ofControlLoop(survivor.findInstance().orElseThrow().context().info());
    var admin =
        new AdminCore(
            new ClientContext(
                fixture.simulator.createEnvironment("admin"),
                ClientConfig.of(List.of(endpoint.address()))));

    replicas.getLast().getMachine().cutPower();
    ClusterHealth health = fixture.requireSuccess(admin::getClusterHealth);

    assertThat(health.getStopBlockersMap()).containsKey(survivor.getId());
    assertThat(health.getProblemsList()).isNotEmpty();
  }
}
