package io.seglog.simulation.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A roll that nothing forces does not make appends wait for a shard that is briefly slow. */
class SlowShardRollTest {
  private static final Duration NETWORK_DELAY = Duration.ofMillis(150);

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
  private final SimulatedBroker rangeLeader = fixture.listActiveReplicas().getFirst();
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);

  @BeforeEach
  void lookUpRoute() {
    measureMaxLatency(Duration.ofMillis(200));
  }

  @Test
  void defersHandoverUntilShardAnswersPromptly() {
    setVoterDelay(NETWORK_DELAY);
    startDrain();

    Duration maxLatency = measureMaxLatency(Duration.ofSeconds(4));
    setVoterDelay(Duration.ZERO);
    fixture.runSeconds(5);

    assertThat(maxLatency).isLessThan(NETWORK_DELAY);
    assertThat(fixture.listActiveReplicas()).doesNotContain(rangeLeader);
    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void handsOverAtShardThatStaysSlow() {
    setVoterDelay(NETWORK_DELAY);
    startDrain();

    fixture.runSeconds(45);

    assertThat(ClusterFixture.getMetric(rangeLeader, "replication_handovers")).isEqualTo(1);
  }

  private void startDrain() {
    fixture.cluster.getOperator().startAction(rangeLeader, ManageBrokerRequest.Action.DRAIN);
  }

  /** The segment's replicas stay fast. */
  private void setVoterDelay(Duration delay) {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    fixture.cluster.getBrokers().stream()
        .filter(broker -> voterIds.contains(broker.getId()) && !replicas.contains(broker))
        .forEach(broker -> broker.getMachine().setNetworkDelay(delay));
  }

  private Duration measureMaxLatency(Duration duration) {
    long endNanos = fixture.simulator.getNanoTime() + duration.toNanos();
    long maxNanos = 0;
    while (fixture.simulator.getNanoTime() < endNanos) {
      long startNanos = fixture.simulator.getNanoTime();
      fixture.sendRecord(producer, ClusterFixture.TOPIC, new byte[Long.BYTES]);
      fixture.simulator.runUntil(fixture::areAppendsComplete, Duration.ofSeconds(20));
      maxNanos = Math.max(maxNanos, fixture.simulator.getNanoTime() - startNanos);
      fixture.simulator.runFor(Duration.ofMillis(50));
    }
    return Duration.ofNanos(maxNanos);
  }
}
