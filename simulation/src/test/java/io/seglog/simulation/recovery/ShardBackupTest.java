package io.seglog.simulation.recovery;

import static io.seglog.simulation.recovery.RecoveryFixture.SMALL_SEGMENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.Segments;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRecoveryReport;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.recovery.RecoveryFixture.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovers a shard from a backup, after its topics have changed and all its voters are lost. */
class ShardBackupTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  static LongStream generateSeeds() {
    return LongStream.range(SEED, SEED + Long.getLong("simulation.seeds", 4));
  }

  /** Even seeds destroy the voters' Raft files, and odd seeds their whole disks. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void servesEveryStoredRecordAfterLossOfAllVoters(long seed) {
    var fixture = new RecoveryFixture(seed, 12);
    fixture.createTopic(TOPIC, 2, SMALL_SEGMENTS);
    fixture.createTopic("trimmed", 2, SMALL_SEGMENTS);
    fixture.createTopic("recreated", 2, SMALL_SEGMENTS);
    fixture.createTopic("deleted", 2, SMALL_SEGMENTS);
    fixture.createTopic("expiring", 2, Map.of("segment.bytes", "8192", "retention.bytes", "30000"));
    fixture.createTopic("compacted", 2, RecoveryFixture.COMPACTED_SEGMENTS);
    appendKeyedRecords(fixture);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    changeCluster(fixture);
    Set<Position> readable = fixture.verifyRecords(Set.of()).keySet();
    var expected = new HashSet<>(readable);
    ShardInfo shard = fixture.getShard();
    List<SimulatedBroker> voters = fixture.listVoters();
    boolean destroysDisks = seed % 2 == 1;
    if (destroysDisks) {
      expected.retainAll(fixture.findStoredPositions(fixture.listOtherBrokers(voters)));
      voters.forEach(SimulatedBroker::wipeDisk);
    } else {
      fixture.destroyRaftFiles(voters);
    }

    ShardRecoveryReport report = backup.recoverShard(shard).getReport();

    assertThat(report.getSource()).startsWith("the backup of shard 0");
    assertThat(expected).hasSizeGreaterThan(readable.size() / 3);
    if (destroysDisks) {
      voters.forEach(fixture::excludeDestroyedDisk);
      voters.forEach(SimulatedBroker::startIfStopped);
    }
    fixture.followAdviceUntilAvailable();
    // The fixture fails at each reused offset.
    var earlierPositions = Set.copyOf(fixture.acknowledgedIds.keySet());
    fixture.restartProducer();
    fixture
        .listTopics()
        .forEach(topic -> fixture.appendRecords(topic.getName(), topic.getRangeCount(), 3));
    fixture.acknowledgedIds.keySet().stream()
        .filter(position -> !earlierPositions.contains(position))
        .forEach(expected::add);
    Set<Position> recovered = fixture.verifyRecords(expected).keySet();
    if (!destroysDisks) {
      assertThat(recovered).isEqualTo(expected);
    }
  }

  @Test
  void givesNamesToLaterAndRecreatedTopicsThatRunningBrokersKnow() {
    RecoveryFixture fixture = createFixture(12);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    TopicInfo recreated = fixture.createTopic(TOPIC, 8, Map.of());
    TopicInfo later = fixture.createTopic("later", 8, Map.of());
    var deletedPositions = Set.copyOf(fixture.acknowledgedIds.keySet());
    fixture.restartProducer();
    fixture.appendRecords(TOPIC, 8, 3);
    fixture.appendRecords("later", 8, 3);
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listVoters());

    ShardRecoveryReport report = backup.recoverShard(shard).getReport();

    assertThat(report.getAddedTopicNamesList()).containsExactlyInAnyOrder(TOPIC, "later");
    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName, TopicSummary::getTopicId)
        .containsExactlyInAnyOrder(
            tuple(TOPIC, recreated.getTopicId()), tuple("later", later.getTopicId()));
    fixture.appendRecords(TOPIC, 8, 3);
    fixture.appendRecords("later", 8, 3);
    var expected = new HashSet<>(fixture.acknowledgedIds.keySet());
    expected.removeAll(deletedPositions);
    assertThat(fixture.verifyRecords(expected).keySet()).isEqualTo(expected);
  }

  /** With fewer ranges, a keyed producer would send its keys to other ranges than before. */
  @Test
  void restoresUnwrittenRangesOfLaterAndGrownTopics() {
    RecoveryFixture fixture = createFixture(12);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.createTopic("later", 16, Map.of());
    fixture.alterTopic(TOPIC, 16, Map.of());
    fixture.restartProducer();
    fixture.appendRecords("later", 8, 1);
    fixture.appendRecords(TOPIC, 8, 1);
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listVoters());

    backup.recoverShard(shard);

    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getRangeCount)
        .containsExactly(16, 16);
    fixture.restartProducer();
    fixture.appendRecords("later", 16, 1);
    fixture.verifyAllRecords();
  }

  @Test
  void usesNewerOfBackupAndSurvivor() {
    RecoveryFixture fixture = createFixture(7);
    ShardBackup oldBackup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.createTopic("after-backup", 1, Map.of());
    fixture.runSeconds(1);
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listMajority());

    assertThat(oldBackup.recoverShard(shard).getReport().getSource()).startsWith("the log on");

    fixture.awaitHealth();
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    fixture.createTopic("after-survivor", 1, Map.of());
    ShardBackup newBackup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();

    assertThat(newBackup.recoverShard(fixture.getShard()).getReport().getSource())
        .startsWith("the backup");

    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName)
        .containsExactlyInAnyOrder(TOPIC, "after-backup", "after-survivor");
    fixture.verifyAllRecords();
  }

  @ParameterizedTest(name = "recoversParentFirst={0}")
  @ValueSource(booleans = {true, false})
  void recoversParentAndDescendantsFromBackupBeforeSplits(boolean recoversParentFirst) {
    var fixture = new RecoveryFixture(SEED, 3);
    List<String> names = ShardSplitTest.createWrittenTopics(fixture);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    ShardSplitTest.splitShard(fixture, 0);
    ShardSplitTest.splitShard(fixture, 1);
    names.forEach(name -> fixture.appendRecords(name, 1, 10));
    fixture.awaitHealth();
    fixture.runSeconds(5);
    List<ShardInfo> shards = ShardSplitTest.listShards(fixture);
    fixture.destroyRaftFiles(fixture.cluster.getBrokers());

    (recoversParentFirst ? shards : shards.reversed()).forEach(backup::recoverShard);

    assertThat(ShardSplitTest.listShards(fixture)).hasSize(3);
    assertTopicsAndRecords(fixture, names);
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 6, 12, 18, 24, 30, 45})
  void coversEveryHashDuringSplit(int delayMillis) {
    var fixture = new RecoveryFixture(SEED, 3);
    List<String> names = ShardSplitTest.createWrittenTopics(fixture);
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(3));
    fixture.admin.splitShard(fixture.getShard(), _ -> {});
    fixture.simulator.runFor(Duration.ofMillis(delayMillis));

    var backups = new ArrayList<ShardBackup>();
    for (long hash = 0;
        hash <= Integer.MAX_VALUE;
        hash = backups.getLast().header().getLastHash() + 1L) {
      backups.add(ShardBackup.readBackup(fixture.simulator, fixture.admin, (int) hash));
      assertThat(backups.getLast().header().getFirstHash()).isEqualTo(hash);
    }

    fixture.runSeconds(5);
    List<ShardInfo> shards = ShardSplitTest.listShards(fixture);
    assertThat(shards).hasSize(2);
    fixture.destroyRaftFiles(fixture.cluster.getBrokers());
    for (ShardInfo shard : shards) {
      backups.stream()
          .filter(backup -> ShardBackups.coversShard(backup.header(), shard))
          .findFirst()
          .orElseThrow()
          .recoverShard(shard);
    }
    assertTopicsAndRecords(fixture, names);
  }

  @Test
  void recoversTwiceFromOneBackup() {
    RecoveryFixture fixture = createFixture(3);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    for (int generation = 1; generation <= 2; generation++) {
      fixture.appendRecords(TOPIC, 2, 20);
      ShardInfo shard = fixture.getShard();
      fixture.destroyRaftFiles(fixture.listVoters());

      assertThat(backup.recoverShard(shard).getNumber()).isEqualTo(generation);

      fixture.awaitHealth();
    }
    fixture.appendRecords(TOPIC, 2, 20);
    fixture.verifyAllRecords();
    assertThat(fixture.acknowledgedIds.keySet()).allMatch(position -> position.offset() < 80);
  }

  @Test
  void servesRecordsAroundGapOfEarlierRecoveryAfterItsMissingDisksReturn() {
    var fixture = new RecoveryFixture(SEED, 6);
    fixture.createTopic(TOPIC, 12, SMALL_SEGMENTS);
    fixture.appendRecords(TOPIC, 12, 2);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    List<SimulatedBroker> missing = fixture.listMajority();
    fixture.isolateMinority();
    fixture.appendRecords(TOPIC, 12, 10);
    missing.forEach(broker -> broker.getMachine().killProcess());
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(20);
    fixture.recoverShard();
    missing.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(30);
    fixture.restartProducer();
    fixture.appendRecords(TOPIC, 12, 2);
    Set<Position> expected = fixture.verifyRecords(Set.of()).keySet();
    Set<Position> stored = fixture.findStoredPositions(fixture.cluster.getBrokers());
    assertThat(stored.size()).isGreaterThan(expected.size());
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.cluster.getBrokers());

    ShardRecoveryReport report = backup.recoverShard(shard).getReport();

    assertThat(report.getMissingSegmentCount()).isZero();
    assertThat(report.getUnlistedRangeCount()).isPositive();
    fixture.resumeCleanup(/* deletesUnlisted= */ false);
    fixture.runSeconds(60);
    fixture.verifyRecords(expected);
    assertThat(fixture.findStoredPositions(fixture.cluster.getBrokers())).containsAll(stored);
  }

  @Test
  void deletesNoRecordOfLaterTopicsAfterCleanupResumes() {
    RecoveryFixture fixture = createFixture(5);
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.TOPIC_DEFAULT,
            Map.of("retention.bytes", "1", "retention.ms", "1000"),
            Set.of(),
            callback));
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.createTopic(
        "later", 2, Map.of("segment.bytes", "8192", "retention.bytes", "-1", "retention.ms", "-1"));
    fixture.createTopic("compacted", 2, RecoveryFixture.COMPACTED_SEGMENTS);
    appendKeyedRecords(fixture);
    Set<Position> expected = fixture.verifyRecords(Set.of()).keySet();
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listVoters());

    backup.recoverShard(shard);
    fixture.resumeCleanup(/* deletesUnlisted= */ false);
    fixture.runSeconds(120);

    fixture.verifyRecords(expected);
  }

  @Test
  void leavesGapAfterReplacementOfDisksThatBackupDoesNotName() {
    var fixture = new RecoveryFixture(SEED, 7);
    fixture.createTopic(TOPIC, 24, Map.of());
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.appendRecords(TOPIC, 24, 1);
    ShardInfo shard = fixture.getShard();
    List<SimulatedBroker> voters = fixture.listVoters();
    voters.forEach(SimulatedBroker::wipeDisk);
    fixture.runSeconds(15);
    voters.forEach(SimulatedBroker::startIfStopped);
    voters.forEach(
        voter -> assertThat(fixture.declareLost(voter, true)).matches(Result::isSuccess));
    fixture.runSeconds(15);

    assertThat(backup.recoverShard(shard).getReport().getGapRangeCount()).isEqualTo(24);

    fixture.restartProducer();
    fixture.appendRecords(TOPIC, 24, 1);
    assertThat(fixture.acknowledgedIds.keySet())
        .filteredOn(position -> position.offset() >= Segments.MAX_RECORD_COUNT)
        .hasSize(24);
  }

  @Test
  void refusesForeignOrDamagedBackupAndDeletesNothing() {
    RecoveryFixture fixture = createFixture(3);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.appendRecords(TOPIC, 2, 20);
    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listVoters());
    fixture.runSeconds(15);
    ShardBackupHeader header = backup.header();
    ByteString garbage = ByteString.copyFromUtf8("x".repeat(header.getSizeBytes()));

    Map.of(
            header.toBuilder().setClusterId("other").build(), "another cluster",
            header.toBuilder().setInitializationId(7).build(), "another cluster",
            header.toBuilder().setShardId(3).setFirstHash(1).build(), "is of shard 3")
        .forEach((foreign, text) ->
            assertRefusal(
                backup.withContents(foreign, backup.state()).requestRecovery(shard), text));
    int brokerId = backup.requestRecovery(shard).getValue().getUploadBrokerId();
    assertRefusal(backup.withContents(header, garbage).uploadState(brokerId), "is damaged");
    assertRefusal(
        backup
            .withContents(header.toBuilder().setSizeBytes(1).build(), backup.state())
            .uploadState(brokerId),
        "size_bytes=1");
    var undecodable =
        backup.withContents(
            header.toBuilder().setChecksum(ShardBackups.computeChecksum(garbage)).build(), garbage);
    assertThat(undecodable.uploadState(brokerId)).matches(Result::isSuccess);
    assertThat(undecodable.requestRecovery(shard)).matches(Result::isSuccess);
    RecoverShardResponse response = undecodable.requestRecovery(shard).getValue();
    assertThat(response.getPreviousFailure()).contains("snapshot version=0 is not supported");

    fixture.runSeconds(60);
    assertThat(fixture.getShard().getGeneration()).isZero();
    backup.recoverShard(shard);
    fixture.verifyAllRecords();
  }

  @Test
  void servesNextBackupAfterAbandonedOne() {
    RecoveryFixture fixture = createFixture(3);
    var request = ReadShardBackupRequest.newBuilder().setBackupId(1);
    for (int index = 0; index < 40; index++) {
      fixture.createTopic("wide-" + index, 10_000, Map.of());
    }
    ShardBackupChunk first =
        fixture.requireSuccess(
            callback -> fixture.admin.readShardBackup(request.build(), callback));
    assertThat(first.getData().size()).isLessThan(first.getHeader().getSizeBytes());

    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);

    assertThat(ShardBackups.computeChecksum(backup.state()))
        .isEqualTo(backup.header().getChecksum());
    request.setBrokerId(first.getBrokerId()).setOffset(first.getData().size());
    Result<ShardBackupChunk> late =
        fixture.simulator.awaitResult(
            callback -> fixture.admin.readShardBackup(request.build(), callback));
    assertThat(late).matches(result -> result.hasErrorCode(ErrorCode.STALE_EPOCH));
  }

  /** Rolls, compacts, expires, trims, deletes, repairs and moves segments, and changes topics. */
  private static void changeCluster(RecoveryFixture fixture) {
    for (String name : List.of("recreated", "deleted")) {
      fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(name, callback));
    }
    fixture.createTopic("recreated", 2, SMALL_SEGMENTS);
    fixture.createTopic("later", 2, SMALL_SEGMENTS);
    fixture.alterTopic(TOPIC, 3, Map.of());
    fixture.restartProducer();
    appendKeyedRecords(fixture);
    Sampler sampler = fixture.cluster.getSampler();
    if (sampler.drawBoolean(0.5)) {
      SimulatedBroker leaving = fixture.cluster.getBrokers().getLast();
      fixture.cluster.getOperator().startAction(leaving, ManageBrokerRequest.Action.DECOMMISSION);
      fixture.simulator.runUntil(
          () -> !fixture.cluster.getBrokers().contains(leaving), Duration.ofMinutes(5));
    }
    if (sampler.drawBoolean(0.5)) {
      SimulatedBroker replaced = fixture.cluster.getBrokers().getFirst();
      replaced.wipeDisk();
      replaced.startIfStopped();
      fixture.awaitHealth();
    }
    appendKeyedRecords(fixture);
    // The trim ends at a segment boundary, because a recovery undoes one within a segment.
    long startOffset =
        fixture.describeTopic("trimmed").ranges().getFirst().segments().get(4).getBaseOffset();
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange("trimmed", 0), startOffset, callback));
    fixture.runSeconds(30);
  }

  private static void appendKeyedRecords(RecoveryFixture fixture) {
    for (TopicSummary topic : fixture.listTopics()) {
      for (int index = 0; index < 24 * topic.getRangeCount(); index++) {
        fixture.sendRecord(topic.getName(), index % topic.getRangeCount(), index % 10);
      }
    }
    fixture.awaitAppends();
    fixture.runSeconds(20);
  }

  private static RecoveryFixture createFixture(int brokerCount) {
    var fixture = new RecoveryFixture(SEED, brokerCount);
    fixture.createTopic(TOPIC, 2, SMALL_SEGMENTS);
    fixture.appendRecords(TOPIC, 2, 20);
    return fixture;
  }

  private static void assertTopicsAndRecords(RecoveryFixture fixture, List<String> names) {
    fixture.awaitHealth();
    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName)
        .containsExactlyInAnyOrderElementsOf(names);
    names.forEach(name -> fixture.appendRecords(name, 1, 3));
    fixture.verifyAllRecords();
  }

  private static void assertRefusal(Result<?> result, String text) {
    assertThat(result).matches(value -> value.hasErrorCode(ErrorCode.INVALID_REQUEST));
    assertThat(result.getFailure().getMessage()).contains(text);
  }
}
