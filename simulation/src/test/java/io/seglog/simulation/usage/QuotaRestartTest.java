package io.seglog.simulation.usage;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.ClusterSetting;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuotaRestartTest {
  /** A retryable refusal would be counted again at each retry. */
  @Test
  void keepsRefusalsDefiniteWhileTheMeasuringBrokerRestarts() {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.appendRecords(1);
    SimulatedBroker measuring = fixture.cluster.getBrokers().getFirst();
    assertThat(fixture.listActiveReplicas().getFirst()).isNotEqualTo(measuring);
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA, Map.of(TOPIC, "1"), Set.of(), callback));
    fixture.runSeconds(10);

    measuring.restartProcess();
    long endNanos = fixture.simulator.getNanoTime() + Duration.ofSeconds(5).toNanos();
    while (fixture.simulator.getNanoTime() < endNanos) {
      fixture.sendRecord(TOPIC);
      fixture.awaitAppends();
    }

    assertThat(fixture.sumCounter("replication_quota_refusals"))
        .isEqualTo(fixture.appendFailures.size());
  }

  @Test
  void keepsRefusingAppendsWhileAllBrokersRestart() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(100);
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA, Map.of(TOPIC, "4096"), Set.of(), callback));
    fixture.runSeconds(10);

    fixture.cluster.getBrokers().forEach(SimulatedBroker::restartProcess);
    for (int count = 0; count < 200; count++) {
      fixture.sendRecord(TOPIC);
      fixture.simulator.runFor(Duration.ofMillis(50));
    }
    fixture.awaitAppends();

    assertAll(() -> assertThat(fixture.getRecordIds(TOPIC).size()).isEqualTo(100));
  }
}
