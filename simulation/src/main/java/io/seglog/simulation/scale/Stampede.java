package io.seglog.simulation.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Silences the leader of a hot topic and the leader of its shard. Every client, each with its own
 * connections and a stale route, then looks the topic up and appends to it at the same moment.
 */
final class Stampede {
  private static final Duration LOOKUP_INTERVAL = Duration.ofMillis(10);
  private static final int LOOKUP_COUNT = 200;

  private record Target(String hotTopicName, String otherTopicName, List<Integer> brokerIds) {}

  private final LargeCluster cluster;
  private final Simulator simulator;
  private final List<CheckingClient> clients;
  private final CheckingClient observer;
  private final BitSet offsets = new BitSet();
  private final List<Long> lookupLatenciesNanos = new ArrayList<>();
  private int topicCount;
  private int pendingLookupCount;

  Stampede(LargeCluster cluster, ScaleProfile profile) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    clients = Stream.generate(cluster::addClient).limit(profile.stampedeClientCount()).toList();
    observer = cluster.addClient();
  }

  void runPhase() {
    cluster.startPhase("before the stampede");
    Target target;
    do {
      target = prepareTarget();
    } while (!toleratesLoss(target.brokerIds()));
    String otherName = target.otherTopicName();

    cluster.startPhase("stampede");
    cluster.reportFigure("clients", clients.size());
    target.brokerIds().forEach(id -> cluster.getBrokers().get(id).getMachine().cutPower());
    refreshClients(target.hotTopicName());
    observer.lookUpTopic(otherName, _ -> scheduleLookups(otherName));
    cluster.waitUntil(
        Map.of(
            "the shard answers",
            () -> !lookupLatenciesNanos.isEmpty(),
            "every client has a route and has appended",
            () -> isComplete(2)));
    simulator.runUntil(() -> lookupLatenciesNanos.size() == LOOKUP_COUNT, LargeCluster.TIMEOUT);
    cluster.reportLatencies("lookup of another topic of the shard", lookupLatenciesNanos);
    cluster.reportCounters("shard_reads", "coalesced_lookups");
  }

  /** Creates a hot topic and another one in its shard, and gives every client the hot route. */
  private Target prepareTarget() {
    String hotName = "hot-" + topicCount++;
    int shardId = findShard(hotName).getShardId();
    String otherName =
        Stream.iterate(0, index -> index + 1)
            .map(index -> hotName + "-neighbor-" + index)
            .filter(name -> findShard(name).getShardId() == shardId)
            .findFirst()
            .orElseThrow();
    for (String name : List.of(hotName, otherName)) {
      simulator.<TopicInfo>awaitResult(done -> observer.createTopic(name, 1, done));
    }
    offsets.clear();
    refreshClients(hotName);
    cluster.waitUntil("every client has appended", () -> isComplete(1));
    TopicInfo topic = simulator.awaitResult(done -> observer.lookUpTopic(hotName, done));
    return new Target(
        hotName,
        otherName,
        Stream.of(topic.getRoutes(0).getLeaderId(), findShard(hotName).getLeaderId())
            .distinct()
            .toList());
  }

  /** A segment that loses two replicas, or a shard that loses three voters, must wait for one. */
  private boolean toleratesLoss(List<Integer> brokerIds) {
    Predicate<Integer> isDown =
        id -> brokerIds.contains(id) || !cluster.getBrokers().get(id).isReady();
    return LargeCluster.streamActiveRoutes(cluster.getBrokers())
            .noneMatch(route ->
                isDown.test(route.getLeaderId())
                    && route.getFollowerIdsList().stream().anyMatch(isDown))
        && cluster.getShardMap().listShards().stream()
            .allMatch(shard ->
                2 * shard.getVoterIdsList().stream().filter(isDown).count()
                    < shard.getVoterIdsCount());
  }

  private ShardInfo findShard(String topicName) {
    return Objects.requireNonNull(
        cluster.getShardMap().findShardByHash(TopicNames.hashName(topicName)));
  }

  private void refreshClients(String topicName) {
    pendingLookupCount += clients.size();
    for (CheckingClient client : clients) {
      client.lookUpTopic(topicName, _ -> pendingLookupCount--);
      client.appendRecord(new TopicRange(topicName, 0), 1, this::recordOffset);
    }
  }

  private void recordOffset(long offset) {
    if (offsets.get((int) offset)) {
      throw new AssertionError("offset=" + offset + " was acknowledged to two clients");
    }
    offsets.set((int) offset);
  }

  /** Returns whether all lookups are answered, and the acknowledged offsets have no gap. */
  private boolean isComplete(int appendsPerClient) {
    return pendingLookupCount == 0 && offsets.nextClearBit(0) >= appendsPerClient * clients.size();
  }

  private void scheduleLookups(String topicName) {
    for (int index = 0; index < LOOKUP_COUNT; index++) {
      simulator.schedule(
          LOOKUP_INTERVAL.multipliedBy(index),
          () -> {
            long startNanos = simulator.getNanoTime();
            observer.lookUpTopic(
                topicName, _ -> lookupLatenciesNanos.add(simulator.getNanoTime() - startNanos));
          });
    }
  }
}
