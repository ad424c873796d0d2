package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.membership.TestBrokers;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Address;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Simulated brokers in three data centers. The first three are the seeds. */
final class GossipCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  final Simulator simulator;
  final List<GossipNode> nodes = new ArrayList<>();

  /** Creates the machines without starting their processes. */
  GossipCluster(long seed, int brokerCount) {
    simulator = new Simulator(seed);
    List<Address> seeds =
        IntStream.range(0, Math.min(3, brokerCount))
            .mapToObj(brokerId -> new Address("broker-" + brokerId, TestBrokers.PORT))
            .toList();
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      BrokerInfo info = TestBrokers.createInfo(brokerId, 3, Math.max(6, brokerCount / 40));
      nodes.add(new GossipNode(simulator, info, seeds));
    }
  }

  static GossipCluster startCluster(long seed, int brokerCount) {
    var cluster = new GossipCluster(seed, brokerCount);
    cluster.nodes.forEach(GossipNode::startProcess);
    cluster.awaitConvergence();
    cluster.runSeconds(5);
    return cluster;
  }

  static ShardInfo createShard(int shardId, int shardCount, long term) {
    long hashCount = 1L << 31;
    return ShardInfo.newBuilder()
        .setShardId(shardId)
        .setFirstHash((int) (hashCount * shardId / shardCount))
        .setLastHash((int) (hashCount * (shardId + 1) / shardCount - 1))
        .setTerm(term)
        .setLeaderId(shardId)
        .addAllVoterIds(IntStream.range(shardId, shardId + 5).boxed().toList())
        .build();
  }

  static List<String> listHostNames(List<GossipNode> nodes) {
    return nodes.stream().map(node -> node.machine.getHostName()).toList();
  }

  /** Adds a machine with an empty disk and the broker id of {@code original}. */
  GossipNode addNodeWithSameId(GossipNode original) {
    var node =
        new GossipNode(
            simulator, original.info.toBuilder().setHost("other").build(), original.seeds);
    nodes.add(node);
    return node;
  }

  List<GossipNode> listRunningNodes() {
    return nodes.stream().filter(node -> node.machine.isProcessRunning()).toList();
  }

  void runSeconds(int seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns the virtual time until {@code condition} holds on all running nodes at once. */
  Duration awaitAll(Predicate<GossipNode> condition) {
    Duration elapsed = Duration.ZERO;
    while (!listRunningNodes().stream().allMatch(condition)) {
      assertThat(elapsed).as("virtual time waited").isLessThan(TIMEOUT);
      simulator.runFor(POLL_INTERVAL);
      elapsed = elapsed.plus(POLL_INTERVAL);
    }
    return elapsed;
  }

  /** Waits until, in every table, exactly the running incarnations are ALIVE. */
  Duration awaitConvergence() {
    List<GossipNode> runningNodes = listRunningNodes();
    List<BrokerIdentity> identities = runningNodes.stream().map(GossipNode::getIdentity).toList();
    Predicate<GossipNode> hasExpectedCount =
        node -> node.getService().isReady() && node.getMetric("members_alive") == identities.size();
    // The first wait keeps the quadratic check out of most polls.
    Duration elapsed =
        awaitAll(hasExpectedCount)
            .plus(
                awaitAll(
                    hasExpectedCount.and(node ->
                        identities.stream().allMatch(identity -> isAlive(node, identity)))));
    assertThat(listRunningNodes()).hasSameSizeAs(runningNodes);
    return elapsed;
  }

  long sumMetric(String name) {
    return listRunningNodes().stream().mapToLong(node -> node.getMetric(name)).sum();
  }

  private static boolean isAlive(GossipNode observer, BrokerIdentity identity) {
    Member member = observer.getService().findMember(identity.getBrokerId());
    return member != null
        && member.liveness() == Liveness.ALIVE
        && member.identity().equals(identity);
  }
}
