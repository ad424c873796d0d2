package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Single batches of a sealed segment are damaged. */
class ScatteredDamageTest {
  @Test
  void combinesIntactBatchesOfThreeDamagedReplicas() throws IOException {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.createTopic("large", 1, Map.of("segment.bytes", "524288"), callback));
    for (int index = 0; index < 300; index++) {
      fixture.sendRecord("large");
      fixture.awaitAppends();
    }
    fixture.runSeconds(60);
    fixture.awaitHealth();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      ClusterFixture.damageRecord(broker, 20 + 35L * (broker.getId() % 3));
    }

    fixture.verifyRecords("large");
    fixture.runSeconds(60);

    assertThat(fixture.getHealth().getCounts().getUnreadableCount()).isZero();
    fixture.awaitHealth();
  }

  @Test
  void scrubsSegmentThatIsStillCached() throws IOException {
    var fixture =
        new ClusterFixture(
            3,
            settings ->
                settings
                    .withValue(StorageSettings.CACHE_BYTES, "8MiB")
                    .withValue(MaintenanceSettings.SCRUB_INTERVAL, "2s"));
    fixture.appendRecords(20);
    fixture.runSeconds(10);
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    assertThat(fixture.sumCounter("storage_damaged_segments")).isZero();

    ClusterFixture.damageRecord(broker, 3);
    fixture.runSeconds(10);

    assertThat(ClusterFixture.getMetric(broker, "storage_damaged_segments")).isOne();
    fixture.awaitHealth();
    fixture.verifyRecords(TOPIC);
  }
}
