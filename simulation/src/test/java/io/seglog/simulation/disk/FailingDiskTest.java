package io.seglog.simulation.disk;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailingDiskTest {
  enum DiskState {
    FAILING,
    HUNG,
    FULL,
    NEARLY_FULL
  }

  private final ClusterFixture fixture = new ClusterFixture(6, settings -> settings);

  /** A disk fails or hangs while its broker keeps sending heartbeats. */
  @ParameterizedTest
  @EnumSource
  void movesAppendsOffSegmentLeader(DiskState state) {
    fixture.appendRecords(100);
    verifyAppendsAvoid(fixture.listActiveReplicas().getFirst(), state);
  }

  @ParameterizedTest
  @EnumSource
  void keepsRollingSegmentsDespiteDiskOfShardLeader(DiskState state) {
    fixture.appendRecords(100);
    verifyAppendsAvoid(
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow(), state);
  }

  @Test
  void refusesAppendsWhileAllDisksAreFullAndResumesAfterDeletion() {
    fixture.createTopic("other");
    setDiskSizes(24 << 20);
    while (fixture.appendFailures.isEmpty()) {
      IntStream.range(0, 100).forEach(_ -> fixture.sendRecord(TOPIC));
      fixture.awaitAppends();
      fixture.runSeconds(1);
    }
    assertThat(fixture.appendFailures).allMatch(Failures::isRetryable);
    assertThat(fixture.getHealth().getProblemsList()).isNotEmpty();
    fixture.verifyRecords(TOPIC);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.sendRecord("other");
    fixture.awaitAppends();

    assertThat(fixture.getRecordIds("other")).hasSize(1);
    assertThat(fixture.sumCounter("storage_io_errors")).isZero();
    fixture.awaitHealth();
  }

  /** Small segments meet the threshold for new segments, and a large one that for appends. */
  @ParameterizedTest
  @ValueSource(strings = {"65536", "1073741824"})
  void refusesEachAppendToFullClusterWithinSecondsAndNamesCause(String segmentBytes) {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("segment.bytes", segmentBytes), Set.of(), callback));
    setDiskSizes(24 << 20);
    long longestNanos = 0;
    while (fixture.appendFailures.size() < 2000) {
      long startNanos = fixture.simulator.getNanoTime();
      IntStream.range(0, 100).forEach(_ -> fixture.sendRecord(TOPIC));
      fixture.awaitAppends();
      longestNanos = Math.max(longestNanos, fixture.simulator.getNanoTime() - startNanos);
      fixture.runSeconds(1);
    }

    assertThat(fixture.appendFailures)
        .extracting(Failure::getCode)
        .containsOnly(ErrorCode.DISK_FULL);
    assertThat(Duration.ofNanos(longestNanos)).isLessThan(Duration.ofSeconds(4));
    fixture.appendFailures.clear();
    setDiskSizes(1 << 30);
    fixture.runSeconds(3);
    fixture.appendRecords(100);
    fixture.verifyRecords(TOPIC);
  }

  /** The leader has space and the bursts have no pause, so appends can be in flight at the end. */
  @Test
  void storesNoRefusedAppendIfFollowersFillUnderContinuousLoad() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("segment.bytes", "1073741824"), Set.of(), callback));
    fixture.appendRecords(100);
    setDiskSizes(24 << 20);
    fixture.listActiveReplicas().getFirst().getMachine().getDisk().setTotalBytes(1 << 30);
    Set<Long> uncertainIds = new HashSet<>();
    for (long firstId = 100, failureCount = 0; failureCount < 2000; firstId += 100) {
      IntStream.range(0, 100).forEach(_ -> fixture.sendRecord(TOPIC));
      fixture.awaitAppends();
      List<ErrorCode> codes = fixture.appendFailures.stream().map(Failure::getCode).toList();
      assertThat(codes).isSubsetOf(ErrorCode.DISK_FULL, ErrorCode.OUTCOME_UNKNOWN);
      if (codes.contains(ErrorCode.OUTCOME_UNKNOWN)) {
        LongStream.range(firstId, firstId + 100).forEach(uncertainIds::add);
      }
      failureCount += codes.size();
      fixture.appendFailures.clear();
    }
    assertThat(uncertainIds).hasSizeLessThanOrEqualTo(100);

    setDiskSizes(1 << 30);
    fixture.runSeconds(3);
    fixture.appendRecords(100);
    var acknowledgedIds = fixture.getRecordIds(TOPIC);
    Map<Long, Long> readIds = new TreeMap<>();
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.simulator.runUntil(
        () -> readIds.containsKey(acknowledgedIds.lastKey()), Duration.ofMinutes(1));

    assertThat(readIds.values()).doesNotHaveDuplicates();
    readIds
        .entrySet()
        .removeIf(entry ->
            uncertainIds.contains(entry.getValue())
                && !acknowledgedIds.containsKey(entry.getKey()));
    assertThat(readIds).isEqualTo(acknowledgedIds);
  }

  @Test
  void stopsGracefullyWithinSecondsDespiteHungDisk() {
    fixture.appendRecords(100);
    SimulatedBroker broker = fixture.listActiveReplicas().getFirst();
    broker.getMachine().getDisk().setHung(true);

    broker.stopGracefully();
    fixture.runSeconds(15);

    assertThat(broker.getMachine().isProcessRunning()).isFalse();
  }

  @Test
  void reportsNoProblemWhileThirdReplicaOfNewSealLags() {
    fixture.appendRecords(1);
    fixture.listActiveReplicas().stream()
        .skip(1)
        .filter(broker -> broker.getId() != fixture.getShard(0).getLeaderId())
        .findFirst()
        .orElseThrow()
        .getMachine()
        .getDisk()
        .setLatency(Duration.ofMillis(200), Duration.ofMillis(201));

    fixture.appendRecords(20);

    ClusterHealth health = fixture.getHealth();
    assertThat(health.getCounts().getUnderReplicatedCount()).isPositive();
    assertThat(health.getProblemsList()).isEmpty();
    fixture.awaitHealth();
  }

  private void setDiskSizes(long sizeBytes) {
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setTotalBytes(sizeBytes));
  }

  private void verifyAppendsAvoid(SimulatedBroker broker, DiskState state) {
    SimulatedDisk disk = broker.getMachine().getDisk();
    switch (state) {
      case FAILING -> disk.setErrorProbabilities(1, 1);
      case HUNG -> disk.setHung(true);
      case FULL -> disk.setFull(true);
      case NEARLY_FULL -> disk.setTotalBytes(disk.getUsedBytes() + (9 << 20));
    }
    for (int i = 0; i < 10; i++) {
      fixture.appendRecords(50);
      fixture.runSeconds(1);
    }

    assertThat(fixture.listActiveReplicas()).hasSize(3).doesNotContain(broker);
    assertThat(fixture.getHealth().getProblemsList()).isNotEmpty();
    fixture.verifyRecords(TOPIC);
  }
}
