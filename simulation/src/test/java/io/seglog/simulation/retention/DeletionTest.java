package io.seglog.simulation.retention;

import static io.seglog.simulation.fixture.ClusterFixture.RECORD_BYTES;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletionTest {
  private static final int RECORD_COUNT = 4000;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(MaintenanceSettings.RECONCILE_INTERVAL, "10s"));
  private final List<SimulatedBroker> brokers = fixture.cluster.getBrokers();

  @BeforeEach
  void fillDisks() {
    fixture.appendRecords(RECORD_COUNT);
    fixture.awaitHealth();
    assertThat(listUsedBytes()).allMatch(usedBytes -> usedBytes > RECORD_COUNT * RECORD_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"retention.ms, 1000", "retention.bytes, 65536"})
  void freesDiskSpaceByRetention(String key, String value) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 0, Map.of(key, value), Set.of(), callback));

    requireFreedSpace();
  }

  @Test
  void freesDiskSpaceOfDeletedTopicAlsoOnBrokerThatWasDown() {
    brokers.getFirst().getMachine().cutPower();
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.runSeconds(20);
    brokers.getFirst().startIfStopped();

    requireFreedSpace();
  }

  /** A broker that gets no answer from the shard must not conclude that its data is garbage. */
  @Test
  void deletesNothingWhileShardDoesNotAnswer() {
    SimulatedBroker survivor = brokers.getFirst();
    long segmentCount = getMetric(survivor, "storage_segments");
    brokers.forEach(broker -> broker.getMachine().cutPower());

    survivor.startIfStopped();
    fixture.runSeconds(600);

    assertThat(getMetric(survivor, "storage_segments")).isEqualTo(segmentCount);
    brokers.forEach(SimulatedBroker::startIfStopped);
    fixture.verifyRecords(TOPIC);
  }

  private void requireFreedSpace() {
    fixture.runSeconds(30);
    assertThat(listUsedBytes()).allMatch(usedBytes -> usedBytes < RECORD_COUNT * RECORD_BYTES / 5);
  }

  private List<Long> listUsedBytes() {
    return brokers.stream().map(broker -> broker.getMachine().getDisk().getUsedBytes()).toList();
  }
}
