package io.seglog.systemtests.scale;

import io.seglog.cli.launcher.Polling;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A twentieth of the brokers are decommissioned at once. */
final class DecommissionScenario implements Scenario {
  private static final int BROKERS_PER_REMOVED_BROKER = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

  private final ScenarioContext context;
  private double durationSeconds;

  DecommissionScenario(ScenarioContext context) {
    this.context = context;
  }

  @Override
  public FaultPlan planFault() {
    List<Integer> brokerIds = context.probe.listBrokerIds(_ -> true);
    return FaultPlan.create(
        Action.NONE,
        Stream.iterate(
                0, index -> index < brokerIds.size(), index -> index + BROKERS_PER_REMOVED_BROKER)
            .map(brokerIds::get)
            .toList(),
        "");
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    Set<Integer> remainingIds = ConcurrentHashMap.newKeySet();
    remainingIds.addAll(plan.brokerIds());
    plan.sleepUntil(0);
    Polling.waitUntil(
        TIMEOUT,
        POLL_INTERVAL,
        () -> {
          List.copyOf(remainingIds).stream()
              .map(id -> requestDecommission(id, remainingIds))
              .toList()
              .forEach(CompletableFuture::join);
          return remainingIds.isEmpty();
        });
    durationSeconds = plan.getElapsedMillis() / 1000.0;
    return List.of(
        Figure.createRequiredZero("brokers not decommissioned", remainingIds.size()),
        Figure.createAtMost("decommissioning (s)", durationSeconds, plan.getDurationSeconds()));
  }

  @Override
  public String getWorkMetric(FaultPlan plan) {
    return "repair_replacements";
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    return List.of(
        Figure.createAtMost(
            "append p99 while removing (ms)",
            timeline.getPercentileMillis(Series.APPEND, 0, (int) Math.ceil(durationSeconds), 99),
            2 * baselineP99Millis),
        Figure.createAtMost(
            "longest append (ms)",
            timeline.getStallMillis(Series.APPEND),
            context.options.getPlannedStallLimitMillis()));
  }

  /** The request is idempotent, so the next poll repeats one that fails. */
  private CompletableFuture<Boolean> requestDecommission(int brokerId, Set<Integer> remainingIds) {
    return context
        .client
        .getAdmin()
        .manageBroker(brokerId, ManageBrokerRequest.Action.DECOMMISSION)
        .thenApply(
            response -> response.getRemainingWork().isEmpty() && remainingIds.remove(brokerId))
        .exceptionally(_ -> false);
  }
}
