package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ShardInfo;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardSupervisionTest {
  @Test
  void keepsMemberThatReturnsWithinReplacementDelay() {
    var cluster = HostingCluster.createInitialized(1, 9, 1);
    HostingBroker follower = cluster.listFollowers(0).getFirst();

    follower.machine.killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(8));
    follower.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.sumMetric("raft_configuration_changes")).isZero();
  }

  @Test
  void replacesDeadMemberWhichDeletesItsStateOnReturn() {
    var cluster = HostingCluster.createInitialized(1, 9, 1);
    cluster.commitCommands(0, 100);
    HostingBroker dead = cluster.awaitLeader(0);

    dead.machine.killProcess();
    awaitRemoval(cluster, dead, 5);
    dead.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(dead.shardHost.describeReplicas()).isEmpty();
    assertThat(dead.machine.getDisk().listFiles()).doesNotContain("raft/snapshot-0");
  }

  @Test
  void replacesMemberWithFailedDisk() {
    var cluster = HostingCluster.createInitialized(1, 4, 4);
    HostingBroker failed = cluster.awaitLeader(0);

    failed.machine.getDisk().setErrorProbabilities(0, 1);
    cluster.commitCommands(0, 1);

    awaitRemoval(cluster, failed, 3);
  }

  @ParameterizedTest
  @CsvSource({"DRAINING, 7, 5", "DECOMMISSIONING, 6, 5", "DECOMMISSIONING, 4, 3"})
  void movesReplicasOffLeavingBroker(BrokerState state, int brokerCount, int expectedVoterCount) {
    var cluster = HostingCluster.createInitialized(1, brokerCount, 8);
    HostingBroker leaving = cluster.awaitLeader(0);

    leaving.membership.setLocalState(state);

    awaitRemoval(cluster, leaving, expectedVoterCount);
    cluster.runUntil(() -> leaving.shardHost.describeReplicas().isEmpty());
  }

  @Test
  void keepsThreeVotersWhenNoBrokerCanReplaceDrainingOne() {
    var cluster = HostingCluster.createInitialized(1, 3, 3);

    cluster.brokers.getFirst().membership.setLocalState(BrokerState.DRAINING);
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(cluster.brokers.getFirst().countLedShards()).isZero();
    assertThat(cluster.sumMetric("raft_configuration_changes")).isZero();
  }

  @Test
  void survivesWipingOfEveryBrokerInTurn() {
    var cluster = HostingCluster.createInitialized(1, 3, 2);
    cluster.commitCommands(0, 100);

    for (HostingBroker broker : cluster.brokers) {
      broker.restartWithEmptyDisk();
      cluster.runUntil(() -> broker.applicationsByShard.size() == 2);
      cluster.awaitStableShards();
    }

    cluster.assertConvergence();
    assertThat(cluster.getHistory(0)).hasSize(101);
  }

  @Test
  void growsToFiveVotersAndSpreadsOntoNewBrokers() {
    var cluster = HostingCluster.createInitialized(1, 3, 12);

    cluster.addBrokers(9);
    cluster.simulator.runFor(Duration.ofMinutes(2));
    long changeCount =
        cluster.sumMetric("raft_configuration_changes") + cluster.sumMetric("raft_elections");
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(
            cluster.sumMetric("raft_configuration_changes") + cluster.sumMetric("raft_elections"))
        .isEqualTo(changeCount);
    for (ShardInfo shard : cluster.listShards()) {
      Map<Integer, Long> voterCountsByDatacenter =
          shard.getVoterIdsList().stream()
              .collect(
                  Collectors.groupingBy(HostingBroker::getDatacenterIndex, Collectors.counting()));
      assertThat(voterCountsByDatacenter.values()).containsExactlyInAnyOrder(2L, 2L, 1L);
    }
    for (HostingBroker broker : cluster.brokers) {
      assertThat(broker.shardHost.describeReplicas().size()).isBetween(4, 6);
      assertThat(broker.countLedShards()).isLessThanOrEqualTo(2);
    }
    cluster.assertConvergence();
  }

  @Test
  void returnsLeadershipToRestartedBroker() {
    var cluster = HostingCluster.createInitialized(1, 3, 9);

    cluster.brokers.getFirst().restartProcess();
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.brokers).allMatch(broker -> broker.countLedShards() == 3);
  }

  private static void awaitRemoval(
      HostingCluster cluster, HostingBroker broker, int expectedVoterCount) {
    cluster.runUntil(() ->
        cluster.listShards().stream()
            .noneMatch(shard -> shard.getVoterIdsList().contains(broker.id)));
    cluster.awaitStableShards();
    assertThat(cluster.listShards())
        .allMatch(shard -> shard.getVoterIdsCount() == expectedVoterCount);
    cluster.assertConvergence();
  }
}
