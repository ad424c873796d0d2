package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.hosting.store.CopyMarker;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.raft.CopyState;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.recovery.RecoveryFixture.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored directory counts toward no quorum of voters or of a segment's replicas. */
class RestoredVoterTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";
  private static final int RANGE_COUNT = 6;

  @ParameterizedTest(name = "restoredCount={0}, isDeclared={1}")
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void needsRecoveryIfMajorityIsRestoredOrEmpty(int restoredCount, boolean isDeclared)
      throws IOException {
    RecoveryFixture fixture = createFixture(5, Map.of("segment.ms", "1000"));
    List<SimulatedBroker> voters = fixture.listVoters();
    assertThat(voters).hasSize(3);
    List<SimulatedDisk.Snapshot> backups = createBackups(voters);
    if (restoredCount == 2 && !isDeclared) {
      // Without a later entry on the survivor, these disks equal those after a move.
      voters.get(1).restartProcess();
      fixture.awaitHealth();
    }
    voters.getLast().getMachine().killProcess();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
    fixture.runSeconds(5);
    voters.subList(0, 2).forEach(SimulatedBroker::wipeDisk);
    for (int index = 0; index < restoredCount; index++) {
      restoreBackup(voters.get(index), backups.get(index), isDeclared);
    }
    voters.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(5);
    // The restore outlasts the process that was told of it.
    voters.getFirst().restartProcess();
    Set<Position> stored = fixture.findStoredPositions(fixture.listOtherBrokers(voters));
    fixture.runSeconds(150);

    assertThat(fixture.getHealth().getUnavailableShardIdsList()).containsExactly(0);
    assertThat(fixture.getHealth().getProblems(0).getRemedy()).contains("seglog shard recover 0");

    fixture.recoverShard();
    fixture.restartProducer();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
    fixture.verifyRecords(stored);
  }

  /** Only the restored and the wiped directory had the later records. */
  @Test
  void reusesNoOffsetIfOnlyRestoredAndLostDiskHadIt() throws IOException {
    RecoveryFixture fixture = createFixture(3, Map.of("segment.ms", "1000"));
    List<SimulatedBroker> voters = fixture.listVoters();
    List<SimulatedDisk.Snapshot> backups = createBackups(voters);
    voters.getLast().getMachine().killProcess();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
    voters.subList(0, 2).forEach(SimulatedBroker::wipeDisk);
    restoreBackup(voters.getFirst(), backups.getFirst(), /* isDeclared= */ true);
    voters.forEach(SimulatedBroker::startIfStopped);

    assertThat(fixture.recoverShard().getReport().getGapRangeCount()).isEqualTo(RANGE_COUNT);

    fixture.restartProducer();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
  }

  /** The shard keeps its quorum, and one replica of the active segment has missed its end. */
  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void sealsNoSegmentCleanlyByRestoredAndShorterReplica(boolean restarts) throws IOException {
    var fixture = new RecoveryFixture(SEED, 9);
    fixture.createTopic(TOPIC, 24, Map.of());
    fixture.appendRecords(TOPIC, 24, 1);
    List<Integer> voterIds = fixture.getShard().getVoterIdsList();
    List<List<Integer>> replicaIdsByRange =
        fixture.describeTopic(TOPIC).ranges().stream()
            .map(range ->
                range.segments().getLast().getReplicasList().stream()
                    .map(replica -> replica.getBrokerId())
                    .toList())
            .toList();
    List<Integer> replicaIds =
        replicaIdsByRange.stream()
            .filter(ids -> ids.stream().filter(voterIds::contains).count() <= 1)
            .findFirst()
            .orElseThrow();
    int rangeIndex = replicaIdsByRange.indexOf(replicaIds);
    List<SimulatedBroker> replicas =
        replicaIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList();
    fixture.runSeconds(1);
    List<SimulatedDisk.Snapshot> backups = createBackups(replicas);
    replicas.getLast().getMachine().killProcess();
    fixture.sendRecord(TOPIC, rangeIndex, 0);
    fixture.awaitAppends();
    replicas.subList(0, 2).forEach(SimulatedBroker::wipeDisk);
    restoreBackup(replicas.getFirst(), backups.getFirst(), /* isDeclared= */ true);
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(15);
    if (restarts) {
      replicas.getFirst().restartProcess();
      fixture.runSeconds(5);
    }
    assertThat(fixture.declareLost(replicas.get(1), false)).matches(Result::isSuccess);

    fixture.followAdviceUntilAvailable();

    // The fixture fails at a reused offset.
    fixture.restartProducer();
    fixture.sendRecord(TOPIC, rangeIndex, 0);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
  }

  @ParameterizedTest(name = "restoredCount={0}")
  @ValueSource(ints = {2, 3})
  void servesEveryRangeAfterRecoveryFromRestoredDirectories(int restoredCount) throws IOException {
    RecoveryFixture fixture = createFixture(3, Map.of());
    List<SimulatedBroker> voters = fixture.listVoters();
    List<SimulatedDisk.Snapshot> backups = createBackups(voters);
    voters.forEach(broker -> broker.getMachine().killProcess());
    for (int index = 0; index < restoredCount; index++) {
      restoreBackup(voters.get(index), backups.get(index), /* isDeclared= */ true);
    }
    voters.forEach(SimulatedBroker::startIfStopped);

    fixture.recoverShard();

    fixture.restartProducer();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
    fixture.verifyAllRecords();
  }

  /** A broker without the shard's log has no Raft state that records its restore. */
  @Test
  void countsRestoredNonVoterAsMissingAfterRestart() throws IOException {
    RecoveryFixture fixture = createFixture(5, Map.of());
    List<SimulatedBroker> majority = fixture.listMajority();
    SimulatedBroker restored = fixture.listOtherBrokers(fixture.listVoters()).getFirst();
    SimulatedDisk.Snapshot backup = createBackups(List.of(restored)).getFirst();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
    restoreBackup(restored, backup, /* isDeclared= */ true);
    fixture.destroyRaftFiles(majority);
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(5);
    restored.restartProcess();
    fixture.runSeconds(5);

    assertThat(fixture.recoverShard().getReport().getMissingBrokerIdsList())
        .contains(restored.getId());
  }

  @ParameterizedTest(name = "isRestored={0}")
  @ValueSource(booleans = {false, true})
  void resumesRecoveredShardAfterRestartWithOneVoterWithoutItsLog(boolean isRestored)
      throws IOException {
    RecoveryFixture fixture = createFixture(3, Map.of());
    List<SimulatedBroker> voters = fixture.listVoters();
    SimulatedDisk.Snapshot backup = createBackups(voters).getLast();
    fixture.destroyRaftFiles(voters.subList(0, 2));
    voters.forEach(SimulatedBroker::startIfStopped);
    int generation = fixture.recoverShard().getNumber();
    fixture.resumeCleanup(/* deletesUnlisted= */ false);
    fixture.awaitHealth();

    voters.forEach(broker -> broker.getMachine().killProcess());
    if (isRestored) {
      restoreBackup(voters.getLast(), backup, /* isDeclared= */ true);
    } else {
      fixture.destroyRaftFiles(List.of(voters.getLast()));
    }
    voters.forEach(SimulatedBroker::startIfStopped);

    fixture.awaitHealth();
    assertThat(fixture.getShard().getGeneration()).isEqualTo(generation);
    fixture.verifyAllRecords();
  }

  @ParameterizedTest(name = "brokerCount={0}")
  @ValueSource(ints = {3, 9})
  void resumesAfterAllDirectoriesHaveMoved(int brokerCount) throws IOException {
    RecoveryFixture fixture = createFixture(brokerCount, Map.of());
    List<SimulatedBroker> brokers = new ArrayList<>(fixture.cluster.getBrokers());
    brokers.forEach(broker -> broker.getMachine().killProcess());
    List<SimulatedDisk.Snapshot> copies = createBackups(brokers);
    for (int index = 0; index < brokerCount; index++) {
      restoreBackup(brokers.get(index), copies.get(index), /* isDeclared= */ false);
    }

    brokers.forEach(SimulatedBroker::startIfStopped);

    fixture.awaitHealth();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
    fixture.verifyAllRecords();
  }

  /** The voter that is not moved stops last, so it can have entries that never committed. */
  @ParameterizedTest(name = "originalIndex={0}, isGraceful={1}")
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false"})
  void resumesAfterMajorityOfDirectoriesHasMoved(int originalIndex, boolean isGraceful)
      throws IOException {
    RecoveryFixture fixture = createFixture(3, Map.of());
    SimulatedBroker original = fixture.listVoters().get(originalIndex);
    List<SimulatedBroker> moved = fixture.listOtherBrokers(List.of(original));
    for (SimulatedBroker broker : moved) {
      if (isGraceful) {
        broker.stopGracefully();
      } else {
        broker.getMachine().killProcess();
      }
    }
    fixture.simulator.runUntil(
        () -> moved.stream().noneMatch(broker -> broker.getMachine().isProcessRunning()),
        Duration.ofMinutes(2));
    fixture.runSeconds(3);
    original.restartProcess();
    List<SimulatedDisk.Snapshot> copies = createBackups(moved);
    for (int index = 0; index < moved.size(); index++) {
      restoreBackup(moved.get(index), copies.get(index), /* isDeclared= */ false);
    }

    moved.forEach(SimulatedBroker::startIfStopped);

    fixture.awaitHealth();
    fixture.verifyAllRecords();
  }

  @Test
  @ExpectedToFail("the voters' disks equal those after a move")
  void detectsUndeclaredRestoreOfBackupsFromAfterSurvivorStopped() throws IOException {
    RecoveryFixture fixture = createFixture(3, Map.of());
    List<SimulatedBroker> voters = fixture.listVoters();
    voters.getLast().getMachine().killProcess();
    List<SimulatedDisk.Snapshot> backups = createBackups(voters);
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
    for (int index = 0; index < 2; index++) {
      restoreBackup(voters.get(index), backups.get(index), /* isDeclared= */ false);
    }

    voters.forEach(SimulatedBroker::startIfStopped);

    fixture.runSeconds(30);
    assertThat(fixture.getHealth().getUnavailableShardIdsList()).containsExactly(0);
  }

  @Test
  void countsRestoredVoterOnceItHasRejoined() throws IOException {
    RecoveryFixture fixture = createFixture(3, Map.of());
    List<SimulatedBroker> voters = fixture.listVoters();
    List<SimulatedDisk.Snapshot> backups = createBackups(voters);

    for (int index = 0; index < voters.size(); index++) {
      fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
      fixture.awaitHealth();
      restoreBackup(voters.get(index), backups.get(index), /* isDeclared= */ true);
      voters.get(index).startIfStopped();
      fixture.awaitHealth();
    }
    // These segments follow every restore.
    fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
    voters.forEach(SimulatedBroker::restartProcess);

    fixture.awaitHealth();
    fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
    assertThat(fixture.getShard().getGeneration()).isZero();
    fixture.verifyAllRecords();
  }

  private static RecoveryFixture createFixture(int brokerCount, Map<String, String> config) {
    var fixture = new RecoveryFixture(SEED, brokerCount);
    fixture.createTopic(TOPIC, RANGE_COUNT, config);
    fixture.appendRecords(TOPIC, RANGE_COUNT, 5);
    fixture.runSeconds(5);
    return fixture;
  }

  private static List<SimulatedDisk.Snapshot> createBackups(List<SimulatedBroker> brokers) {
    return brokers.stream().map(broker -> broker.getMachine().getDisk().createSnapshot()).toList();
  }

  private static void restoreBackup(
      SimulatedBroker broker, SimulatedDisk.Snapshot backup, boolean isDeclared)
      throws IOException {
    broker.getMachine().cutPower();
    broker.getMachine().getDisk().restoreSnapshot(backup);
    if (isDeclared) {
      CopyMarker.writeState(broker.getMachine().getDisk(), CopyState.RESTORED);
    }
  }
}
