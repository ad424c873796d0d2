package io.seglog.simulation.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.loop.FanOut;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts and fills a cluster, and runs each failure under steady traffic. */
final class ScaleSimulation {
  private static final int BROKERS_PER_CLIENT = 10;
  private static final int CONCURRENT_CREATIONS_PER_CLIENT = 20;
  private static final int STEADY_RANGES_PER_BROKER = 4;
  private static final int MAX_WIDE_RANGE_COUNT = 1000;
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(10);
  private static final Duration MEASURING_DURATION = Duration.ofSeconds(5);

  private record SteadyRange(CheckingClient client, TopicRange range) {}

  private final ScaleProfile profile;
  private final LargeCluster cluster;
  private final List<SteadyRange> steadyRanges = new ArrayList<>();
  private final int[] steadyRangeCountsByLeaderId;
  private int nextTopicIndex;
  private int filledTopicCount;
  private long rangeCount;

  /** {@code reporter} gets the name and value of each figure as soon as it is known. */
  ScaleSimulation(long seed, ScaleProfile profile, ObjLongConsumer<String> reporter) {
    this.profile = profile;
    cluster = new LargeCluster(seed, profile, reporter);
    steadyRangeCountsByLeaderId = new int[profile.brokerCount()];
  }

  /** Throws {@link AssertionError} if an operation fails or an offset is not the expected one. */
  void runSimulation() {
    List<CheckingClient> clients = startCluster();
    var rackLoss = new RackLoss(cluster, profile);
    fillCluster(clients, rackLoss);
    addMissingSteadyRanges(clients);
    cluster.getSimulator().runFor(SETTLING_DURATION);
    cluster.startPhase("idle");
    cluster.measureCosts(MEASURING_DURATION);
    checkStatus(clients.getFirst());

    var traffic = new SteadyTraffic(cluster);
    steadyRanges.forEach(steady -> traffic.addRange(steady.client(), steady.range()));
    cluster.startPhase("first appends");
    cluster.getSimulator().runFor(MEASURING_DURATION);
    traffic.reportLatencies();
    cluster.startPhase("steady");
    cluster.measureCosts(MEASURING_DURATION);
    traffic.reportLatencies();

    // First, so that no repair after a failure counts as a copy.
    new Expansion(cluster, profile).runPhase();
    traffic.reportLatencies();
    rackLoss.runPhase(clients);
    traffic.reportLatencies();
    new Stampede(cluster, profile).runPhase();
    traffic.reportLatencies();
  }

  private List<CheckingClient> startCluster() {
    cluster.startPhase("start");
    List<SimulatedBroker> brokers = cluster.addBrokers(profile.brokerCount());
    cluster.reportFigure("brokers", brokers.size());
    cluster.waitUntil(
        "every member table is complete",
        () ->
            brokers.stream()
                .allMatch(broker ->
                    broker
                        .findMembership()
                        .filter(membership -> membership.getMemberCount() == brokers.size())
                        .isPresent()));
    List<CheckingClient> clients =
        Stream.generate(cluster::addClient).limit(brokers.size() / BROKERS_PER_CLIENT).toList();
    clients
        .getFirst()
        .getAdmin()
        .initializeCluster(profile.shardCount(), brokers.size(), Result::getValue);
    cluster.waitUntil(
        "every broker is ready", () -> brokers.stream().allMatch(SimulatedBroker::isReady));
    cluster.reportFigure("shards", cluster.getShardMap().listShards().size());
    cluster.reportCounters("gossip_members_declared_dead", "gossip_sync_sent_bytes");
    return clients;
  }

  private void fillCluster(List<CheckingClient> clients, RackLoss rackLoss) {
    cluster.startPhase("fill");
    for (int index = 0; index < CONCURRENT_CREATIONS_PER_CLIENT; index++) {
      clients.forEach(client -> createNextTopic(client, rackLoss));
    }
    cluster.waitUntil("every topic is filled", () -> filledTopicCount == profile.topicCount());
    cluster.reportFigure("topics", filledTopicCount);
    cluster.reportFigure("ranges", rangeCount);
    cluster.reportCounters("replication_opened_segments");
  }

  private void createNextTopic(CheckingClient client, RackLoss rackLoss) {
    if (nextTopicIndex == profile.topicCount()) {
      return;
    }
    int topicIndex = nextTopicIndex++;
    client.createTopic(
        "old-" + topicIndex,
        ScaleProfile.getRangeCount(topicIndex),
        topic ->
            FanOut.<Integer, Boolean>collectValues(
                IntStream.range(0, topic.getRoutesCount()).boxed().toList(),
                (index, done) -> fillRange(client, topic, index, rackLoss, () -> done.accept(true)),
                ranges -> {
                  rangeCount += ranges.size();
                  filledTopicCount++;
                  createNextTopic(client, rackLoss);
                }));
  }

  private void fillRange(
      CheckingClient client,
      TopicInfo topic,
      int rangeIndex,
      RackLoss rackLoss,
      Runnable callback) {
    if (tryAddSteadyRange(client, topic, rangeIndex)) {
      callback.run();
    } else {
      rackLoss.fillRange(client, topic, rangeIndex, callback);
    }
  }

  /** The narrow topics of one client start on few leaders, but a wide one spreads. */
  private void addMissingSteadyRanges(List<CheckingClient> clients) {
    int expectedCount = STEADY_RANGES_PER_BROKER * profile.brokerCount();
    for (int index = 0; steadyRanges.size() < expectedCount; index++) {
      CheckingClient client = clients.get(index % clients.size());
      String name = "wide-" + index;
      TopicInfo topic =
          cluster
              .getSimulator()
              .awaitResult(done ->
                  client.createTopic(
                      name, Math.min(profile.brokerCount(), MAX_WIDE_RANGE_COUNT), done));
      for (int rangeIndex = 0; rangeIndex < topic.getRoutesCount(); rangeIndex++) {
        tryAddSteadyRange(client, topic, rangeIndex);
      }
    }
  }

  private boolean tryAddSteadyRange(CheckingClient client, TopicInfo topic, int rangeIndex) {
    int leaderId = topic.getRoutes(rangeIndex).getLeaderId();
    if (steadyRangeCountsByLeaderId[leaderId] == STEADY_RANGES_PER_BROKER) {
      return false;
    }
    steadyRangeCountsByLeaderId[leaderId]++;
    return steadyRanges.add(new SteadyRange(client, new TopicRange(topic.getName(), rangeIndex)));
  }

  private void checkStatus(CheckingClient client) {
    cluster.startPhase("status");
    var results = new ArrayList<ClusterHealth>();
    client.getAdmin().getClusterHealth(result -> results.add(result.getValue()));
    cluster.waitUntil("the answer", () -> !results.isEmpty());
    ClusterHealth health = results.getFirst();
    cluster.reportFigure("bytes", health.getSerializedSize());
    cluster.reportFigure("ranges", health.getCounts().getRangeCount());
    cluster.reportFigure("problems", health.getProblemsCount());
    health.getProblemsList().forEach(problem -> cluster.reportFigure(problem.getDescription(), 1));
  }
}
