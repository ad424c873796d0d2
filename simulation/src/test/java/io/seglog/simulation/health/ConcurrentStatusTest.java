package io.seglog.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Concurrent health requests share their connection probes. */
class ConcurrentStatusTest {
  private static final int REQUEST_COUNT = 200;

  @Test
  void boundsProbeConnections() {
    var fixture = new ClusterFixture(3, settings -> settings);
    long initialCount = countConnections(fixture);
    var results = new ArrayList<Result<ClusterHealth>>();
    for (int i = 0; i < REQUEST_COUNT; i++) {
      fixture.admin.getClusterHealth(results::add);
    }
    var connectionCounts = new LongSummaryStatistics();
    fixture.simulator.runUntil(
        () -> {
          connectionCounts.accept(countConnections(fixture));
          return results.size() == REQUEST_COUNT;
        },
        Duration.ofSeconds(30));

    assertThat(results).allMatch(Result::isSuccess);
    assertThat(connectionCounts.getMax() - initialCount).isLessThan(30);
  }

  private static long countConnections(ClusterFixture fixture) {
    return fixture.cluster.getBrokers().stream()
        .map(broker -> broker.findInstance().orElseThrow().controlLoop().environment().metrics())
        .mapToLong(metrics -> metrics.getValue("native_connections"))
        .sum();
  }
}
