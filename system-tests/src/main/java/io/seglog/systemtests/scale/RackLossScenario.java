package io.seglog.systemtests.scale;

import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A rack goes silent or is killed while many topics are created. Then repair restores three copies.
 */
final class RackLossScenario implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(RackLossScenario.class);
  private static final int REPLACEMENT_LIMIT_SECONDS = 10;
  private static final long REPLACEMENT_POLL_MILLIS = 1000;

  /** Each poll makes every shard leader scan its segments, which would prolong the stall. */
  private static final long FIRST_POLL_DELAY_MILLIS = 5000;

  private static final long REPAIR_POLL_MILLIS = 3000;

  private final ScenarioContext context;
  private final Action action;
  private List<TopicInfo> createdTopics = List.of();
  private double repairedSeconds = Double.NaN;

  RackLossScenario(ScenarioContext context, Action action) {
    this.action = action;
    this.context = context;
  }

  @Override
  public FaultPlan planFault() {
    Map<String, List<BrokerDescription>> brokersByRack =
        context.probe.describeLiveBrokers().stream()
            .collect(
                Collectors.groupingBy(
                    broker -> broker.getInfo().getDatacenter() + "/" + broker.getInfo().getRack()));
    // The shards' exact counts for all brokers are too large a response in a large cluster.
    var fullestRack =
        Collections.max(
            brokersByRack.entrySet(),
            Comparator.comparingLong(rack ->
                rack.getValue().stream()
                    .mapToLong(broker -> broker.getLoad().getActiveReplicaCount())
                    .sum()));
    return FaultPlan.create(
        action,
        fullestRack.getValue().stream()
            .map(broker -> broker.getInfo().getBrokerId())
            .sorted()
            .toList(),
        fullestRack.getKey());
  }

  @Override
  public void runClients(FaultPlan plan) {
    plan.sleepUntil(0);
    createdTopics =
        context.waitForOperations(
            IntStream.range(0, context.getShare(context.options.creationCount))
                .mapToObj(_ -> context.createWrittenTopic(Series.BURST, context.getFaultNanos()))
                .toList());
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    long orphanedCount =
        countActiveSegments(context.probe.getHealth(plan.brokerIds()), plan.brokerIds());
    plan.sleepUntil(Math.min(FIRST_POLL_DELAY_MILLIS, plan.getDurationMillis() / 4));
    double replacedSeconds =
        measureSecondsUntil(
            plan,
            REPLACEMENT_POLL_MILLIS,
            health -> countActiveSegments(health, plan.brokerIds()) == 0);
    repairedSeconds =
        measureSecondsUntil(
            plan,
            REPAIR_POLL_MILLIS,
            health ->
                health.getCounts().getUnderReplicatedCount() == 0
                    && context
                        .probe
                        .listBrokerIds(broker -> plan.brokerIds().contains(broker.getBrokerId()))
                        .isEmpty());
    var figures =
        new ArrayList<>(
            List.of(
                Figure.createInfo("active segments on the rack", (double) orphanedCount),
                Figure.createAtMost(
                    "all segments replaced (s)", replacedSeconds, REPLACEMENT_LIMIT_SECONDS),
                Figure.createAtMost(
                    "three copies restored (s)", repairedSeconds, plan.getDurationSeconds())));
    if (plan.getElapsedMillis() < WriteShares.getSampleStartMillis(plan.getDurationMillis())) {
      figures.addAll(
          WriteShares.measureShares(context, plan, plan.getDurationMillis()).createFigures());
    }
    return figures;
  }

  @Override
  public void finishPart() {
    context.waitForOperations(createdTopics.stream().map(context::verifyAndDeleteTopic).toList());
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    return List.of(
        Figure.createAtMost("stall (ms)", timeline.getStallMillis(Series.APPEND), 3000),
        Figure.createInfo("topics created", (double) timeline.countOperations(Series.BURST, 0, 1)),
        Figure.createAtMost(
            "all new topics written (ms)", timeline.getStallMillis(Series.BURST), 5000),
        Figure.createAtMost(
            "append p99 during repair (ms)",
            timeline.getPercentileMillis(
                Series.APPEND,
                REPLACEMENT_LIMIT_SECONDS,
                Double.isNaN(repairedSeconds) ? plan.getDurationSeconds() : (int) repairedSeconds,
                99),
            25));
  }

  /**
   * Returns when a report of all shards first met {@code condition}, or NaN if the fault ended
   * first.
   */
  private double measureSecondsUntil(
      FaultPlan plan, long pollMillis, Predicate<ClusterHealth> condition) {
    while (plan.getElapsedMillis() + pollMillis < plan.getDurationMillis()) {
      plan.sleepUntil(plan.getElapsedMillis() + pollMillis);
      ClusterHealth health = context.probe.getHealth(plan.brokerIds());
      LOG.info(
          "elapsedMillis={} activeOnRack={} underReplicated={} unavailableShards={}",
          plan.getElapsedMillis(),
          countActiveSegments(health, plan.brokerIds()),
          health.getCounts().getUnderReplicatedCount(),
          health.getUnavailableShardIdsCount());
      if (health.getUnavailableShardIdsCount() == 0 && condition.test(health)) {
        return plan.getElapsedMillis() / 1000.0;
      }
    }
    return Double.NaN;
  }

  private static long countActiveSegments(ClusterHealth health, List<Integer> brokerIds) {
    return brokerIds.stream().mapToLong(id -> health.getActiveCountsByBrokerOrDefault(id, 0)).sum();
  }
}
