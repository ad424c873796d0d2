package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three brokers that each hold every one of about 100 segments, in one of four shards. */
class InventoryAuditTest {
  private static final int SHARD_COUNT = 4;

  private final ClusterFixture fixture = new ClusterFixture(3, SHARD_COUNT, settings -> settings);
  private final SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();

  @BeforeEach
  void writeSegments() {
    fixture.createTopic(TOPIC);
    fixture.appendRecords(1200);
    fixture.awaitHealth();
  }

  @Test
  void sendsOneDigestPerShardIfNothingDiffers() {
    long initialReadCount = fixture.sumCounter("shard_reads");

    fixture.cluster.getBrokers().forEach(SimulatedBroker::restartProcess);
    fixture.runSeconds(30);

    assertThat(fixture.sumCounter("shard_reads") - initialReadCount)
        .isLessThan(fixture.listSegments().size());
    // Only the seal of the active segment can have changed a digest during an audit.
    assertThat(fixture.sumCounter("audit_listed_shards")).isLessThanOrEqualTo(3);
  }

  @Test
  void checksOnlyTheReplicasWhoseDeletionItMissed() {
    List<SegmentInfo> segments = fixture.listSegments();
    broker.getMachine().cutPower();
    fixture.<Long>requireSuccess(callback ->
        fixture.admin.trimRange(
            new TopicRange(TOPIC, 0), segments.get(5).getBaseOffset(), callback));
    fixture.runSeconds(30);
    long initialReadCount = fixture.sumCounter("shard_reads");

    broker.startIfStopped();
    fixture.runSeconds(30);

    assertThat(getMetric(broker, "replicas_deleted")).isEqualTo(5);
    assertThat(getMetric(broker, "audit_listed_shards")).isEqualTo(1);
    assertThat(fixture.sumCounter("shard_reads") - initialReadCount)
        .isLessThan(segments.size() / 2);
  }

  @Test
  void copiesTheReplicasThatAnOldDiskLacks() {
    var snapshot = broker.getMachine().getDisk().createSnapshot();
    fixture.appendRecords(100);
    fixture.awaitHealth();
    broker.getMachine().cutPower();
    broker.getMachine().getDisk().restoreSnapshot(snapshot);

    broker.startIfStopped();
    fixture.runSeconds(30);

    assertThat(getMetric(broker, "replicas_missing")).isGreaterThan(5);
    assertThat(getMetric(broker, "storage_segments"))
        .isGreaterThanOrEqualTo(fixture.listSealedSegments(broker).size());
    assertThat(fixture.getHealth().getCounts().getUnderReplicatedCount()).isZero();
  }
}
