package io.seglog.simulation.health;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ClusterHealth;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A status with counts per broker, whose shard requests and answers grow with those brokers. */
class DetailedHealthTest {
  private static final int SHARD_COUNT = 16;
  private static final Duration LATENCY = Duration.ofMillis(20);

  private final ClusterFixture fixture = new ClusterFixture(3, SHARD_COUNT, settings -> settings);

  @BeforeEach
  void createActiveSegment() {
    fixture.createTopic(TOPIC);
    fixture.appendRecords(1);
    fixture.awaitHealth();
    fixture.simulator.getNetwork().setLatency(LATENCY, LATENCY);
  }

  @Test
  void asksFewShardsAtATimeForManyBrokers() {
    assertThat(countConcurrentReads(1 << 15)).isBetween(1L, 4L);
  }

  @Test
  void asksAllShardsAtOnceForFewBrokers() {
    assertThat(countConcurrentReads(3)).isGreaterThanOrEqualTo(SHARD_COUNT);
  }

  @Test
  void replacesAnOversizedSelectionByAllBrokers() {
    assertThat(countConcurrentReads(140_000)).isGreaterThanOrEqualTo(SHARD_COUNT);
  }

  /** Counts the shard reads that arrive before the first one can have finished its Raft round. */
  private long countConcurrentReads(int detailedBrokerCount) {
    long initialReadCount = fixture.sumCounter("shard_reads");
    List<ClusterHealth> results = new ArrayList<>();
    fixture.admin.getClusterHealth(
        IntStream.range(0, detailedBrokerCount).boxed().toList(),
        result -> results.add(result.getValue()));
    fixture.simulator.runUntil(
        () -> fixture.sumCounter("shard_reads") > initialReadCount, Duration.ofSeconds(5));
    fixture.simulator.runFor(LATENCY.multipliedBy(3).dividedBy(2));
    long readCount = fixture.sumCounter("shard_reads") - initialReadCount;

    fixture.waitUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().getProblemsList()).isEmpty();
    assertThat(results.getFirst().getActiveCountsByBrokerMap())
        .isEqualTo(Map.of(0, 1L, 1, 1L, 2, 1L));
    return readCount;
  }
}
