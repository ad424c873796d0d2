package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a restart, block {@code N} of each journal holds all records of shard {@code N}. */
class JournalDamageTest {
  private static final int SHARD_COUNT = 4;

  private final HostingCluster cluster = HostingCluster.createInitialized(1, 3, SHARD_COUNT);

  @BeforeEach
  void rewriteJournals() {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      cluster.commitCommands(shardId, 3);
    }
    cluster.brokers.forEach(HostingBroker::restartProcess);
    cluster.awaitStableShards();
  }

  @Test
  void recoversWhenEachBrokerHasDamagedBlockOfAnotherShard() {
    damageBlocksAndRestart(List.of(0, 1, 2));

    cluster.awaitStableShards();

    assertThat(cluster.sumMetric("raft_damaged_files")).isEqualTo(3);
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      assertThat(cluster.awaitLeader(shardId).applicationsByShard.get(shardId).commands).hasSize(3);
    }
  }

  @Test
  void countsNoReplicaAfterConsecutiveDamagedBlocks() {
    HostingBroker broker = cluster.brokers.getFirst();

    broker.restartProcess(disk -> List.of(1, 2).forEach(index -> damageBlock(disk, index)));

    assertThat(broker.shardHost.describeReplicas())
        .flatMap(ShardReplicaStatus::getMembersList)
        .filteredOn(member -> member.getMember().getBrokerId() == broker.id)
        .isNotEmpty()
        .allMatch(member -> member.getRecoveryState() == RecoveryState.INCOMPLETE);
  }

  @Test
  void recoversShardWhoseRecordsAreDamagedOnTwoOfThreeVoters() {
    damageBlocksAndRestart(List.of(0, 0, 2));

    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(cluster.findLeader(0)).isPresent();
  }

  /** Block -1 is the file header, and block 3 the last one. */
  @ParameterizedTest
  @CsvSource({"-1, -1", "-1, 1", "0, 1", "1, 3", "3, 3", "-1, 3"})
  void recoversFromDamagedBlockRangeOnTwoOfThreeVoters(int firstIndex, int lastIndex) {
    cluster.brokers.forEach(HostingBroker::restartProcess);
    for (HostingBroker broker : cluster.brokers.subList(0, 2)) {
      broker.restartProcess(disk ->
          IntStream.rangeClosed(firstIndex, lastIndex)
              .forEach(index ->
                  disk.flipBit("raft/journal", (1L + index) * Disk.BLOCK_SIZE_BYTES + 10)));
    }

    cluster.simulator.runFor(Duration.ofSeconds(30));

    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      assertThat(cluster.findLeader(shardId)).isPresent();
      assertThat(cluster.awaitLeader(shardId).applicationsByShard.get(shardId).commands).hasSize(3);
    }
  }

  private void damageBlocksAndRestart(List<Integer> blockIndexes) {
    for (HostingBroker broker : cluster.brokers) {
      broker.restartProcess(
          disk -> damageBlock(disk, blockIndexes.get(cluster.brokers.indexOf(broker))));
    }
  }

  private static void damageBlock(SimulatedDisk disk, int blockIndex) {
    disk.flipBit("raft/journal", (1L + blockIndex) * Disk.BLOCK_SIZE_BYTES + 20);
  }
}
