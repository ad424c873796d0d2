package io.seglog.simulation.disk;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Another program takes all space of a broker's disk between two measurements, and returns it. */
class ForeignDiskUseTest {
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void resumesWritesWithoutRestart() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(10);
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().getDisk().setFull(true));
    for (int count = 0; count < 100; count++) {
      fixture.sendRecord(TOPIC);
    }
    fixture.runSeconds(2);
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().getDisk().setFull(false));
    fixture.awaitAppends();
    fixture.appendFailures.clear();

    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();

    assertAll(() -> assertThat(fixture.appendFailures).isEmpty());
  }
}
