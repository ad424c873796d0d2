package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ShardInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterInitializationTest {
  @ParameterizedTest(name = "brokerCount={0}")
  @CsvSource({"3, 3", "5, 3", "6, 5", "24, 5"})
  void createsSixteenShardsWithSpreadVotersByDefault(int brokerCount, int expectedVoterCount) {
    var cluster = HostingCluster.createInitialized(1, brokerCount, 0);

    assertThat(cluster.listShards())
        .hasSize(16)
        .allMatch(shard -> shard.getVoterIdsCount() == expectedVoterCount);
    assertThat(cluster.brokers)
        .allMatch(broker -> broker.countLedShards() <= Math.ceilDiv(16, brokerCount));
    cluster.assertConvergence();
  }

  @Test
  void refusesFewerThanThreeBrokersWithRetryableFailure() {
    Failure failure = new HostingCluster(1, 2).initializeCluster(0, 0).getFailure();

    assertThat(Failures.isRetryable(failure)).isTrue();
    assertThat(failure.getMessage()).contains("needs 3 live brokers");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1025})
  void rejectsShardCountOutOfRange(int shardCount) {
    Failure failure = new HostingCluster(1, 3).initializeCluster(0, shardCount).getFailure();

    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void repeatedRequestKeepsShardsAndData() {
    var cluster = HostingCluster.createInitialized(1, 3, 2);
    cluster.commitCommands(0, 3);

    assertThat(cluster.initializeCluster(1, 5).isSuccess()).isTrue();

    assertSingleCluster(cluster);
    assertThat(cluster.listShards()).hasSize(2);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void concurrentRequestsCreateOneSetOfShards(long seed) {
    var cluster = new HostingCluster(seed, 7);
    List<Result<Empty>> results = new ArrayList<>();

    cluster.brokers.forEach(
        broker -> cluster.sendInitializeRequest(broker.id, 1 + broker.id, results::add));
    cluster.runUntil(() -> results.size() == cluster.brokers.size());

    assertThat(results).allMatch(Result::isSuccess);
    assertSingleCluster(cluster);
  }

  @Test
  void repeatedRequestCompletesAfterCoordinatorCrashAtAnyWrite() {
    long adoptedPlanCount = 0;
    for (int writeCount = 1; writeCount <= 16; writeCount++) {
      var cluster = new HostingCluster(writeCount, 6);
      HostingBroker coordinator = cluster.brokers.getFirst();
      coordinator
          .machine
          .getDisk()
          .runAfterModifications(writeCount, coordinator.machine::cutPower);
      cluster.sendInitializeRequest(coordinator.id, 2, _ -> {});
      cluster.runUntil(() -> !coordinator.isActive());
      coordinator.startProcess();

      cluster.runUntil(() -> cluster.initializeCluster(1, 3).isSuccess());

      assertSingleCluster(cluster);
      adoptedPlanCount += cluster.sumMetric("cluster_plans_adopted");
    }
    assertThat(adoptedPlanCount).isPositive();
  }

  @Test
  void brokersRolledBackToBeforeInitializationStartNoSecondCluster() {
    var cluster = new HostingCluster(1, 9);
    cluster.simulator.runFor(Duration.ofMinutes(1));
    var emptyDisks =
        cluster.brokers.stream().map(broker -> broker.machine.getDisk().createSnapshot()).toList();
    cluster.initializeCluster(0, 1);
    cluster.awaitStableShards();
    List<Integer> voterIds = cluster.listShards().getFirst().getVoterIdsList();
    var rolledBack =
        cluster.brokers.stream().filter(broker -> !voterIds.contains(broker.id)).toList();

    rolledBack.forEach(
        broker -> broker.restartProcess(disk -> disk.restoreSnapshot(emptyDisks.get(broker.id))));
    cluster.runUntil(() -> cluster.initializeCluster(rolledBack.getFirst().id, 4).isSuccess());

    assertSingleCluster(cluster);
    assertThat(cluster.listShards()).hasSize(1);
  }

  @Test
  void wipedBrokerWithoutPeersStartsNoSecondCluster() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(List.of("broker0"), List.of("broker1", "broker2"));

    cluster.brokers.getFirst().restartWithEmptyDisk();
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(cluster.initializeCluster(0, 4).hasErrorCode(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
    assertThat(cluster.brokers.getFirst().shardHost.describeReplicas()).isEmpty();
  }

  private static void assertSingleCluster(HostingCluster cluster) {
    cluster.awaitStableShards();
    cluster.assertConvergence();
    List<ShardInfo> shards = cluster.listShards();
    for (HostingBroker broker : cluster.brokers) {
      assertThat(broker.shardHost.describeReplicas())
          .allMatch(replica -> replica.getShardId() < shards.size());
      broker.applicationsByShard.forEach((shardId, application) ->
          assertThat(application.group.getShardInfo().getLastHash())
              .isEqualTo(shards.get(shardId).getLastHash()));
    }
  }
}
