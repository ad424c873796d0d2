package io.seglog.systemtests.scale;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientConfig;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Address;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The leader of a hot topic and the leader of its shard go silent. Then many clients, each with its
 * own connections and a stale route, refresh that topic and append to it at once. Half of the Kafka
 * clients get the full broker list.
 */
final class StampedeScenario implements Scenario {
  /**
   * Lets the fault take effect on hosts whose clocks differ slightly. It counts toward the result.
   */
  private static final long START_DELAY_MILLIS = 200;

  private static final long LOOKUP_INTERVAL_MILLIS = 10;
  private static final long LOOKUP_PERIOD_MILLIS = 3000;
  private static final long HOT_PERIOD_MILLIS = 1000;
  private static final int MAX_TOPIC_COUNT = 10;
  private static final int BOOTSTRAP_BROKER_COUNT = 3;

  private final ScenarioContext context;
  private final boolean usesKafka;
  private final List<CheckedClient> nativeClients = new ArrayList<>();
  private final List<KafkaStampedeClient> kafkaClients = new ArrayList<>();
  private final Set<Long> kafkaOffsets = ConcurrentHashMap.newKeySet();
  private TopicInfo hotTopic = TopicInfo.getDefaultInstance();
  private Route hotRoute = Route.getDefaultInstance();
  private ShardInfo shard = ShardInfo.getDefaultInstance();

  StampedeScenario(ScenarioContext context, boolean usesKafka) {
    this.context = context;
    this.usesKafka = usesKafka;
  }

  @Override
  public FaultPlan planFault() {
    List<ShardInfo> shards = context.probe.listShards();
    CheckedClient client = context.checkedClient;
    TopicInfo topic;
    int attemptCount = 0;
    // A segment that loses its leader and a follower waits for one of them, by design.
    do {
      shard = shards.get(ThreadLocalRandom.current().nextInt(shards.size()));
      topic =
          client
              .createTopic(context.createTopicName(shard), 1)
              .thenCompose(client::appendRecord)
              .thenCompose(created -> client.lookUpTopic(created.getName()))
              .join();
    } while (topic.getRoutes(0).getFollowerIdsList().contains(shard.getLeaderId())
        && ++attemptCount < MAX_TOPIC_COUNT);
    return FaultPlan.create(Action.PAUSE, List.of(), topic.getName());
  }

  @Override
  public Predicate<String> preparePart(FaultPlan plan) {
    if (!context.isCoordinator()) {
      // Another process has created the topic, so to this history its outcome is unknown.
      var _ = context.history.getTopic(plan.subject()).beginCreate();
    }
    hotTopic = context.checkedClient.lookUpTopic(plan.subject()).join();
    var brokers = new ArrayList<>(context.probe.listBrokers());
    for (int index = 0; index < context.getShare(context.options.clientCount); index++) {
      Collections.shuffle(brokers);
      addClient(index, brokers.subList(0, BOOTSTRAP_BROKER_COUNT));
    }
    context.waitForOperations(refreshClients(_ -> false));
    return _ -> false;
  }

  @Override
  public FaultPlan selectBrokers(FaultPlan plan) {
    hotRoute = context.checkedClient.lookUpTopic(plan.subject()).join().getRoutes(0);
    int shardLeaderId =
        context.probe.listShards().stream()
            .filter(candidate -> candidate.getShardId() == shard.getShardId())
            .findFirst()
            .orElseThrow()
            .getLeaderId();
    return FaultPlan.create(
        Action.PAUSE,
        Stream.of(hotRoute.getLeaderId(), shardLeaderId).distinct().toList(),
        plan.subject());
  }

  @Override
  public void runClients(FaultPlan plan) {
    if (context.isCoordinator()) {
      keepTopicHot(plan);
    }
    plan.sleepUntil(START_DELAY_MILLIS);
    // If both paused brokers hold the hot segment, it is not recovered, and its leader resumes.
    IntPredicate isPaused =
        id -> plan.brokerIds().contains(id) && System.currentTimeMillis() < plan.endEpochMillis();
    context.waitForOperations(
        refreshClients(isPaused).stream()
            .map(refresh ->
                context.timeOperation(
                    Series.BURST, plan.subject(), context.getFaultNanos(), refresh))
            .toList());
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    Admin admin = context.client.getAdmin();
    String otherName =
        admin.createTopic(context.createTopicName(shard), 1, Map.of()).join().getName();
    plan.sleepUntil(-START_DELAY_MILLIS);
    LongSupplier shardReads =
        context.probe.trackMetric(
            broker ->
                shard.getVoterIdsList().contains(broker.getBrokerId())
                    && !plan.brokerIds().contains(broker.getBrokerId()),
            "shard_reads");
    plan.sleepUntil(START_DELAY_MILLIS);
    admin.lookupTopic(otherName).join();
    long leaderMillis = plan.getElapsedMillis();
    var lookups = new ArrayList<CompletableFuture<?>>();
    for (long dueMillis = leaderMillis;
        dueMillis < leaderMillis + LOOKUP_PERIOD_MILLIS;
        dueMillis += LOOKUP_INTERVAL_MILLIS) {
      plan.sleepUntil(dueMillis);
      lookups.add(
          context.timeOperation(
              Series.LOOKUP, otherName, System.nanoTime(), admin.lookupTopic(otherName)));
    }
    context.waitForOperations(lookups);
    return List.of(
        // With a paused follower, the hot segment cannot be recovered before the fault ends.
        Figure.createInfo(
            "paused followers of the hot segment",
            (double)
                hotRoute.getFollowerIdsList().stream().filter(plan.brokerIds()::contains).count()),
        Figure.createInfo("shard answers again (ms)", (double) leaderMillis),
        Figure.createInfo("reads served by the shard's voters", (double) shardReads.getAsLong()));
  }

  @Override
  public void finishPart() {
    if (!nativeClients.isEmpty()) {
      context.waitForOperations(List.of(context.checkedClient.readRecords(hotTopic)));
    }
    nativeClients.forEach(CheckedClient::closeClient);
    kafkaClients.forEach(KafkaStampedeClient::closeClient);
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    return List.of(
        Figure.createInfo(
            "clients refreshed", (double) timeline.countOperations(Series.BURST, 0, 1)),
        Figure.createAtMost(
            "all clients appending again (ms)", timeline.getStallMillis(Series.BURST), 3000),
        Figure.createAtMost(
            "lookup p99 of another topic (ms)",
            timeline.getPercentileMillis(Series.LOOKUP, 0, Timeline.END_SECOND, 99),
            50),
        Figure.createInfo("stall of other topics (ms)", timeline.getStallMillis(Series.APPEND)));
  }

  /** Appends until shortly before the fault, because followers recover a quiet range later. */
  private void keepTopicHot(FaultPlan plan) {
    for (long dueMillis = -HOT_PERIOD_MILLIS;
        dueMillis < -START_DELAY_MILLIS;
        dueMillis += LOOKUP_INTERVAL_MILLIS) {
      plan.sleepUntil(dueMillis);
      if (plan.getElapsedMillis() < -START_DELAY_MILLIS) {
        context.waitForOperations(List.of(context.checkedClient.appendRecord(hotTopic)));
      }
    }
  }

  private void checkOffset(long offset) {
    if (!kafkaOffsets.add(offset)) {
      throw new IllegalStateException("offset=" + offset + " was acknowledged to two clients");
    }
  }

  private void addClient(int index, List<BrokerInfo> bootstrapBrokers) {
    List<Address> addresses =
        bootstrapBrokers.stream()
            .map(broker ->
                new Address(broker.getHost(), usesKafka ? broker.getKafkaPort() : broker.getPort()))
            .toList();
    if (usesKafka) {
      kafkaClients.add(
          new KafkaStampedeClient(
              context.getEnvironment(index),
              addresses,
              hotTopic.getName(),
              index % 2 == 0 ? KafkaStampedeClient.JAVA_LIBRARY : KafkaStampedeClient.LIBRDKAFKA));
    } else {
      nativeClients.add(
          context.connectClient(
              index, ClientConfig.of(addresses).withTimeout(context.config.timeout())));
    }
  }

  /** A native failover needs no lookup, so each client also makes one, as the worst case. */
  private List<CompletableFuture<?>> refreshClients(IntPredicate isPaused) {
    var refreshes = new ArrayList<CompletableFuture<?>>();
    nativeClients.forEach(client ->
        refreshes.add(
            CompletableFuture.allOf(
                client.lookUpTopic(hotTopic.getName()), client.appendRecord(hotTopic))));
    kafkaClients.forEach(client ->
        refreshes.add(
            client
                .appendRecord(isPaused)
                .thenAccept(this::checkOffset)
                .orTimeout(context.config.timeout().toMillis(), TimeUnit.MILLISECONDS)));
    return refreshes;
  }
}
