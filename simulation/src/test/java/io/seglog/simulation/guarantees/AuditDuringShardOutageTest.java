package io.seglog.simulation.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Shards without a quorum do not delay the audit of the others, which an exclusion awaits. */
class AuditDuringShardOutageTest {
  @Test
  void replacesDiskAfterPowerLossWithinItsDelay() {
    var fixture = new ClusterFixture(6, 64, settings -> settings);
    SimulatedBroker replaced = fixture.cluster.getBrokers().getLast();
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    replaced.wipeDisk();
    long startNanos = fixture.simulator.getNanoTime();

    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.waitUntil(replaced::isReady);

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(100));
    fixture.awaitHealth();
  }
}
