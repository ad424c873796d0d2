package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.ALL_REPLICAS_COMPLETE;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies of sealed segments wait for a grace period, are rate-limited and can be cancelled. */
class RepairTest {
  private static final int GRACE_SECONDS = 40;
  private static final long BYTES_PER_SECOND = 32 << 10;

  private final ClusterFixture fixture =
      new ClusterFixture(
          6,
          settings ->
              settings
                  .withValue(MetadataSettings.REPAIR_GRACE_PERIOD, GRACE_SECONDS + "s")
                  .withValue(MaintenanceSettings.REPAIR_RATE, BYTES_PER_SECOND));
  private SimulatedBroker holder;
  private List<SegmentInfo> heldSegments;
  private long initialCopiedBytes;

  @BeforeEach
  void writeSegments() {
    fixture.appendRecords(1000);
    fixture.awaitHealth();
    holder = fixture.listActiveReplicas().getFirst();
    heldSegments = fixture.listSealedSegments(holder);
    initialCopiedBytes = fixture.sumCounter("repair_copied_bytes");
  }

  @Test
  void restoresThreeCopiesOnlyAfterGracePeriod() {
    holder.getMachine().cutPower();
    fixture.runSeconds(GRACE_SECONDS);
    assertThat(fixture.sumCounter("repair_copied_bytes")).isEqualTo(initialCopiedBytes);

    fixture.waitUntil(() -> fixture.listSealedSegments(holder).isEmpty());

    assertThat(fixture.listSegments())
        .filteredOn(SegmentInfo::hasEndOffset)
        .extracting(SegmentInfo::getCompleteReplicaMask)
        .containsOnly(ALL_REPLICAS_COMPLETE);
    // Only the new copy of the first segment remains.
    fixture.listReplicas(heldSegments.getFirst()).stream()
        .filter(broker -> !broker.equals(holder))
        .forEach(broker -> broker.getMachine().getDisk().setErrorProbabilities(1, 0));
    fixture.verifyRecords(TOPIC);
  }

  @Test
  void scansOncePerMinuteDuringDatacenterOutage() {
    fixture
        .cluster
        .listNeighbors(holder, List.of(BrokerSettings.DATACENTER))
        .forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(2 * GRACE_SECONDS);
    long initialScanCount = fixture.sumCounter("repair_full_scans");

    fixture.runSeconds(120);

    assertThat(fixture.sumCounter("repair_full_scans") - initialScanCount).isBetween(1L, 2L);
    assertThat(sumDegradedSets()).isPositive();
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.waitUntil(() -> sumDegradedSets() == 0);
  }

  private long sumDegradedSets() {
    return fixture.cluster.getBrokers().stream()
        .filter(SimulatedBroker::isReady)
        .mapToLong(broker -> getMetric(broker, "repair_degraded_sets"))
        .sum();
  }

  @Test
  void reportsSegmentCountsOfRequestedBrokersOnly() {
    ClusterHealth health =
        fixture.requireSuccess(
            done -> fixture.admin.getClusterHealth(List.of(holder.getId()), done));

    assertThat(health.getSegmentCountsByBrokerMap())
        .containsExactly(Map.entry(holder.getId(), heldSegments.size() + 1L));
    assertThat(fixture.getHealth().getSegmentCountsByBrokerMap()).isEmpty();
  }

  @Test
  void limitsCopyRateOfEachBroker() {
    holder.getMachine().cutPower();
    fixture.runSeconds(GRACE_SECONDS);
    Map<SimulatedBroker, Long> initialBytesByBroker = new LinkedHashMap<>();
    fixture.cluster.getBrokers().stream()
        .filter(SimulatedBroker::isReady)
        .forEach(
            broker -> initialBytesByBroker.put(broker, getMetric(broker, "repair_copied_bytes")));
    awaitFirstCopy();

    fixture.runSeconds(20);

    assertThat(fixture.listSealedSegments(holder)).isNotEmpty();
    // Each of up to three data loops may be one segment of 64 KiB ahead.
    long maxBytes = 21 * BYTES_PER_SECOND + 3 * (64 << 10);
    initialBytesByBroker.forEach((broker, initialBytes) ->
        assertThat(getMetric(broker, "repair_copied_bytes") - initialBytes).isLessThan(maxBytes));
  }

  @Test
  void cancelsRemainingCopiesWhenReplicaReturns() {
    holder.getMachine().cutPower();
    awaitFirstCopy();

    holder.startIfStopped();
    fixture.runSeconds(150);

    assertThat(fixture.sumCounter("repair_replacements")).isLessThan(heldSegments.size() / 4);
    assertThat(fixture.sumCounter("repair_copied_bytes") - initialCopiedBytes)
        .isLessThan(heldSegments.stream().mapToLong(SegmentInfo::getSizeBytes).sum() / 4);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
    fixture.verifyRecords(TOPIC);
  }

  @Test
  void copiesWithoutGracePeriodWhenOneCopyIsLeft() {
    fixture
        .listReplicas(heldSegments.getFirst())
        .subList(0, 2)
        .forEach(broker -> broker.getMachine().cutPower());

    fixture.runSeconds(GRACE_SECONDS);

    assertThat(fixture.sumCounter("repair_replacements")).isPositive();
  }

  @Test
  void copiesNothingWhileWholeDatacenterIsDown() {
    fixture.cluster.getBrokers().stream()
        .filter(broker -> broker.getId() % 3 == holder.getId() % 3)
        .forEach(broker -> broker.getMachine().cutPower());

    fixture.runSeconds(3 * GRACE_SECONDS);

    assertThat(fixture.sumCounter("repair_copied_bytes")).isEqualTo(initialCopiedBytes);
    fixture.appendRecords(10);
    fixture.verifyRecords(TOPIC);
  }

  @Test
  void copiesManySmallSegmentsPerRoundTrip() {
    var distantCluster = new ClusterFixture(3, settings -> settings);
    distantCluster.<TopicInfo>requireSuccess(callback ->
        distantCluster.admin.alterTopic(
            TOPIC, 0, Map.of("segment.bytes", "4096"), Set.of(), callback));
    IntStream.range(0, 1500).forEach(_ -> distantCluster.appendRecords(1));
    distantCluster.awaitHealth();
    distantCluster.simulator.getNetwork().setLatency(Duration.ofMillis(49), Duration.ofMillis(50));
    SimulatedBroker broker = distantCluster.cluster.getBrokers().getFirst();

    broker.wipeDisk();
    broker.startIfStopped();
    distantCluster.waitUntil(
        () -> broker.isReady() && getMetric(broker, "repair_copied_bytes") > 0);
    distantCluster.runSeconds(10);

    assertThat(distantCluster.getHealth().getCounts().getUnderReplicatedCount()).isZero();
  }

  private void awaitFirstCopy() {
    fixture.waitUntil(() -> fixture.sumCounter("repair_copied_bytes") > initialCopiedBytes);
  }
}
