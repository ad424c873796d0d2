package io.seglog.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With six brokers, a healthy status means that every shard survives the loss of two. */
class VoterCountHealthTest {
  @Test
  void reportsHealthOnlyOnceEveryShardHasFiveVoters() {
    var fixture = new ClusterFixture(3, settings -> settings);
    List<SimulatedBroker> newBrokers =
        Stream.generate(fixture.cluster::addBroker).limit(3).toList();
    fixture.waitUntil(() ->
        fixture.cluster.getBrokers().stream()
            .allMatch(broker ->
                broker
                    .findMembership()
                    .filter(view -> view.listMembers().size() == 6)
                    .isPresent()));

    fixture.awaitHealth();
    fixture.runSeconds(1);

    assertThat(
            newBrokers
                .getFirst()
                .findInstance()
                .orElseThrow()
                .controlLoop()
                .membership()
                .getShardMap()
                .listShards())
        .isNotEmpty()
        .allMatch(shard -> shard.getVoterIdsCount() >= 5);
  }
}
