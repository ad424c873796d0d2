package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.seglog.groups.query.LagReader;
import io.seglog.protocol.Result;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRecoveryReport;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One clock, an old source and a short list of lost disks justify no deletion. */
class RecoveryEvidenceTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  @ParameterizedTest(name = "slowBrokerIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void expiresNoRecordBySlowClockOfOneBroker(int slowBrokerIndex) {
    var fixture = new RecoveryFixture(SEED, 3);
    fixture.createTopic(TOPIC, 1, Map.of("segment.bytes", "8192", "retention.ms", "86400000"));
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.appendRecords(TOPIC, 1, 40);
    SimulatedBroker slowBroker = fixture.cluster.getBrokers().get(slowBrokerIndex);
    slowBroker.getMachine().shiftWallClock(Duration.ofDays(-2));

    recoverFromBackup(fixture, backup);
    fixture.resumeCleanup(false);
    fixture.runSeconds(60);

    fixture.verifyAllRecords();
  }

  @Test
  void restartsRetentionOfOffsetsInOldBackup() {
    var fixture = new RecoveryFixture(SEED, 3);
    GroupTopic key =
        GroupTopic.newBuilder()
            .setGroup("readers")
            .setTopicId(fixture.createTopic(TOPIC, 1, Map.of()).getTopicId())
            .build();
    var advance =
        AdvanceGroupEpoch.newBuilder().setKey(key).setRequestId(1).setRetentionMillis(60_000);
    long epoch =
        fixture
            .submitOperation(Operation.newBuilder().setAdvanceGroupEpoch(advance))
            .getValue()
            .getGroupOffsets()
            .getEpoch();
    commitOffset(fixture, key, epoch, 1);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    for (int offset = 2; offset <= 4; offset++) {
      fixture.runSeconds(30);
      commitOffset(fixture, key, epoch, offset);
    }

    recoverFromBackup(fixture, backup);

    fixture.runSeconds(30);
    assertThat(fetchOffsets(fixture, key))
        .extracting(CommittedOffset::getOffset)
        .containsExactly(1L);
    fixture.runSeconds(60);
    assertThat(fetchOffsets(fixture, key)).isEmpty();
  }

  @ParameterizedTest(name = "usesBackup={0}")
  @ValueSource(booleans = {false, true})
  void countsLostDisksThatSourceDoesNotNameButNoEmptiedOnes(boolean usesBackup) {
    var fixture = new RecoveryFixture(SEED, 3);
    fixture.createTopic(TOPIC, 1, Map.of());
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    List<SimulatedBroker> added =
        IntStream.range(0, 3).mapToObj(_ -> fixture.cluster.addBroker()).toList();
    fixture.awaitHealth();
    decommissionBroker(fixture, added.getFirst());
    List<SimulatedBroker> lost = added.subList(1, 3);
    for (SimulatedBroker broker : lost) {
      broker.wipeDisk();
      fixture.runSeconds(15);
      assertThat(fixture.declareLost(broker, false)).matches(Result::isSuccess);
      decommissionBroker(fixture, broker);
      fixture.awaitHealth();
    }

    ShardRecoveryReport report;
    if (usesBackup) {
      report = recoverFromBackup(fixture, backup);
    } else {
      fixture.destroyRaftFiles(fixture.listMajority());
      report = fixture.recoverShard().getReport();
    }

    assertThat(report.getMissingBrokerIdsList())
        .isEqualTo(lost.stream().map(SimulatedBroker::getId).toList());
    assertThat(report.getGapRangeCount()).isOne();
  }

  @Test
  void servesUnnamedTopicsAfterSplits() {
    var fixture = new RecoveryFixture(SEED, 3);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    for (int index = 0; index < 8; index++) {
      fixture.createTopic(TOPIC + index, 1, Map.of());
      fixture.appendRecords(TOPIC + index, 1, 2);
    }
    fixture.runSeconds(1);
    fixture.deleteTopicLogs();
    assertThat(recoverFromBackup(fixture, backup).getUnnamedTopicCount()).isEqualTo(8);

    for (int shardId : List.of(0, 1, 0)) {
      ShardSplitTest.splitShard(fixture, shardId);
    }

    assertThat(
            fixture
                .<DescribeClusterResponse>requireSuccess(fixture.admin::describeCluster)
                .getShardsCount())
        .isEqualTo(4);
    fixture.verifyAllRecords();
  }

  @Test
  void continuesAfterGapOfRecoveryThatBackupPredates() {
    var fixture = new RecoveryFixture(SEED, 5);
    fixture.createTopic(TOPIC, 1, Map.of("segment.ms", "1000"));
    fixture.appendRecords(TOPIC, 1, 3);
    fixture.runSeconds(5);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    List<SimulatedBroker> absent = fixture.listMajority();
    absent.forEach(broker -> broker.getMachine().killProcess());
    fixture.runSeconds(15);
    assertThat(fixture.recoverShard().getReport().getGapRangeCount()).isOne();
    absent.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();

    recoverFromBackup(fixture, backup);

    // A consumer has crossed the first gap.
    fixture.appendRecords(TOPIC, 1, 1);
    assertThat(List.copyOf(fixture.acknowledgedIds.keySet()).getLast().offset())
        .isGreaterThanOrEqualTo(3L + Segments.MAX_RECORD_COUNT);
    fixture.verifyAllRecords();
  }

  @Test
  void countsNoLagInConsecutiveGapsOfEmptyRange() {
    var fixture = new RecoveryFixture(SEED, 5);
    TopicKey topicId = fixture.createTopic(TOPIC, 1, Map.of()).getTopicId();
    for (int count = 0; count < 2; count++) {
      List<SimulatedBroker> absent = fixture.listMajority();
      absent.forEach(broker -> broker.getMachine().killProcess());
      fixture.runSeconds(15);
      assertThat(fixture.recoverShard().getReport().getGapRangeCount()).isOne();
      absent.forEach(SimulatedBroker::startIfStopped);
      fixture.awaitHealth();
    }
    fixture.appendRecords(TOPIC, 1, 3);
    var listing =
        ListSegments.newBuilder().setRange(TopicId.fromKey(topicId).getRangeId(0).toKey());

    SegmentPage page =
        fixture
            .submitOperation(Operation.newBuilder().setListSegments(listing))
            .getValue()
            .getSegmentPage();

    assertThat(LagReader.countLag(page, OptionalLong.of(0), 2L * Segments.MAX_RECORD_COUNT + 3))
        .isEqualTo(3);
    fixture.verifyAllRecords();
  }

  @Test
  void keepsNameAndRangeCountOfLaterTopicAfterRestarts() {
    var fixture = new RecoveryFixture(SEED, 3);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.createTopic(TOPIC, 2, Map.of());
    fixture.appendRecords(TOPIC, 1, 1);

    recoverFromBackup(fixture, backup);

    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName, TopicSummary::getRangeCount)
        .containsExactly(tuple(TOPIC, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void revivesNoTopicThatWasDeletedAfterBackup(int recordCount) {
    var fixture = new RecoveryFixture(SEED, 3);
    fixture.createTopic(TOPIC, 1, Map.of());
    fixture.appendRecords(TOPIC, 1, recordCount);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.runSeconds(1);

    assertThat(recoverFromBackup(fixture, backup).getDeletedTopicCount()).isOne();

    assertThat(fixture.listTopics()).isEmpty();
  }

  @Test
  void revivesNoTopicThatWasDeletedRightBeforeLossOfShard() {
    var fixture = new RecoveryFixture(SEED, 3);
    fixture.createTopic(TOPIC, 1, Map.of());
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));

    recoverFromBackup(fixture, backup);

    assertThat(fixture.listTopics()).isEmpty();
  }

  /** A Kafka consumer whose leader epoch is below the first epoch starts the successor again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void marksSuccessorOfTopicThatWasDeletedAfterBackup(int backedUpRecordCount) {
    var fixture = new RecoveryFixture(SEED, 3);
    fixture.createTopic(TOPIC, 1, Map.of());
    fixture.appendRecords(TOPIC, 1, backedUpRecordCount);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.appendRecords(TOPIC, 1, 3);
    int deletedEpoch = fixture.describeTopic(TOPIC).info().getRoutes(0).getEpoch();
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.runSeconds(1);
    recoverFromBackup(fixture, backup);

    TopicId successorId = TopicId.fromKey(fixture.createTopic(TOPIC, 1, Map.of()).getTopicId());

    var request = ListSegments.newBuilder().setRange(successorId.getRangeId(0).toKey());
    SegmentPage page =
        fixture
            .submitOperation(Operation.newBuilder().setListSegments(request))
            .getValue()
            .getSegmentPage();
    assertThat(page.getTopicFirstEpoch()).isGreaterThan(deletedEpoch);
  }

  /** The first recovery sees no tombstone, and the second one sees those of an old generation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keepsDeletedTopicThatEarlierRecoveryHasRestored(int recordCount) {
    var fixture = new RecoveryFixture(SEED, 5);
    fixture.createTopic(TOPIC, 1, Map.of());
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    List<SimulatedBroker> absent = fixture.listMajority();
    List<SimulatedBroker> others = fixture.listOtherBrokers(absent);
    others.forEach(broker -> broker.getMachine().killProcess());
    fixture.runSeconds(15);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.runSeconds(1);
    absent.forEach(broker -> broker.getMachine().killProcess());
    others.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(15);
    assertThat(fixture.recoverShard().getReport().getDeletedTopicCount()).isZero();
    absent.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    fixture.appendRecords(TOPIC, 1, recordCount);

    recoverFromBackup(fixture, backup);

    assertThat(fixture.listTopics()).extracting(TopicSummary::getName).containsExactly(TOPIC);
    fixture.verifyAllRecords();
  }

  /** The returned brokers have the name of a successor that the first recovery did not see. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesNoRestoredTopicByItsUnlistedSuccessor(boolean usesBackup) {
    var fixture = new RecoveryFixture(SEED, 5);
    TopicKey restoredId = fixture.createTopic(TOPIC, 1, Map.of()).getTopicId();
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    List<SimulatedBroker> others = fixture.listMinority();
    others.forEach(broker -> broker.getMachine().killProcess());
    List<SimulatedBroker> absent = fixture.listOtherBrokers(others);
    fixture.runSeconds(15);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.createTopic(TOPIC, 1, Map.of());
    fixture.appendRecords(TOPIC, 1, 3);
    fixture.runSeconds(1);
    absent.forEach(broker -> broker.getMachine().killProcess());
    others.forEach(SimulatedBroker::startIfStopped);
    IntStream.range(0, 3).forEach(_ -> fixture.cluster.addBroker());
    fixture.runSeconds(20);
    fixture.recoverShard();
    absent.forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    fixture.restartProducer();
    fixture.appendRecords(TOPIC, 1, 3);

    if (usesBackup) {
      recoverFromBackup(fixture, backup);
    } else {
      fixture.destroyRaftFiles(fixture.listMajority());
      fixture.recoverShard();
    }

    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName, TopicSummary::getTopicId)
        .contains(tuple(TOPIC, restoredId));
  }

  private static ShardRecoveryReport recoverFromBackup(
      RecoveryFixture fixture, ShardBackup backup) {
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listVoters());
    return backup.recoverShard(shard).getReport();
  }

  private static void decommissionBroker(RecoveryFixture fixture, SimulatedBroker broker) {
    fixture.cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECOMMISSION);
    fixture.simulator.runUntil(
        () -> !fixture.cluster.getBrokers().contains(broker), Duration.ofMinutes(5));
  }

  private static void commitOffset(
      RecoveryFixture fixture, GroupTopic key, long epoch, long offset) {
    var commit =
        CommitOffsets.newBuilder()
            .setSequence(offset)
            .addOffsets(CommittedOffset.newBuilder().setOffset(offset));
    commit.getWriterBuilder().setKey(key).setEpoch(epoch);
    assertThat(fixture.submitOperation(Operation.newBuilder().setCommitOffsets(commit)))
        .matches(Result::isSuccess);
  }

  private static List<CommittedOffset> fetchOffsets(RecoveryFixture fixture, GroupTopic key) {
    return fixture
        .submitOperation(Operation.newBuilder().setFetchOffsets(key))
        .getValue()
        .getGroupOffsets()
        .getOffsetsList();
  }
}
