package io.seglog.systemtests.scale;

import io.seglog.client.admin.Admin;
import io.seglog.client.admin.TopicListing;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shards split under load. In an expansion, brokers join while topics are created, and the shards
 * must split by themselves. Otherwise an operator splits each shard once.
 */
record SplitScenario(ScenarioContext context, boolean isExpansion) implements Scenario {
  private static final int TOPICS_PER_BROKER = 1000;
  private static final int RANGES_PER_TOPIC = 4;
  private static final int CREATION_GROUP_SIZE = 100;

  /** The creations end at this fraction of the scenario, which leaves time for the splits. */
  private static final double CREATION_TIME_SHARE = 0.6;

  @Override
  public FaultPlan planFault() {
    List<Integer> usedIds = context.probe.listBrokerIds(_ -> true);
    return isExpansion
        ? FaultPlan.create(
            Action.START_GRADUALLY,
            Stream.iterate(0, id -> id + 1)
                .filter(id -> !usedIds.contains(id))
                .limit(Math.max(0, context.options.finalBrokerCount - usedIds.size()))
                .toList(),
            "")
        : FaultPlan.create(Action.NONE, List.of(), "");
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    List<ShardInfo> initialShards = context.probe.listShards();
    Admin admin = context.client.getAdmin();
    var figures = new ArrayList<Figure>();
    if (isExpansion) {
      figures.add(
          Figure.createRequiredZero(
              "added topics that a listing omits or repeats", addTopics(admin, plan)));
    } else {
      figures.add(
          Figure.createInfo("longest split command (ms)", splitShards(admin, plan, initialShards)));
    }
    plan.sleepUntil(plan.getDurationMillis());
    List<ShardInfo> shards = context.probe.listShards();
    figures.add(Figure.createInfo("brokers", context.probe.listBrokers().size()));
    figures.add(Figure.createAtLeast("shards", shards.size(), initialShards.size() + 1));
    Map<Integer, Long> voterCounts =
        shards.stream()
            .flatMap(shard -> shard.getVoterIdsList().stream())
            .collect(Collectors.groupingBy(brokerId -> brokerId, Collectors.counting()));
    figures.add(Figure.createInfo("brokers with a voter", voterCounts.size()));
    figures.add(
        Figure.createInfo(
            "most voters on a broker", (double) Collections.max(voterCounts.values())));
    return figures;
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    return List.of(
        Figure.createInfo(
            "append p99 (ms)",
            timeline.getPercentileMillis(Series.APPEND, 0, plan.getDurationSeconds(), 99)),
        Figure.createAtMost(
            "longest append (ms)",
            timeline.getStallMillis(Series.APPEND),
            context.options.getPlannedStallLimitMillis()),
        Figure.createInfo(
            "longest creation with its first append (ms)", timeline.getStallMillis(Series.CHURN)));
  }

  /** Returns the duration of the slowest split in milliseconds. */
  private static double splitShards(Admin admin, FaultPlan plan, List<ShardInfo> shards) {
    long maxMillis = 0;
    for (int index = 0; index < shards.size(); index++) {
      plan.sleepUntil(plan.getDurationMillis() * index / shards.size());
      long startMillis = plan.getElapsedMillis();
      var _ = admin.splitShard(shards.get(index)).join();
      maxMillis = Math.max(maxMillis, plan.getElapsedMillis() - startMillis);
    }
    return (double) maxMillis;
  }

  /** Creates topics, lists them until the end, and returns the number of wrong entries. */
  private long addTopics(Admin admin, FaultPlan plan) {
    String prefix = context.topics.namePrefix() + "added-";
    int groupCount = context.options.finalBrokerCount * TOPICS_PER_BROKER / CREATION_GROUP_SIZE;
    var createdNames = new HashSet<String>();
    long errorCount = 0;
    for (int group = 1; group <= groupCount; group++) {
      plan.sleepUntil(
          (long) (CREATION_TIME_SHARE * (double) plan.getDurationMillis() * group / groupCount));
      String groupPrefix = prefix + group + "-";
      context
          .waitForOperations(
              IntStream.range(0, CREATION_GROUP_SIZE)
                  .mapToObj(
                      index -> admin.createTopic(groupPrefix + index, RANGES_PER_TOPIC, Map.of()))
                  .toList())
          .forEach(topic -> createdNames.add(topic.getName()));
    }
    do {
      TopicListing listing = admin.listTopics(prefix).join();
      if (listing.unavailableShardIds().isEmpty() || plan.hasEnded()) {
        Set<String> names =
            listing.topics().stream().map(TopicSummary::getName).collect(Collectors.toSet());
        errorCount +=
            listing.topics().size()
                - names.size()
                + createdNames.stream().filter(name -> !names.contains(name)).count();
      }
      plan.sleepUntil(plan.getElapsedMillis() + 1000);
    } while (!plan.hasEnded());
    return errorCount;
  }
}
