package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.ClusterSetting;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuotaRestartTest {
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
