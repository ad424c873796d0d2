package io.seglog.simulation.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Leaders of many idle ranges return from a pause of their data center. The simulator charges no
 * CPU time, so this measures the burst of shard commands instead of the stall that it causes.
 */
class ResumedLeaderSealsTest {
  private static final int TOPIC_COUNT = 600;
  private static final Duration NETWORK_LATENCY = Duration.ofMillis(20);

  private final ClusterFixture fixture = new ClusterFixture(6, settings -> settings);

  @Test
  void limitsConcurrentSealsOfIdleRanges() {
    List<String> topics =
        IntStream.range(0, TOPIC_COUNT).mapToObj(index -> "topic-" + index).toList();
    topics.forEach(fixture::createTopic);
    topics.forEach(fixture::sendRecord);
    fixture.awaitAppends();
    fixture.runSeconds(2);
    List<SimulatedBroker> datacenter =
        fixture.cluster.listNeighbors(
            fixture.cluster.getBrokers().stream()
                .max(
                    Comparator.comparingLong(
                        broker -> ClusterFixture.getMetric(broker, "replication_opened_segments")))
                .orElseThrow(),
            List.of(BrokerSettings.DATACENTER));

    ClusterFixture.setPaused(datacenter, true);
    fixture.runSeconds(15);
    long recoveryCount = fixture.sumCounter("replication_recoveries");
    assertThat(recoveryCount).isGreaterThan(TOPIC_COUNT / 2);
    fixture.simulator.getNetwork().setLatency(NETWORK_LATENCY, NETWORK_LATENCY.plusMillis(1));
    ClusterFixture.setPaused(datacenter, false);
    long peakCommandCount = measurePeakCommandCount();

    assertThat(peakCommandCount).isLessThan(recoveryCount / 2);
  }

  /** Returns the most commands in 35 ms. That is below a round trip, so they were concurrent. */
  private long measurePeakCommandCount() {
    int windowStepCount = 7;
    var totals = new long[400];
    long peakCount = 0;
    for (int step = 0; step < totals.length; step++) {
      totals[step] = fixture.sumCounter("shard_commands");
      peakCount = Math.max(peakCount, totals[step] - totals[Math.max(0, step - windowStepCount)]);
      fixture.simulator.runFor(Duration.ofMillis(5));
    }
    return peakCount;
  }
}
