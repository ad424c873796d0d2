package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.RECORD_BYTES;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged or missing data is copied from a peer, and is never served or reported absent. */
class DamagedReplicaTest {
  @Test
  void repairsDamageThatOnlyTheScrubberReads() throws IOException {
    ClusterFixture fixture = startCluster("10s");
    for (SimulatedBroker broker : fixture.listReplicas(fixture.listSegments().getFirst())) {
      ClusterFixture.damageRecord(broker, 0);
      fixture.waitUntil(() -> getMetric(broker, "storage_damaged_segments") > 0);
      fixture.runSeconds(5);
    }

    // All three original copies were damaged, so only a repaired one can be read.
    fixture.verifyRecords(TOPIC);
    fixture.awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readsFromTheOnlyIntactReplica(int intactIndex) throws IOException {
    ClusterFixture fixture = startCluster("365d");
    List<SimulatedBroker> replicas = fixture.listReplicas(fixture.listSegments().getFirst());
    ClusterFixture.damageRecord(replicas.get((intactIndex + 1) % 3), 0);
    ClusterFixture.damageRecord(replicas.get((intactIndex + 2) % 3), 0);

    fixture.verifyRecords(TOPIC);
    fixture.awaitHealth();
  }

  @Test
  void reconcilesOldDiskInBothDirections() {
    ClusterFixture fixture = startCluster("365d");
    SimulatedBroker broker = fixture.listActiveReplicas().getFirst();
    SimulatedDisk.Snapshot snapshot = broker.getMachine().getDisk().createSnapshot();
    fixture.appendRecords(100);
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 300, callback));
    fixture.awaitHealth();

    broker.getMachine().killProcess();
    broker.getMachine().getDisk().restoreSnapshot(snapshot);
    broker.startIfStopped();
    fixture.runSeconds(30);

    assertThat(getMetric(broker, "storage_segments"))
        .isEqualTo(
            fixture.listSegments().stream()
                .filter(segment -> fixture.listReplicas(segment).contains(broker))
                .count());
    assertThat(getMetric(broker, "replicas_deleted")).isPositive();
    assertThat(getMetric(broker, "repair_copied_bytes")).isGreaterThan(100L * RECORD_BYTES);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  /** If the broker were wiped again, nobody could declare the storage id in that segment lost. */
  @Test
  void emptyDiskLeadsNoSegmentBeforeItHasJoined() {
    var fixture = new ClusterFixture(6, settings -> settings);
    int leaderId =
        fixture
            .<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback))
            .getRoutes(0)
            .getLeaderId();
    SimulatedBroker leader = fixture.cluster.findBroker(leaderId).orElseThrow();
    // Without a connection to its own address, it cannot rule out a duplicate, and does not join.
    String hostName = leader.getMachine().getHostName();
    fixture.simulator.getNetwork().blockLink(hostName, hostName);
    leader.getMachine().cutPower();
    leader.wipeDisk();
    leader.startIfStopped();

    fixture.appendRecords(1);

    assertThat(leader.isReady()).isFalse();
    assertThat(fixture.listSegments())
        .noneMatch(segment -> fixture.listReplicas(segment).getFirst().equals(leader));
  }

  /** At {@code scrub.rate} alone, the 1.2 MB of each broker would take 20 minutes. */
  @Test
  void scrubsAllSegmentsWithinTheMaximumDuration() {
    var fixture =
        new ClusterFixture(
            3,
            settings ->
                settings
                    .withValue(MaintenanceSettings.SCRUB_RATE, "1KiB")
                    .withValue(MaintenanceSettings.SCRUB_INTERVAL, "20s")
                    .withValue(MaintenanceSettings.SCRUB_MAX_DURATION, "100s"));
    fixture.appendRecords(300);
    long sealedBytes = fixture.listSegments().stream().mapToLong(SegmentInfo::getSizeBytes).sum();

    fixture.runSeconds(60);
    assertThat(fixture.sumCounter("scrub_bytes")).isLessThan(2 * sealedBytes);
    fixture.runSeconds(65);
    assertThat(fixture.sumCounter("scrub_bytes")).isGreaterThanOrEqualTo(3 * sealedBytes);
  }

  private static ClusterFixture startCluster(String scrubInterval) {
    var fixture =
        new ClusterFixture(
            3, settings -> settings.withValue(MaintenanceSettings.SCRUB_INTERVAL, scrubInterval));
    fixture.appendRecords(300);
    fixture.runSeconds(30);
    return fixture;
  }
}
