package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardDiskFaultTest {
  private final HostingCluster cluster = HostingCluster.createInitialized(1, 3, 1);

  @AfterEach
  void assertRecovery() {
    cluster.awaitStableShards();
    cluster.assertConvergence();
  }

  @Test
  void recoversFromPowerLossOfAllBrokers() {
    cluster.commitCommands(0, 50);

    cluster.brokers.forEach(broker -> broker.machine.cutPower(UnsyncedDataPolicy.DROP_ALL));
    cluster.brokers.forEach(HostingBroker::startProcess);

    assertThat(cluster.awaitLeader(0).applicationsByShard.get(0).commands).hasSize(50);
  }

  /** A power loss can destroy the whole sector that is being written, on every broker at once. */
  @Test
  void keepsCommittedEntriesWhenPowerLossDestroysSectorsOnAllBrokers() {
    for (int round = 1; round <= 30; round++) {
      cluster.commitCommands(0, 1);

      cluster.brokers.forEach(broker -> broker.machine.cutPower(UnsyncedDataPolicy.DESTROY));
      cluster.brokers.forEach(HostingBroker::startProcess);

      assertThat(cluster.sumMetric("raft_damaged_files")).isZero();
      cluster.awaitStableShards();
      assertThat(cluster.awaitLeader(0).applicationsByShard.get(0).commands).hasSize(round);
    }
  }

  @Test
  void decodesReceivedSnapshotOnWorker() {
    HostingBroker follower = cluster.brokers.get((cluster.awaitLeader(0).id + 1) % 3);
    follower.machine.killProcess();
    cluster.commitCommands(0, 500);

    follower.startProcess();
    cluster.awaitStableShards();

    assertThat(follower.applicationsByShard.get(0).commands).hasSize(500);
    assertThat(follower.decodingThreadNames).singleElement().asString().contains("snapshot");
  }

  @Test
  void startsWithBadSectorInPlan() {
    HostingBroker broker = cluster.awaitLeader(0);

    broker.restartProcess(disk -> disk.createBadSector("raft/plan", 0));

    assertThat(broker.shardHost.isStorageHealthy()).isTrue();
  }

  /** A bit flip in synced data must be repaired from a peer, also after a restart of all. */
  @ParameterizedTest
  @CsvSource({
    "raft/journal, false",
    "raft/journal, true",
    "raft/snapshot-0, false",
    "raft/snapshot-0, true"
  })
  void repairsDamagedFileFromPeers(String path, boolean isBadSector) {
    cluster.commitCommands(0, 50);
    HostingBroker damaged = cluster.awaitLeader(0);
    damaged.restartProcess();
    cluster.awaitStableShards();

    long firstBlockPosition = Disk.BLOCK_SIZE_BYTES + 20;
    if (isBadSector) {
      damaged.machine.getDisk().createBadSector(path, firstBlockPosition);
    } else {
      damaged.machine.getDisk().flipBit(path, firstBlockPosition);
    }
    cluster.brokers.forEach(HostingBroker::restartProcess);

    assertThat(cluster.sumMetric("raft_damaged_files")).isOne();
    assertThat(damaged.shardHost.describeReplicas())
        .flatMap(ShardReplicaStatus::getMembersList)
        .allMatch(member -> member.getRecoveryState() == RecoveryState.INCOMPLETE);
    cluster.awaitStableShards();
    assertThat(damaged.applicationsByShard.get(0).commands).hasSize(50);
  }

  @Test
  void rolledBackBrokerElectsNoStaleLeader() {
    HostingBroker leader = cluster.awaitLeader(0);
    HostingBroker rolledBack = cluster.listFollowers(0).getFirst();
    HostingBroker stale = cluster.listFollowers(0).getLast();
    SimulatedDisk.Snapshot oldDisk = rolledBack.machine.getDisk().createSnapshot();
    cluster.simulator.getNetwork().isolateHost(stale.machine.getHostName());
    cluster.commitCommands(0, 5);

    leader.machine.cutPower();
    cluster.simulator.getNetwork().resetConnections(stale.machine.getHostName(), 1);
    rolledBack.restartProcess(disk -> disk.restoreSnapshot(oldDisk));
    cluster.simulator.getNetwork().healPartitions();
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(cluster.findLeader(0)).isEmpty();
    leader.startProcess();
  }

  /** A leader whose fsync hangs keeps sending heartbeats. */
  @Test
  void leaderWithHungDiskKeepsCommittingAndStepsDown() {
    HostingBroker leader = cluster.awaitLeader(0);

    leader.machine.getDisk().setHung(true);

    assertThat(cluster.awaitProposal(leader, 0).isSuccess()).isTrue();
    cluster.simulator.runFor(Duration.ofMillis(2500));
    assertThat(cluster.findLeader(0).orElseThrow()).isNotSameAs(leader);
    assertThat(leader.shardHost.isStorageHealthy()).isFalse();
    leader.machine.getDisk().setHung(false);
  }

  /**
   * Guards against this: a member that continues after a failed write acknowledges entries that it
   * lacks.
   */
  @Test
  void acknowledgesNothingAfterWriteError() {
    HostingBroker failed = cluster.awaitLeader(0);
    failed.machine.getDisk().setErrorProbabilities(0, 1);
    cluster.commitCommands(0, 3);
    failed.machine.getDisk().setErrorProbabilities(0, 0);
    HostingBroker leader = cluster.awaitLeader(0);
    HostingBroker third =
        cluster.listFollowers(0).stream()
            .filter(broker -> broker.id != failed.id)
            .findFirst()
            .orElseThrow();

    third.machine.getProcess().setPaused(true);

    assertThat(leader).isNotSameAs(failed);
    assertThat(cluster.awaitProposal(leader, 0).hasErrorCode(ErrorCode.OUTCOME_UNKNOWN)).isTrue();
    third.machine.getProcess().setPaused(false);
    failed.restartProcess();
  }

  /**
   * Guards against this: a crash between storing state and storing its index makes a member skip an
   * entry.
   */
  @Test
  void restoresSameStateAfterPowerLossAtEachWrite() {
    for (int writeCount = 1; writeCount <= 60; writeCount++) {
      HostingBroker follower = cluster.listFollowers(0).getFirst();
      follower.machine.getDisk().runAfterModifications(writeCount, follower.machine::cutPower);
      cluster.commitCommands(0, 30);
      follower.restartProcess();
      cluster.awaitStableShards();
    }

    assertThat(cluster.sumMetric("raft_damaged_files")).isZero();
  }

  @Test
  void boundsJournalSize() throws IOException {
    cluster.commitCommands(0, 3000);

    assertThat(cluster.sumMetric("raft_journal_rewrites")).isPositive();
    try (DiskFile journal = cluster.awaitLeader(0).machine.getDisk().openFile("raft/journal")) {
      assertThat(journal.getSizeBytes()).isLessThan(40_000);
    }
  }
}
