package io.seglog.systemtests;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ShardInfo;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills brokers under skewed, verified load with topic churn and small segments (G1, G2, G6). */
class CrashRecoveryTest {

  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(9);

  @Test
  void keepsEveryAcknowledgedRecordThroughLeaderKillsAndFullRestart() {
    VerifiedLoad.runWithFaults(cluster, this::injectFaults);
  }

  private void injectFaults(VerifiedLoad load) {
    load.waitForProgress();
    crashBrokers(List.of(load.lookupHotTopic().getRoutes(0).getLeaderId()), load);
    crashBrokers(List.of(findShardLeader(load.lookupHotTopic().getShardId())), load);
    cluster.killBrokers(cluster.getBrokerIds());
    cluster.startCluster();
    load.waitForProgress();
    assertThat(findReplicaSetsOfHotRange(load)).hasSizeGreaterThan(1);
  }

  private void crashBrokers(List<Integer> brokerIds, VerifiedLoad load) {
    cluster.killBrokers(brokerIds);
    load.waitForProgress();
    cluster.restartBrokers(brokerIds);
    load.waitForProgress();
  }

  private int findShardLeader(int shardId) {
    var shard = new AtomicReference<ShardInfo>();
    TestCluster.waitUntil(
        "shard " + shardId + " has a leader",
        () -> {
          cluster.getAdmin().describeCluster().join().getShardsList().stream()
              .filter(candidate -> candidate.getShardId() == shardId && candidate.hasLeaderId())
              .forEach(shard::set);
          return shard.get() != null;
        });
    return shard.get().getLeaderId();
  }

  private Set<Set<Integer>> findReplicaSetsOfHotRange(VerifiedLoad load) {
    return load.listHotSegments().stream()
        .map(segment ->
            segment.getReplicasList().stream().map(BrokerIdentity::getBrokerId).collect(toSet()))
        .collect(toSet());
  }
}
