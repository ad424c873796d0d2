package io.seglog.systemtests.scale;

import io.seglog.client.common.SeglogException;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A majority of one shard's voters go silent. Only the topics of shards without a quorum may stop.
 */
record ShardLossScenario(ScenarioContext context) implements Scenario {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public FaultPlan planFault() {
    List<ShardInfo> shards = context.probe.listShards();
    ShardInfo shard =
        Collections.min(
            shards,
            Comparator.comparingInt(
                candidate -> listShardsWithoutQuorum(shards, selectMajority(candidate)).size()));
    return FaultPlan.create(Action.PAUSE, selectMajority(shard), context.createTopicName(shard));
  }

  @Override
  public Predicate<String> preparePart(FaultPlan plan) {
    List<ShardInfo> shards = listShardsWithoutQuorum(context.probe.listShards(), plan.brokerIds());
    return name -> shards.stream().anyMatch(shard -> ClusterProbe.ownsTopic(shard, name));
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    int shardCount = listShardsWithoutQuorum(context.probe.listShards(), plan.brokerIds()).size();
    CheckedClient client = context.connectClient(0, context.config.withTimeout(PROBE_TIMEOUT));
    plan.sleepUntil(plan.getDurationMillis() / 2);
    boolean correct =
        client
            .createTopic(plan.subject(), 1)
            .thenApply(_ -> plan.hasEnded())
            .exceptionally(failure ->
                failure.getCause() instanceof SeglogException cause && cause.isRetryable())
            .join();
    client.closeClient();
    return List.of(
        Figure.createInfo("shards without a quorum", shardCount),
        Figure.createRequiredZero(
            "creations on them without a retryable refusal", correct ? 0 : 1));
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    return List.of(
        Figure.createAtMost(
            "append p99 of other topics (ms)",
            timeline.getPercentileMillis(Series.APPEND, 0, plan.getDurationSeconds(), 99),
            1.2 * baselineP99Millis),
        Figure.createInfo("stall of other topics (ms)", timeline.getStallMillis(Series.APPEND)));
  }

  private static List<Integer> selectMajority(ShardInfo shard) {
    return shard.getVoterIdsList().subList(0, shard.getVoterIdsCount() / 2 + 1);
  }

  private static List<ShardInfo> listShardsWithoutQuorum(
      List<ShardInfo> shards, List<Integer> silentIds) {
    return shards.stream()
        .filter(shard ->
            2 * shard.getVoterIdsList().stream().filter(silentIds::contains).count()
                >= shard.getVoterIdsCount())
        .toList();
  }
}
