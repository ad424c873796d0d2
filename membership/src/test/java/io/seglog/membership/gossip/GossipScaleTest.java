package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.TestBrokers;
import io.seglog.protocol.message.ShardInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs start, rack loss and data center loss, and prints virtual times and traffic per broker. Set
 * the broker count with {@code -Dgossip.brokers=1000}.
 */
class GossipScaleTest {
  private static final int BROKER_COUNT = Integer.getInteger("gossip.brokers", 90);
  private static final int SHARD_COUNT = Math.max(16, BROKER_COUNT / 8);
  private static final int START_SECONDS = 10;

  private final GossipCluster cluster = new GossipCluster(1, BROKER_COUNT);

  @Test
  void keepsTrafficAndDetectionTimeBounded() {
    cluster.simulator.getNetwork().setLatency(Duration.ofNanos(200_000), Duration.ofMillis(2));
    measurePhase("start over " + START_SECONDS + " s, until converged", this::startBrokers);
    measurePhase("create all shards", () -> publishShards(SHARD_COUNT, 1));
    cluster.runSeconds(20);
    assertThat(measurePhase("idle", () -> cluster.runSeconds(5)).bytesPerSecond()).isLessThan(2000);
    assertThat(measurePhase("one shard leader change", () -> publishShards(1, 2)).millis())
        .isLessThan(1000);

    cluster.nodes.forEach(
        node -> node.getService().setLocalLoad(TestBrokers.createLoad(100 << 20, 50)));
    assertThat(measurePhase("every load has changed", () -> cluster.runSeconds(5)).bytesPerSecond())
        .isLessThan(25_000);

    assertThat(measureSilentFailure("broker", node -> node.getBrokerId() == 10).millis())
        .isLessThan(1000);
    assertThat(measureSilentFailure("rack", node -> node.info.getRack().equals("r3")).millis())
        .isLessThan(1500);
    assertThat(
            measureSilentFailure("data center", node -> node.info.getDatacenter().equals("dc2"))
                .millis())
        .isLessThan(10_000);
    measurePhase(
        "until DEAD everywhere",
        () ->
            cluster.awaitAll(node ->
                node.getMetric("gossip_members_declared_dead")
                    >= node.getMetric("members_unreachable")));
    assertThat(cluster.sumMetric("gossip_refutations")).as("false suspicions").isZero();
  }

  @Test
  void spreadsFalseSuspicionInFewDatagrams() {
    startBrokers();
    cluster.runSeconds(20);
    long idleCount = countDatagrams(() -> cluster.runSeconds(20));
    int pauseCount = 10;

    long totalCount =
        countDatagrams(
            () -> cluster.nodes.subList(0, pauseCount).forEach(this::pauseUntilSuspected));

    // Five each for the suspicion and its refutation, and the probes of the paused broker.
    assertThat((double) (totalCount - idleCount) / pauseCount / BROKER_COUNT).isLessThan(12);
  }

  /** Takes 2 s. */
  private void pauseUntilSuspected(GossipNode pausedNode) {
    pausedNode.machine.getProcess().setPaused(true);
    Duration suspicionDelay =
        cluster.awaitAll(
            node -> node.equals(pausedNode) || node.getMetric("members_unreachable") == 1);
    pausedNode.machine.getProcess().setPaused(false);
    Duration refutationDelay = cluster.awaitAll(node -> node.getMetric("members_unreachable") == 0);
    assertThat(refutationDelay).isLessThan(Duration.ofMillis(200));
    cluster.simulator.runFor(Duration.ofSeconds(2).minus(suspicionDelay).minus(refutationDelay));
  }

  private long countDatagrams(Runnable action) {
    long initialCount = cluster.sumMetric("gossip_sent_datagrams");
    action.run();
    return cluster.sumMetric("gossip_sent_datagrams") - initialCount;
  }

  private record Measurement(long millis, long bytesPerSecond) {}

  private void startBrokers() {
    for (GossipNode node : cluster.nodes) {
      node.startProcess();
      node.getService().setLocalLoad(TestBrokers.createLoad(0, 90));
      cluster.simulator.runFor(Duration.ofSeconds(START_SECONDS).dividedBy(BROKER_COUNT));
    }
    cluster.awaitConvergence();
  }

  private void publishShards(int count, long term) {
    List<ShardInfo> shards =
        IntStream.range(0, count)
            .mapToObj(shardId -> GossipCluster.createShard(shardId, SHARD_COUNT, term))
            .toList();
    shards.forEach(shard ->
        cluster.nodes.get(shard.getLeaderId()).getService().getShardMap().mergeShard(shard));
    cluster.awaitAll(node ->
        shards.stream()
            .allMatch(shard ->
                shard.equals(node.getService().getShardMap().findShard(shard.getShardId()))));
  }

  private Measurement measureSilentFailure(String scope, Predicate<GossipNode> filter) {
    List<GossipNode> failedNodes = cluster.listRunningNodes().stream().filter(filter).toList();
    failedNodes.forEach(node -> node.machine.cutPower());
    return measurePhase(
        "silent %s (%d), until SUSPECT everywhere".formatted(scope, failedNodes.size()),
        cluster::awaitConvergence);
  }

  private Measurement measurePhase(String name, Runnable phase) {
    long startNanos = cluster.simulator.getNanoTime();
    long startBytes = sumSentBytes();
    long startDatagramCount = cluster.sumMetric("gossip_sent_datagrams");
    phase.run();
    long millis = TimeUnit.NANOSECONDS.toMillis(cluster.simulator.getNanoTime() - startNanos);
    long brokerMillis = millis * cluster.listRunningNodes().size();
    long bytesPerSecond = (sumSentBytes() - startBytes) * 1000 / brokerMillis;
    System.out.printf(
        "brokers=%d %s: %d ms, per broker %d B/s and %d datagrams/s%n",
        BROKER_COUNT,
        name,
        millis,
        bytesPerSecond,
        (cluster.sumMetric("gossip_sent_datagrams") - startDatagramCount) * 1000 / brokerMillis);
    return new Measurement(millis, bytesPerSecond);
  }

  private long sumSentBytes() {
    return cluster.sumMetric("gossip_sent_bytes") + cluster.sumMetric("gossip_sync_sent_bytes");
  }
}
