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
import java.util.stream.Stream;

/**
 * Silences the leader of a hot topic and the leader of its shard. Every client, each with its own
 * connections and a stale route, then looks the topic up and appends to it at the same moment.
 */
final class Stampede {
  private static final Duration LOOKUP_INTERVAL = Duration.ofMillis(10);
  private static final int LOOKUP_COUNT = 200;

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
    TopicInfo hotTopic = createHotTopic();
    ShardInfo shard = findShard(hotTopic.getName());
    String otherName =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "cold-" + index)
            .filter(name -> findShard(name).getShardId() == shard.getShardId())
            .findFirst()
            .orElseThrow();
    simulator.<TopicInfo>awaitResult(done -> observer.createTopic(otherName, 1, done));
    refreshClients(hotTopic.getName());
    cluster.waitUntil("every client has appended", () -> isComplete(1));
    TopicInfo current =
        simulator.awaitResult(done -> observer.lookUpTopic(hotTopic.getName(), done));

    cluster.startPhase("stampede");
    cluster.reportFigure("clients", clients.size());
    List.of(current.getRoutes(0).getLeaderId(), shard.getLeaderId())
        .forEach(brokerId -> cluster.getBrokers().get(brokerId).getMachine().cutPower());
    refreshClients(hotTopic.getName());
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

  /** A segment that loses its leader and a follower would wait for one of them. */
  private TopicInfo createHotTopic() {
    while (true) {
      String name = "hot-" + topicCount++;
      simulator.<TopicInfo>awaitResult(done -> observer.createTopic(name, 1, done));
      simulator.<Long>awaitResult(
          done -> observer.appendRecord(new TopicRange(name, 0), 1, done::accept));
      TopicInfo topic = simulator.awaitResult(done -> observer.lookUpTopic(name, done));
      if (!topic.getRoutes(0).getFollowerIdsList().contains(findShard(name).getLeaderId())) {
        offsets.set(0);
        return topic;
      }
    }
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
    return pendingLookupCount == 0 && offsets.nextClearBit(0) > appendsPerClient * clients.size();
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
