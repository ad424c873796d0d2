package io.seglog.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two brokers cannot reach each other, and everything else reaches both. */
class CutLinkTest {
  @Test
  void appendsToIdleRangesWhoseLeaderCannotReachItsShardLeader() {
    var fixture = new ClusterFixture(3, 16, settings -> settings);
    List<String> topics = IntStream.range(0, 120).mapToObj(index -> "idle-" + index).toList();
    topics.forEach(fixture::createTopic);
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    fixture.blockLink(brokers.get(0), brokers.get(1));
    fixture.blockLink(brokers.get(1), brokers.get(0));
    fixture.runSeconds(10);

    topics.forEach(fixture::sendRecord);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).isEmpty();
    topics.forEach(fixture::verifyRecords);
  }
}
