package io.seglog.simulation.memory;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader at its limit of producers admits a new one once another has been idle for 600 s. */
class ProducerIdleTimeTest {
  private static final int MAX_PRODUCER_COUNT = 8;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(ReplicationSettings.PRODUCER_STATE_BYTES, "1KiB"));

  @BeforeEach
  void reachProducerLimit() {
    for (int count = 0; count <= MAX_PRODUCER_COUNT; count++) {
      appendWithNewProducer();
    }
    assertThat(fixture.appendFailures).hasSize(1);
    fixture.appendFailures.clear();
  }

  @Test
  void admitsProducerAfterIdleTimeWithoutRestart() {
    fixture.runSeconds(700);
    appendWithNewProducer();

    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void admitsProducerAfterIdleTimeThatSpansPowerLoss() {
    fixture.runSeconds(350);
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    requireAdmissionAfterRemainingIdleTime();
  }

  @Test
  void admitsProducerAfterIdleTimeThatSpansLossOfLeaderDisk() {
    fixture.runSeconds(350);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().cutPower());
    replicas.getFirst().wipeDisk();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    // Makes the new leader open a segment, and count the recovered producers.
    appendWithNewProducer();
    assertThat(fixture.appendFailures).hasSize(1);
    fixture.appendFailures.clear();
    requireAdmissionAfterRemainingIdleTime();
  }

  private void requireAdmissionAfterRemainingIdleTime() {
    fixture.runSeconds(350);
    appendWithNewProducer();

    assertThat(fixture.appendFailures)
        .allMatch(failure -> failure.getMessage().contains("a new producer is refused"));
    assertAll(() -> assertThat(fixture.appendFailures).isEmpty());
  }

  private void appendWithNewProducer() {
    var config = ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(5));
    fixture.sendRecord(new ProducerCore(fixture.client, config), TOPIC);
    fixture.awaitAppends();
  }
}
