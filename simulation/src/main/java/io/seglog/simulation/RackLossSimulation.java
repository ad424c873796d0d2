package io.seglog.simulation;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.RangeLoad;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Silences one rack of a large cluster during a burst of topic creations. Only the ranges led by
 * that rack and its peers hold a record, because no other segment can have a replica in it. Virtual
 * time includes network and disk latency, and no CPU time.
 */
final class RackLossSimulation {
  private static final int BROKERS_PER_RACK = 40;
  private static final int RANGES_PER_TOPIC = 12;
  private static final int TOPICS_PER_CLIENT = 1000;
  private static final int TOPICS_PER_CREATION = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final PrintStream output;
  private final int topicCount;
  private final List<Client> clients = new ArrayList<>();
  private long phaseStartNanos;
  private int pendingCreationCount;
  private int pendingAppendCount;

  RackLossSimulation(long seed, int brokerCount, int topicCount, PrintStream output) {
    this.output = output;
    this.topicCount = topicCount;
    simulator = new Simulator(seed);
    Settings settings =
        Settings.DEFAULTS
            .withValue(StorageSettings.CACHE_BYTES, "64KiB")
            .withValue(StorageSettings.FILE_BYTES, "256KiB")
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB");
    cluster =
        new SimulatedCluster(
            simulator,
            new ClusterProfile(
                brokerCount,
                3,
                Math.max(2, brokerCount / 3 / BROKERS_PER_RACK),
                Math.max(1, brokerCount / 8),
                settings));
  }

  /** Throws {@link AssertionError} if an operation fails or an offset is not the expected one. */
  void runSimulation() {
    startCluster();
    List<SimulatedBroker> rack =
        cluster.getBrokers().stream()
            .filter(broker -> broker.getId() % (3 * cluster.getProfile().racksPerDatacenter()) == 0)
            .toList();
    Set<Integer> rackIds = rack.stream().map(SimulatedBroker::getId).collect(Collectors.toSet());
    var leaderIds = new TreeSet<>(rackIds);
    rack.forEach(broker ->
        getMembership(broker)
            .getPlacement()
            .listPeers()
            .forEach(peer -> leaderIds.add(peer.getBrokerId())));
    List<Runnable> secondAppends = fillRanges(leaderIds, rackIds);
    output.printf(
        "%d active segments have a replica on the rack of %d brokers, which leads %d%n",
        countSegments(leaderIds, rackIds), rack.size(), secondAppends.size());

    phaseStartNanos = simulator.getNanoTime();
    rack.forEach(broker -> broker.getMachine().cutPower());
    leaderIds.removeAll(rackIds);
    secondAppends.forEach(Runnable::run);
    for (int index = 0; index < topicCount / TOPICS_PER_CREATION; index++) {
      Client client = clients.get(index % clients.size());
      client.createTopic(
          "new-" + index,
          topic -> client.appendRecord(topic.getName(), 0, 0, () -> pendingCreationCount--));
    }
    waitUntil(
        Map.of(
            "every range that the rack led has a new record",
            () -> pendingAppendCount == 0,
            topicCount / TOPICS_PER_CREATION + " new topics have a record",
            () -> pendingCreationCount == 0));
    waitUntil(
        Map.of(
            "no active segment has a replica on the rack",
            () -> countSegments(leaderIds, rackIds) == 0));
  }

  private void startCluster() {
    int brokerCount = cluster.getProfile().brokerCount();
    phaseStartNanos = simulator.getNanoTime();
    IntStream.range(0, brokerCount).forEach(_ -> cluster.addBroker());
    waitUntil(
        Map.of(
            "every member table is complete",
            () ->
                cluster.getBrokers().stream()
                    .allMatch(broker ->
                        broker
                            .findMembership()
                            .filter(membership -> membership.listMembers().size() == brokerCount)
                            .isPresent())));
    IntStream.rangeClosed(0, topicCount / TOPICS_PER_CLIENT)
        .forEach(_ -> clients.add(new Client(cluster.addClient(TIMEOUT))));
    clients
        .getFirst()
        .admin
        .initializeCluster(cluster.getProfile().shardCount(), brokerCount, Result::getValue);
    waitUntil(
        Map.of(
            "every broker is ready",
            () -> cluster.getBrokers().stream().allMatch(SimulatedBroker::isReady)));
  }

  /** Creates the topics. Returns one further append for each range that the rack leads. */
  private List<Runnable> fillRanges(Set<Integer> leaderIds, Set<Integer> rackIds) {
    var secondAppends = new ArrayList<Runnable>();
    for (int index = 0; index < topicCount; index++) {
      Client client = clients.get(index % clients.size());
      String name = "old-" + index;
      client.createTopic(
          name,
          topic -> {
            pendingCreationCount--;
            IntStream.range(0, RANGES_PER_TOPIC)
                .forEach(rangeIndex -> {
                  int leaderId = topic.getRoutes(rangeIndex).getLeaderId();
                  if (leaderIds.contains(leaderId)) {
                    client.appendCountedRecord(name, rangeIndex, 0);
                  }
                  if (rackIds.contains(leaderId)) {
                    secondAppends.add(() -> client.appendCountedRecord(name, rangeIndex, 1));
                  }
                });
          });
    }
    waitUntil(
        Map.of(
            topicCount + " topics are created and filled",
            () -> pendingCreationCount + pendingAppendCount == 0));
    return secondAppends;
  }

  private long countSegments(Set<Integer> leaderIds, Set<Integer> replicaIds) {
    return leaderIds.stream()
        .flatMap(
            id -> cluster.getBrokers().get(id).findInstance().orElseThrow().dataLoops().stream())
        .flatMap(loop -> loop.replication().listRangeLoads().stream())
        .map(RangeLoad::route)
        .filter(route ->
            replicaIds.contains(route.getLeaderId())
                || !Collections.disjoint(replicaIds, route.getFollowerIdsList()))
        .count();
  }

  /** Advances time until each condition has held, and prints when it first did. */
  private void waitUntil(Map<String, BooleanSupplier> conditionsByDescription) {
    var remainingConditions = new TreeMap<>(conditionsByDescription);
    while (!remainingConditions.isEmpty()) {
      simulator.runFor(POLL_INTERVAL);
      Duration elapsed = Duration.ofNanos(simulator.getNanoTime() - phaseStartNanos);
      if (elapsed.compareTo(TIMEOUT) > 0) {
        throw new AssertionError(
            "not reached after " + TIMEOUT + ": " + remainingConditions.keySet());
      }
      for (var condition : List.copyOf(new TreeMap<>(remainingConditions).entrySet())) {
        if (condition.getValue().getAsBoolean()) {
          output.printf("%6d ms: %s%n", elapsed.toMillis(), condition.getKey());
          remainingConditions.remove(condition.getKey());
        }
      }
    }
  }

  private static MembershipService getMembership(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().controlLoop().membership();
  }

  private final class Client {
    private final AdminCore admin;
    private final ProducerCore producer;

    Client(ClientContext context) {
      admin = new AdminCore(context);
      producer = new ProducerCore(context, ProducerConfig.DEFAULT);
    }

    void createTopic(String name, Consumer<TopicInfo> callback) {
      pendingCreationCount++;
      admin.createTopic(
          name, RANGES_PER_TOPIC, Map.of(), result -> callback.accept(result.getValue()));
    }

    void appendCountedRecord(String topicName, int rangeIndex, long expectedOffset) {
      pendingAppendCount++;
      appendRecord(topicName, rangeIndex, expectedOffset, () -> pendingAppendCount--);
    }

    void appendRecord(String topicName, int rangeIndex, long expectedOffset, Runnable callback) {
      producer.send(
          ProducerRecord.of(topicName, new byte[1]).withRangeIndex(rangeIndex),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              if (offset != expectedOffset) {
                throw new AssertionError(
                    "range=%s: offset=%d, expected %d".formatted(rangeId, offset, expectedOffset));
              }
              callback.run();
            }

            @Override
            public void onFailed(Failure failure) {
              throw new AssertionError(
                  "topic=" + topicName + ": " + Failures.formatFailure(failure));
            }
          });
    }
  }
}
