package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A native consumer catches up over segments whose replicas cannot all be read. */
class UnreadableReplicaTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);

  private final Map<Long, Long> readIds = new TreeMap<>();

  @Test
  void readsActiveSegmentFromFollowerAtSlowBadSector() throws IOException {
    var fixture = new ClusterFixture(3, 1, settings -> settings);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of(), callback));
    fixture.appendRecords(200);
    fixture.runSeconds(5);
    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::hasEndOffset);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    SimulatedDisk disk = leader.getMachine().getDisk();
    ClusterFixture.damageRecord(leader, 20, disk::createBadSector);
    disk.setBadSectorLatency(Duration.ofSeconds(7));

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(8);

    assertThat(readIds.size()).as("records read after one local timeout").isEqualTo(200);
  }

  @Test
  void refusesQueuedReadsBeforeTheirCallersTimeOut() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(200);
    fixture.runSeconds(30);
    SegmentId segmentId = getFirstSegmentId(fixture);
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    broker.getMachine().getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(100));
    DataLoop peer =
        fixture.cluster.getBrokers().getLast().findInstance().orElseThrow().dataLoops().getFirst();
    Endpoint endpoint =
        Endpoint.ofRange(broker.findInstance().orElseThrow().context().info(), segmentId.rangeId());
    List<Result<Empty>> results = new ArrayList<>();

    for (int count = 0; count < 2000; count++) {
      peer.getEventLoop()
          .execute(() ->
              peer.context()
                  .rpc()
                  .call(
                      endpoint,
                      ClientMethods.READ_SEGMENT,
                      ReadSegmentRequest.newBuilder().setSegment(segmentId.toKey()).build(),
                      Duration.ofSeconds(5).toNanos(),
                      results::add));
    }
    fixture.runSeconds(15);

    assertThat(results).anyMatch(Result::isSuccess);
    assertThat(results.stream().filter(result -> result.hasErrorCode(ErrorCode.TIMEOUT)).count())
        .as("reads that the disk serves after their timeout")
        .isZero();
  }

  @Test
  void servesExpiringReadBehindBacklogOfOtherReads() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(200);
    fixture.runSeconds(30);
    SegmentId segmentId = getFirstSegmentId(fixture);
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    broker.getMachine().getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(100));
    StoredSegment replica = broker.findStoredSegment(segmentId).orElseThrow();
    List<DataLoop> loops = broker.findInstance().orElseThrow().dataLoops();
    List<Boolean> successes = new ArrayList<>();

    loops
        .get(segmentId.rangeId().getLoopIndex(loops.size()))
        .getEventLoop()
        .execute(() -> {
          for (int count = 0; count < 2000; count++) {
            replica.readBatches(0, replica.getEndOffset(), 1, _ -> {});
          }
          replica.readSharedBatches(
              0,
              replica.getEndOffset(),
              1,
              Duration.ofSeconds(3).toNanos(),
              result -> successes.add(result.isSuccess()));
        });
    fixture.runSeconds(5);

    assertThat(successes).containsExactly(true);
  }

  @Test
  void waitsForHungDiskAtMostOnce() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1000);
    fixture.listActiveReplicas().getLast().getMachine().getDisk().setHung(true);
    fixture.runSeconds(15);

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(20);

    assertThat(readIds.size()).as("records read in two read timeouts").isEqualTo(1000);
  }

  @Test
  void crossesLostTailOfSealedSegmentAfterUncleanSeal() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    loseCompleteReplicas(fixture, sealWithLaggingReplica(fixture));

    sealAndConsume(fixture);

    assertThat(readIds.values()).as("ids of the surviving records").containsExactly(0L, 1L, 4L);
    fixture.awaitHealth();
  }

  @Test
  void keepsBatchesAfterDamageOnSurvivingReplica() throws IOException {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    ClusterFixture.damageRecord(replicas.getLast(), 0);
    loseCompleteReplicas(fixture, replicas);

    sealAndConsume(fixture);

    assertThat(readIds.values()).containsExactly(1L, 4L);
    fixture.awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 3_600_000})
  void keepsBatchWhoseBadSectorHasRecoveredBeforeUncleanSeal(int segmentMillis) throws IOException {
    requireAllRecordsAfterBadSector(segmentMillis, /* sealsBeforeRecovery= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "the seal must decide each offset, and cannot tell whether a sector will recover",
      withExceptions = AssertionError.class)
  void keepsBatchWhoseBadSectorRecoversAfterUncleanSeal() throws IOException {
    requireAllRecordsAfterBadSector(5000, /* sealsBeforeRecovery= */ true);
  }

  private void requireAllRecordsAfterBadSector(int segmentMillis, boolean sealsBeforeRecovery)
      throws IOException {
    var fixture = new ClusterFixture(6, 1, settings -> settings);
    Map<String, String> config = Map.of("segment.ms", String.valueOf(segmentMillis));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, config, callback));
    fixture.appendRecords(1000);
    fixture.runSeconds(10);
    List<SimulatedBroker> replicas = fixture.listReplicas(fixture.listSegments().getFirst());
    SimulatedDisk disk = replicas.getLast().getMachine().getDisk();
    var positionsByPath = new TreeMap<String, Long>();
    ClusterFixture.damageRecord(replicas.getLast(), 10, positionsByPath::put);
    String path = positionsByPath.firstKey();
    long position = positionsByPath.get(path) & -Disk.BLOCK_SIZE_BYTES;
    ByteBuffer block = ByteBuffer.allocate(Disk.BLOCK_SIZE_BYTES);
    try (DiskFile file = disk.openFile(path)) {
      file.read(block, position);
      disk.createBadSector(path, position);
      fixture.loseBrokers(replicas.subList(0, 2));
      fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
      fixture.runSeconds(60);
      assertThat(readIds).doesNotContainValue(10L);
      if (sealsBeforeRecovery) {
        fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
      }
      file.write(block.flip(), position);
    }

    sealAndConsume(fixture);

    assertThat(readIds).isEqualTo(fixture.getRecordIds(TOPIC));
  }

  @Test
  void keepsRecordsOfCopyThatInterruptedRepairLeft() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    interruptRepairAndLoseReplicas(fixture).startIfStopped();
    fixture.runSeconds(30);

    sealAndConsume(fixture);

    assertThat(readIds.values()).containsExactly(0L, 1L, 2L, 3L, 4L);
    requireEqualReplicas(fixture);
    assertThat(fixture.listSegments().getFirst().getUnclean()).isFalse();
  }

  @Test
  void waitsForStoppedBrokerThatMayHoldUnlistedCopy() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    loseCompleteReplicas(fixture, replicas);
    fixture.runSeconds(60);
    List<SimulatedBroker> activeReplicas = fixture.listActiveReplicas();
    SimulatedBroker unlisted =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !replicas.contains(broker) && !activeReplicas.contains(broker))
            .findFirst()
            .orElseThrow();
    unlisted.getMachine().killProcess();

    Result<Empty> result =
        fixture.simulator.awaitResult(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(result).matches(Result::isFailure);
    assertThat(result.getFailure().getMessage()).contains("brokerId=" + unlisted.getId());

    unlisted.startIfStopped();
    fixture.waitUntil(unlisted::isReady);
    sealAndConsume(fixture);
    assertThat(readIds.values()).containsExactly(0L, 1L, 4L);
  }

  @Test
  void marksRebuiltSegmentAsUnclean() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    loseCompleteReplicas(fixture, sealWithLaggingReplica(fixture));

    sealAndConsume(fixture);

    assertThat(fixture.listSegments().getFirst().getUnclean()).isTrue();
  }

  @Test
  void acceptsRepeatedUncleanSealAfterRebuild() throws IOException {
    var fixture = new ClusterFixture(6, 1, settings -> settings);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of("segment.ms", "5000"), callback));
    fixture.appendRecords(1000);
    fixture.runSeconds(10);
    List<SimulatedBroker> replicas = fixture.listReplicas(fixture.listSegments().getFirst());
    ClusterFixture.damageRecord(replicas.getLast(), 10);
    fixture.loseBrokers(replicas.subList(0, 2));
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(60);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    fixture.appendRecords(1);
    assertThat(fixture.listSegments().getFirst().getUnclean()).isTrue();

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesReplicaFromBackupThatPrecedesRebuild(boolean isBackupComplete) throws IOException {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    SimulatedBroker survivor = replicas.getLast();
    if (isBackupComplete) {
      survivor.startIfStopped();
      fixture.awaitHealth();
      fixture.runSeconds(1);
      survivor.getMachine().killProcess();
    }
    SimulatedDisk.Snapshot backup = survivor.getMachine().getDisk().createSnapshot();
    ClusterFixture.damageRecord(survivor, 0);
    loseCompleteReplicas(fixture, replicas);
    sealAndConsume(fixture);
    fixture.awaitHealth();
    assertThat(readIds).doesNotContainValue(0L);

    survivor.getMachine().cutPower();
    survivor.getMachine().getDisk().restoreSnapshot(backup);
    survivor.startIfStopped();
    fixture.runSeconds(60);

    requireEqualReplicas(fixture);
  }

  @Test
  void deletesTopicWhoseRangeAwaitsUncleanSeal() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    loseCompleteReplicas(fixture, fixture.listActiveReplicas());

    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
  }

  @Test
  void waitsForSurvivorUntilItIsDeclaredLost() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    loseCompleteReplicas(fixture, replicas);
    fixture.runSeconds(60);
    replicas.getLast().getMachine().killProcess();

    Result<Empty> result =
        fixture.simulator.awaitResult(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    assertThat(result).matches(Result::isFailure);
    assertThat(fixture.getHealth().getCounts().getUnreadableCount()).isOne();

    fixture.loseBrokers(List.of(replicas.getLast()));
    fixture.runSeconds(20);
    sealAndConsume(fixture);
    assertThat(readIds.values()).containsExactly(4L);
    fixture.awaitHealth();
  }

  @Test
  void namesRangeOfLostSegmentAndBlocksStopOfSurvivor() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    loseCompleteReplicas(fixture, replicas);
    fixture.runSeconds(60);

    ClusterHealth health = fixture.getHealth();

    assertThat(health.getStopBlockersMap()).containsKey(replicas.getLast().getId());
    assertThat(health.getProblemsList())
        .noneMatch(problem -> problem.getRemedy().contains("restart"))
        .anyMatch(problem ->
            problem.getTopicName().equals(TOPIC)
                && problem.getDescription().contains("sealed segment")
                && problem.getRemedy().contains("seal-unclean events --range 0"));
  }

  /** Returns the replicas. The last one is stopped, and lacks the two records that this appends. */
  private static List<SimulatedBroker> sealWithLaggingReplica(ClusterFixture fixture) {
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    SimulatedBroker survivor = replicas.getLast();
    survivor.getMachine().getProcess().setPaused(true);
    fixture.appendRecords(2);
    survivor.getMachine().killProcess();
    fixture.waitUntil(() -> fixture.listSegments().getFirst().hasEndOffset());
    return replicas;
  }

  /** Returns the stopped broker that has the only copy, which the shard does not list. */
  private static SimulatedBroker interruptRepairAndLoseReplicas(ClusterFixture fixture) {
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    SegmentId segmentId = getFirstSegmentId(fixture);
    long endOffset = fixture.listSegments().getFirst().getEndOffset();
    Predicate<SimulatedBroker> hasUnlistedCopy =
        broker ->
            !replicas.contains(broker)
                && broker
                    .findStoredSegment(segmentId)
                    .filter(copy -> copy.isIntactUpTo(endOffset))
                    .isPresent();
    fixture.loseBrokers(List.of(replicas.getLast()));
    fixture.simulator.runUntil(
        () -> fixture.cluster.getBrokers().stream().anyMatch(hasUnlistedCopy),
        Duration.ofMinutes(1));
    SimulatedBroker holder =
        fixture.cluster.getBrokers().stream().filter(hasUnlistedCopy).findFirst().orElseThrow();
    // The copy becomes durable, but the request that would list it is lost.
    fixture.simulator.getNetwork().isolateHost(holder.getMachine().getHostName());
    fixture.loseBrokers(replicas.subList(0, 2));
    fixture.runSeconds(1);
    holder.getMachine().cutPower();
    fixture.simulator.getNetwork().healPartitions();
    fixture.waitUntil(() -> fixture.cluster.getOperator().completeActions().isEmpty());
    assertThat(fixture.listReplicas(fixture.listSegments().getFirst())).isEmpty();
    return holder;
  }

  private static SegmentId getFirstSegmentId(ClusterFixture fixture) {
    TopicInfo topic =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback));
    return new SegmentId(
        TopicId.fromKey(topic.getTopicId()).getRangeId(0),
        fixture.listSegments().getFirst().getEpoch());
  }

  private static void requireEqualReplicas(ClusterFixture fixture) {
    fixture.awaitHealth();
    SegmentId segmentId = getFirstSegmentId(fixture);
    assertThat(
            fixture.listReplicas(fixture.listSegments().getFirst()).stream()
                .map(broker -> broker.findStoredSegment(segmentId).orElseThrow().getSizeBytes())
                .distinct())
        .as("distinct sizes of the replicas")
        .hasSize(1);
  }

  private static void loseCompleteReplicas(ClusterFixture fixture, List<SimulatedBroker> replicas) {
    SimulatedBroker survivor = replicas.getLast();
    fixture.loseBrokers(replicas.subList(0, 2));
    survivor.startIfStopped();
    fixture.waitUntil(
        () -> survivor.isReady() && fixture.cluster.getOperator().completeActions().isEmpty());
    fixture.runSeconds(10);
  }

  private void sealAndConsume(ClusterFixture fixture) {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    fixture.appendRecords(1);
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(60);
  }
}
