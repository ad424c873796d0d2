package io.seglog.simulation.recovery;

import static io.seglog.simulation.recovery.RecoveryFixture.SMALL_SEGMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.membership.MembershipSettings;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.DeleteReplicasRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardInventoryPage;
import io.seglog.protocol.message.ShardInventoryRequest;
import io.seglog.protocol.message.ShardRecoveryReport;
import io.seglog.replication.recovery.ShardInventoryService;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.Broker;
import io.seglog.server.recovery.ShardRecovery.Step;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.recovery.RecoveryFixture.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardRecoveryTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  @Test
  void leavesGapsAndDecommissionsAfterCurrentSurvivorsLoseMajority() {
    RecoveryFixture fixture = createFixture(9);
    sealSegments(fixture);
    List<SimulatedBroker> lost = fixture.listMajority();
    lost.forEach(SimulatedBroker::wipeDisk);
    fixture.runSeconds(15);
    assertThat(fixture.declareLost(lost.get(0), false)).matches(Result::isSuccess);
    assertThat(fixture.declareLost(lost.get(1), false)).matches(Result::isSuccess);
    assertRefusal(
        fixture.declareLost(lost.get(2), false),
        ErrorCode.INVALID_REQUEST,
        "last chance of a quorum");
    assertThat(fixture.declareLost(lost.get(2), true)).matches(Result::isSuccess);
    lost.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(15);
    assertThat(fixture.getHealth().getProblems(0).getRemedy())
        .startsWith("half or more of the voters of shards 0 have lost")
        .endsWith("seglog shard recover 0 --accept-data-loss");

    ShardRecoveryReport report = fixture.recoverShard().getReport();

    assertThat(report.getSourceMayLag()).isFalse();
    assertThat(report.getMissingBrokerIdsList())
        .hasSameElementsAs(lost.stream().map(SimulatedBroker::getId).toList());
    assertThat(report.getGapRangeCount()).isEqualTo(2);
    fixture.appendRecords(TOPIC, 2, 10);
    assertThat(fixture.acknowledgedIds.keySet())
        .allMatch(position ->
            position.offset() < 20
                || (position.offset() - 20 >= Segments.MAX_RECORD_COUNT
                    && position.offset() - 30 < Segments.MAX_RECORD_COUNT));
    assertRefusal(
        fixture.requestRecovery(fixture.admin, 1), ErrorCode.INVALID_REQUEST, "has a quorum");
    SimulatedBroker leaving = fixture.listVoters().getFirst();
    fixture.cluster.getOperator().startAction(leaving, ManageBrokerRequest.Action.DECOMMISSION);
    fixture.simulator.runUntil(
        () -> !fixture.cluster.getBrokers().contains(leaving), Duration.ofMinutes(5));
    fixture.awaitHealth();
    fixture.verifyAllRecords();
  }

  @Test
  void reusesNoOffsetOfSegmentThatOpenedJustBeforeLoss() {
    RecoveryFixture fixture = createFixture(3);
    createIdleTopic(fixture, "fresh", 6);
    List<SimulatedBroker> lost = fixture.listMajority();
    fixture.partitionBrokers(fixture.listMinority());
    int earlierCount = fixture.acknowledgedIds.size();
    IntStream.range(0, 6).forEach(index -> fixture.sendRecord("fresh", index, index));
    fixture.simulator.runUntil(
        () -> fixture.acknowledgedIds.size() > earlierCount, Duration.ofMillis(200));
    fixture.simulator.getNetwork().healPartitions();
    for (SimulatedBroker broker : lost) {
      fixture.simulator.getNetwork().resetConnections(broker.getMachine().getHostName(), 1);
      broker.wipeDisk();
    }
    fixture.runSeconds(2);
    lost.forEach(SimulatedBroker::startIfStopped);

    // The survivor takes itself for current. The fixture fails at each reused offset.
    assertThat(fixture.recoverShard().getReport().getSourceMayLag()).isFalse();

    fixture.awaitAppends();
    fixture.appendRecords("fresh", 6, 2);
  }

  /** With the long gossip interval, the recovery ends before any broker is declared dead. */
  @ParameterizedTest(name = "gossipInterval={0}")
  @ValueSource(strings = {"150ms", "5s"})
  void reportsRangeOfMissingBrokersWhateverGossipSays(String gossipInterval) {
    var fixture =
        new RecoveryFixture(
            SEED,
            5,
            Settings.DEFAULTS.withValue(MembershipSettings.GOSSIP_INTERVAL, gossipInterval));
    fixture.createTopic(TOPIC, 12, Map.of());
    fixture.appendRecords(TOPIC, 12, 1);
    List<Integer> voterIds = fixture.getShard().getVoterIdsList();
    List<SimulatedBroker> lost =
        fixture.describeTopic(TOPIC).ranges().stream()
            .map(range ->
                range.segments().getLast().getReplicasList().stream()
                    .map(BrokerIdentity::getBrokerId)
                    .toList())
            .filter(ids -> ids.stream().filter(voterIds::contains).count() == 2)
            .findFirst()
            .orElseThrow()
            .stream()
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    lost.forEach(SimulatedBroker::wipeDisk);
    var results = new ArrayList<Result<RecoverShardResponse>>();

    fixture.startRecovery(fixture.admin, 0, results::add);
    fixture.simulator.runUntil(
        () -> results.stream().anyMatch(RecoveryFixture::isComplete), Duration.ofMinutes(2));

    assertThat(results.getLast().getValue().getStalledRangesList())
        .anyMatch(range -> range.getAwaitedBrokerIdsCount() == 3);
  }

  @Test
  void resumesAppendsIfVotersReturnAfterFailedAttempt() {
    RecoveryFixture fixture = createFixture(7);
    List<SimulatedBroker> majority = fixture.listMajority();
    List<SimulatedBroker> others = fixture.listOtherBrokers(majority);
    majority.forEach(broker -> broker.getMachine().killProcess());
    fixture.runSeconds(5);
    IntStream.range(0, 6).forEach(index -> fixture.sendRecord(TOPIC, index % 2, index));
    fixture.admin.recoverShard(RecoveryFixture.SHARD_ID, 0, _ -> {});
    fixture.simulator.runUntil(
        () -> ShardRecoveryFaultTest.findCoordinator(others, Step.INSTALL).isPresent(),
        Duration.ofSeconds(10));
    ShardRecoveryFaultTest.findCoordinator(others, Step.INSTALL)
        .orElseThrow()
        .getMachine()
        .killProcess();

    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);

    fixture.awaitAppends();
    fixture.appendRecords(TOPIC, 2, 20);
    fixture.awaitHealth();
    assertThat(fixture.getShard().getGeneration()).isZero();
    assertThat(fixture.appendFailures).isEmpty();
    fixture.verifyAllRecords();
  }

  @Test
  void opensNoSegmentOfOldLogAfterInventory() {
    RecoveryFixture fixture = createFixture(3);
    sealSegments(fixture);
    for (SimulatedBroker member : fixture.cluster.getBrokers()) {
      Broker broker = member.findInstance().orElseThrow();
      for (int index = 0; index < broker.dataLoops().size(); index++) {
        Endpoint endpoint = Endpoint.ofDataLoop(broker.context().info(), index);
        fixture.<ShardInventoryPage>requireSuccess(callback ->
            broker
                .getEventLoop()
                .execute(() ->
                    broker
                        .controlLoop()
                        .rpc()
                        .call(
                            endpoint,
                            ShardInventoryService.LIST_SHARD_INVENTORY,
                            ShardInventoryRequest.getDefaultInstance(),
                            Duration.ofSeconds(5).toNanos(),
                            callback)));
      }
    }
    int earlierCount = fixture.acknowledgedIds.size();

    fixture.sendRecord(TOPIC, 0, 0);

    fixture.runSeconds(50);
    assertThat(fixture.acknowledgedIds).hasSize(earlierCount);
    // No generation follows, so the fence expires.
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    fixture.verifyAllRecords();
  }

  @Test
  void recoversAfterJournalsOfTwoOfThreeVotersAreDamaged() {
    RecoveryFixture fixture = createFixture(3);
    List<SimulatedBroker> survivors = fixture.listMinority();
    fixture.destroyRaftFiles(fixture.listMajority());
    survivors.forEach(SimulatedBroker::restartProcess);
    fixture.runSeconds(15);
    assertThat(fixture.getHealth().getProblems(0).getRemedy()).contains("seglog shard recover 0");

    fixture.recoverShard();

    fixture.appendRecords(TOPIC, 2, 10);
    fixture.awaitHealth();
    assertThat(fixture.getHealth().getCleanupSuspendedShardIdsList()).containsExactly(0);
    fixture.verifyAllRecords();
    assertThat(fixture.acknowledgedIds.keySet()).allMatch(position -> position.offset() < 30);
  }

  @Test
  void servesActiveSegmentsAfterTwoOfThreeBrokersReturnEmpty() {
    RecoveryFixture fixture = createFixture(3);
    List<SimulatedBroker> lost = fixture.listMajority();
    lost.forEach(SimulatedBroker::wipeDisk);
    assertThat(fixture.requestRecovery(fixture.admin, 0).getFailure().getMessage())
        .contains("needs two voters");
    lost.forEach(SimulatedBroker::startIfStopped);

    fixture.recoverShard();

    fixture.appendRecords(TOPIC, 2, 10);
    fixture.awaitHealth();
    fixture.verifyAllRecords();
  }

  @Test
  void ignoresDeletionsByOldGeneration() {
    RecoveryFixture fixture = createFixture(3);
    fixture.destroyRaftFiles(fixture.listMajority());
    fixture.recoverShard();
    fixture.awaitHealth();
    List<Broker> brokers =
        fixture.cluster.getBrokers().stream()
            .map(broker -> broker.findInstance().orElseThrow())
            .toList();
    RangeId rangeId =
        TopicId.fromKey(fixture.describeTopic(TOPIC).info().getTopicId()).getRangeId(0);
    var notice = DeleteReplicasRequest.newBuilder().addSegments(new SegmentId(rangeId, 1).toKey());

    for (Broker broker : brokers) {
      Endpoint endpoint = Endpoint.ofRange(broker.context().info(), rangeId);
      fixture.<Empty>requireSuccess(callback ->
          broker
              .getEventLoop()
              .execute(() ->
                  broker
                      .controlLoop()
                      .rpc()
                      .call(
                          endpoint,
                          ReplicaMethods.DELETE_REPLICAS,
                          notice.build(),
                          Duration.ofSeconds(5).toNanos(),
                          callback)));
    }

    fixture.verifyAllRecords();
  }

  @Test
  void recoversRecoveredShardAgain() {
    RecoveryFixture fixture = createFixture(6);
    for (int generation = 1; generation <= 3; generation++) {
      List<SimulatedBroker> majority = fixture.listMajority();
      fixture.isolateMinority();
      fixture.appendRecords(TOPIC, 2, 20);
      fixture.destroyRaftFiles(majority);
      fixture.simulator.getNetwork().healPartitions();

      assertThat(fixture.recoverShard().getNumber()).isEqualTo(generation);

      fixture.awaitHealth();
    }
    fixture.verifyAllRecords();
  }

  @Test
  void refusesWithQuorumOrWithoutSurvivor() {
    RecoveryFixture fixture = createFixture(7);
    assertRefusal(
        fixture.requestRecovery(fixture.admin, 0), ErrorCode.INVALID_REQUEST, "has a quorum");

    fixture.listVoters().forEach(broker -> broker.getMachine().killProcess());

    fixture.runSeconds(5);
    assertRefusal(
        fixture.requestRecovery(fixture.admin, 0),
        ErrorCode.INVALID_REQUEST,
        "no running broker has a log");
  }

  @Test
  void refusesOnMinoritySideOfPartition() {
    RecoveryFixture fixture = createFixture(6);
    for (SimulatedBroker inner : fixture.listMinority()) {
      for (SimulatedBroker outer : fixture.listOtherBrokers(fixture.listMinority())) {
        String outerHost = outer.getMachine().getHostName();
        fixture.simulator.schedule(
            Duration.ofSeconds(1),
            () ->
                fixture
                    .simulator
                    .getNetwork()
                    .partitionHosts(
                        List.of(outerHost),
                        List.of(inner.getMachine().getHostName(), fixture.getClientHost())));
      }
    }
    fixture.runSeconds(30);

    Result<RecoverShardResponse> result = fixture.requestRecovery(fixture.admin, 0);

    assertThat(result.getFailure().getMessage()).contains("minority side of a partition");
  }

  @Test
  void findsLaterTopicsRangesAndSegmentsAndDeduplicatesRetries() {
    RecoveryFixture fixture = createFixture(7);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    TopicId laterId = TopicId.fromKey(fixture.createTopic("later", 2, SMALL_SEGMENTS).getTopicId());
    fixture.alterTopic(TOPIC, 3, Map.of());
    fixture.restartProducer();
    fixture.appendRecords("later", 2, 30);
    fixture.appendRecords(TOPIC, 3, 30);
    // The producer gets no acknowledgement of these, and sends them again after the recovery.
    fixture
        .cluster
        .getBrokers()
        .forEach(broker ->
            fixture
                .simulator
                .getNetwork()
                .blockLink(broker.getMachine().getHostName(), fixture.getClientHost()));
    IntStream.range(0, 3).forEach(index -> fixture.sendRecord(TOPIC, index, index));
    fixture.simulator.runFor(Duration.ofMillis(100));
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.deleteTopicLogs();
    fixture.destroyRaftFiles(majority);
    fixture.listOtherBrokers(majority).forEach(SimulatedBroker::restartProcess);
    fixture.simulator.getNetwork().healPartitions();

    ShardRecoveryReport report = fixture.recoverShard().getReport();

    assertThat(report.getUnnamedTopicNamesList()).containsExactly("recovered-" + laterId + "-0");
    assertThat(report.getAddedRangeCount()).isOne();
    assertThat(report.getGapRangeCount()).isZero();
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    fixture.appendRecords(TOPIC, 3, 5);
    fixture.awaitHealth();
    fixture.verifyAllRecords();
    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.deleteTopic("recovered-" + laterId + "-0", callback));
    fixture.runSeconds(5);
    assertThat(fixture.findStoredPositions(fixture.cluster.getBrokers()))
        .noneMatch(position -> position.rangeId().getTopicId().equals(laterId));
  }

  @Test
  void suspendsOldRetentionUntilOperatorResumesIt() {
    RecoveryFixture fixture = createFixture(5);
    fixture.alterTopic(TOPIC, 0, Map.of("retention.ms", "30000"));
    fixture.runSeconds(1);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    fixture.alterTopic(TOPIC, 0, Map.of("retention.ms", "-1"));
    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    fixture.runSeconds(90);
    fixture.verifyAllRecords();
    assertThat(countSuspendedReplicas(fixture)).isEqualTo(fixture.listVoters().size());
    assertThat(fixture.getHealth().getProblemsList())
        .singleElement()
        .extracting(Problem::getRemedy)
        .asString()
        .contains("resume-cleanup");
    fixture.resumeCleanup(false);
    fixture.runSeconds(10);
    assertThat(fixture.findStoredPositions(fixture.cluster.getBrokers())).isEmpty();
    assertThat(fixture.getHealth().getCleanupSuspendedShardIdsList()).isEmpty();
    assertThat(countSuspendedReplicas(fixture)).isZero();
    fixture.awaitHealth();
  }

  @Test
  void continuesConsumersThatWaitAtLeadersOfLostLog() {
    RecoveryFixture fixture = createFixture(9);
    createIdleTopic(fixture, "idle", 24);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    fixture.appendRecords("idle", 24, 1);
    var readIds = new HashMap<Position, Long>();
    fixture.startConsumers(readIds);
    fixture.runSeconds(15);
    majority.forEach(broker -> broker.getMachine().killProcess());
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    majority.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    fixture.restartProducer();
    fixture.appendRecords("idle", 24, 1);
    fixture.runSeconds(5);
    assertThat(readIds).containsAllEntriesOf(fixture.acknowledgedIds);
  }

  @Test
  void findsReadableStartAfterSurvivorsMissTrim() {
    RecoveryFixture fixture = createFixture(7);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.createTopic("trimmed", 12, Map.of());
    fixture.runSeconds(1);
    fixture.isolateMinority();
    fixture.appendRecords("trimmed", 12, 4);
    List<TopicRange> ranges =
        IntStream.range(0, 12).mapToObj(index -> new TopicRange("trimmed", index)).toList();
    ranges.forEach(range ->
        fixture.<Long>requireSuccess(callback -> fixture.admin.trimRange(range, 2, callback)));
    Set<Position> expected = fixture.verifyRecords(Set.of()).keySet();
    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    fixture.verifyRecords(expected);
  }

  @Test
  void adoptsRetentionAndCompactionThatSurvivorMissed() {
    var fixture = new RecoveryFixture(SEED, 7);
    fixture.createTopic("expiring", 1, Map.of("segment.bytes", "8192", "retention.bytes", "30000"));
    fixture.createTopic("compacted", 1, RecoveryFixture.COMPACTED_SEGMENTS);
    appendKeyedRecords(fixture);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    appendKeyedRecords(fixture);
    appendKeyedRecords(fixture);
    Set<Position> expected = fixture.verifyRecords(Set.of()).keySet();
    assertThat(
            fixture.describeTopic("compacted").ranges().getFirst().segments().getFirst().getEpoch())
        .isLessThan(-1);
    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    assertThat(fixture.verifyRecords(expected).keySet()).isEqualTo(expected);
    fixture.resumeCleanup(false);
    fixture.awaitHealth();
    appendKeyedRecords(fixture);
    assertThat(
            fixture.describeTopic("compacted").ranges().getFirst().segments().getFirst().getEpoch())
        .isLessThanOrEqualTo(-fixture.getShard().getFirstEpoch());
  }

  @Test
  void keepsUnlistedReplicasOfReturningMajorityAndFencesItsOldDisks() {
    RecoveryFixture fixture = createFixture(3);
    sealSegments(fixture);
    List<SimulatedBroker> majority = fixture.listMajority();
    List<SimulatedDisk.Snapshot> backups =
        majority.stream().map(broker -> broker.getMachine().getDisk().createSnapshot()).toList();
    fixture.isolateMinority();
    fixture.createTopic("later", 1, SMALL_SEGMENTS);
    fixture.appendRecords("later", 1, 20);
    fixture.appendRecords(TOPIC, 2, 20);
    for (SimulatedBroker broker : majority) {
      // The sockets would otherwise deliver these records to the minority.
      fixture.simulator.getNetwork().resetConnections(broker.getMachine().getHostName(), 1);
      broker.getMachine().killProcess();
    }
    fixture.simulator.getNetwork().healPartitions();
    IntStream.range(0, 2).forEach(_ -> fixture.cluster.addBroker());
    fixture.runSeconds(20);

    assertThat(fixture.recoverShard().getReport().getGapRangeCount()).isEqualTo(2);

    majority.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    fixture.restartProducer();
    fixture.appendRecords(TOPIC, 2, 5);
    fixture.resumeCleanup(false);
    fixture.runSeconds(60);
    assertThat(fixture.findStoredPositions(fixture.cluster.getBrokers()))
        .isEqualTo(fixture.acknowledgedIds.keySet());
    fixture.resumeCleanup(true);
    fixture.runSeconds(60);
    Set<Position> remaining = fixture.findStoredPositions(fixture.cluster.getBrokers());
    assertThat(remaining).hasSize(2 * (20 + 5));
    for (int index = 0; index < majority.size(); index++) {
      majority.get(index).getMachine().cutPower();
      majority.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
      majority.get(index).startIfStopped();
      fixture.awaitHealth();
    }
    assertThat(fixture.getShard().getGeneration()).isOne();
    fixture.verifyRecords(remaining);
  }

  @Test
  void keepsOffsetsAndRefusesGroupEpochsOfLostLog() {
    RecoveryFixture fixture = createFixture(3);
    GroupTopic key =
        GroupTopic.newBuilder()
            .setGroup("readers")
            .setTopicId(fixture.describeTopic(TOPIC).info().getTopicId())
            .build();
    long knownEpoch = advanceGroupEpoch(fixture, key, 1).getEpoch();
    assertThat(commitOffset(fixture, key, knownEpoch)).matches(Result::isSuccess);
    fixture.runSeconds(1);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    long lostEpoch = advanceGroupEpoch(fixture, key, 2).getEpoch();
    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    assertRefusal(commitOffset(fixture, key, knownEpoch), ErrorCode.STALE_EPOCH, "superseded");
    assertThat(advanceGroupEpoch(fixture, key, 3).getOffsets(0).getOffset()).isEqualTo(7);
    assertRefusal(commitOffset(fixture, key, lostEpoch), ErrorCode.STALE_EPOCH, "superseded");
  }

  private static GroupOffsets advanceGroupEpoch(
      RecoveryFixture fixture, GroupTopic key, long requestId) {
    var advance =
        AdvanceGroupEpoch.newBuilder()
            .setKey(key)
            .setRequestId(requestId)
            .setRetentionMillis(3_600_000);
    return fixture
        .submitOperation(Operation.newBuilder().setAdvanceGroupEpoch(advance))
        .getValue()
        .getGroupOffsets();
  }

  private static Result<OperationResult> commitOffset(
      RecoveryFixture fixture, GroupTopic key, long epoch) {
    var commit =
        CommitOffsets.newBuilder()
            .setSequence(1)
            .addOffsets(CommittedOffset.newBuilder().setOffset(7));
    commit.getWriterBuilder().setKey(key).setEpoch(epoch);
    return fixture.submitOperation(Operation.newBuilder().setCommitOffsets(commit));
  }

  private static long countSuspendedReplicas(RecoveryFixture fixture) {
    return fixture.cluster.getBrokers().stream()
        .map(broker -> broker.getMachine().getProcess().getMetrics())
        .filter(metrics -> metrics.getValue("shard_cleanup_suspended_replicas") > 0)
        .count();
  }

  private static void appendKeyedRecords(RecoveryFixture fixture) {
    for (int index = 0; index < 60; index++) {
      fixture.sendRecord("expiring", 0, index);
      fixture.sendRecord("compacted", 0, index % 10);
    }
    fixture.awaitAppends();
    fixture.runSeconds(30);
  }

  private static RecoveryFixture createFixture(int brokerCount) {
    var fixture = new RecoveryFixture(SEED, brokerCount);
    fixture.createTopic(TOPIC, 2, SMALL_SEGMENTS);
    fixture.appendRecords(TOPIC, 2, 20);
    fixture.runSeconds(5);
    return fixture;
  }

  private static void sealSegments(RecoveryFixture fixture) {
    fixture.alterTopic(TOPIC, 0, Map.of("segment.ms", "1000"));
    fixture.runSeconds(10);
    assertThat(fixture.getHealth().getCounts().getActiveCount()).isZero();
  }

  private static void assertRefusal(Result<?> result, ErrorCode code, String text) {
    assertThat(result).matches(value -> value.hasErrorCode(code), "has code=" + code);
    assertThat(result.getFailure().getMessage()).contains(text);
  }

  /** Each range gets one record, in a segment that is then sealed. */
  private static void createIdleTopic(RecoveryFixture fixture, String name, int rangeCount) {
    fixture.createTopic(name, rangeCount, Map.of("segment.ms", "1000"));
    fixture.appendRecords(name, rangeCount, 1);
    fixture.runSeconds(5);
  }
}
