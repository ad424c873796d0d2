package io.seglog.systemtests.scale;

import io.seglog.cli.launcher.Polling;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A twentieth of the final brokers join. In the second half of the fault, as many old ones leave.
 */
record ElasticityScenario(ScenarioContext context) implements Scenario {
  private static final int OLD_BROKERS_PER_NEW_BROKER = 19;
  private static final long POLL_MILLIS = 500;
  private static final long FAIR_SHARE_LIMIT_MILLIS = 30_000;
  private static final Duration DECOMMISSION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DECOMMISSION_POLL_INTERVAL = Duration.ofSeconds(3);
  private static final String WRITTEN_BYTES_METRIC = "storage_appended_bytes";
  private static final String COPIED_BYTES_METRIC = "repair_copied_bytes";

  @Override
  public FaultPlan planFault() {
    List<BrokerInfo> brokers = context.probe.listBrokers();
    int firstId = brokers.getLast().getBrokerId() + 1;
    int addedCount = Math.ceilDiv(brokers.size(), OLD_BROKERS_PER_NEW_BROKER);
    return FaultPlan.create(
        Action.START, IntStream.range(firstId, firstId + addedCount).boxed().toList(), "");
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    var figures = new ArrayList<>(observeGrowth(plan));
    plan.sleepUntil(plan.getDurationMillis() / 2);
    figures.addAll(decommissionBrokers(plan));
    return figures;
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    int middleSecond = plan.getDurationSeconds() / 2;
    return List.of(
        Figure.createAtMost(
            "append p99 while adding (ms)",
            timeline.getPercentileMillis(Series.APPEND, 0, middleSecond, 99),
            2 * baselineP99Millis),
        Figure.createAtMost(
            "append p99 while removing (ms)",
            timeline.getPercentileMillis(
                Series.APPEND, middleSecond, plan.getDurationSeconds(), 99),
            2 * baselineP99Millis),
        Figure.createInfo("longest append (ms)", timeline.getStallMillis(Series.APPEND)));
  }

  private List<Figure> observeGrowth(FaultPlan plan) {
    ClusterProbe probe = context.probe;
    Predicate<BrokerInfo> isNew = broker -> plan.brokerIds().contains(broker.getBrokerId());
    LongSupplier movedSegments = probe.trackMetric(_ -> true, "repair_replacements");
    LongSupplier copiedBytes = probe.trackMetric(_ -> true, COPIED_BYTES_METRIC);
    long endMillis = Math.min(FAIR_SHARE_LIMIT_MILLIS, plan.getDurationMillis() / 2);
    long sampleStartMillis = endMillis * 5 / 6;
    plan.sleepUntil(0);
    boolean allWriting =
        Polling.waitUntil(
            Duration.ofMillis(sampleStartMillis),
            Duration.ofMillis(POLL_MILLIS),
            () ->
                probe
                        .readMetric(
                            probe.listBrokers().stream().filter(isNew).toList(),
                            WRITTEN_BYTES_METRIC)
                        .values()
                        .stream()
                        .filter(bytes -> bytes > 0)
                        .count()
                    == plan.brokerIds().size());
    double writingSeconds = allWriting ? plan.getElapsedMillis() / 1000.0 : Double.NaN;
    plan.sleepUntil(sampleStartMillis);
    Map<Integer, Double> shares = measureWriteShares(plan, endMillis);
    return List.of(
        Figure.createAtMost("every new broker takes appends (s)", writingSeconds, 10),
        Figure.createAtLeast(
            "least loaded new broker / mean",
            plan.brokerIds().stream()
                .mapToDouble(id -> shares.getOrDefault(id, 0.0))
                .min()
                .orElseThrow(),
            0.5),
        Figure.createInfo("busiest broker / mean", Collections.max(shares.values())),
        Figure.createAtMost(
            "sealed segments moved by adding", (double) movedSegments.getAsLong(), 0),
        Figure.createInfo("bytes copied while adding", (double) copiedBytes.getAsLong()));
  }

  /**
   * Returns the bytes that each broker writes from now to {@code endMillis}, relative to the mean.
   */
  private Map<Integer, Double> measureWriteShares(FaultPlan plan, long endMillis) {
    List<BrokerInfo> brokers = context.probe.listBrokers();
    Map<Integer, Long> startBytes = context.probe.readMetric(brokers, WRITTEN_BYTES_METRIC);
    plan.sleepUntil(endMillis);
    Map<Integer, Long> bytes = context.probe.readMetric(brokers, WRITTEN_BYTES_METRIC);
    bytes.replaceAll((id, endBytes) -> endBytes - startBytes.getOrDefault(id, endBytes));
    double meanBytes = bytes.values().stream().mapToLong(Long::longValue).average().orElseThrow();
    return bytes.entrySet().stream()
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> (double) entry.getValue() / meanBytes));
  }

  private List<Figure> decommissionBrokers(FaultPlan plan) {
    List<Integer> oldIds =
        context.probe.listBrokerIds(broker -> !plan.brokerIds().contains(broker.getBrokerId()));
    Set<Integer> remainingIds = ConcurrentHashMap.newKeySet();
    for (int index = 0; index < oldIds.size(); index += OLD_BROKERS_PER_NEW_BROKER) {
      remainingIds.add(oldIds.get(index));
    }
    LongSupplier copiedBytes = context.probe.trackMetric(_ -> true, COPIED_BYTES_METRIC);
    long startMillis = plan.getElapsedMillis();
    Polling.waitUntil(
        DECOMMISSION_TIMEOUT,
        DECOMMISSION_POLL_INTERVAL,
        () -> {
          List.copyOf(remainingIds).stream()
              .map(id -> requestDecommission(id, remainingIds))
              .toList()
              .forEach(CompletableFuture::join);
          return remainingIds.isEmpty();
        });
    return List.of(
        Figure.createRequiredZero("brokers not decommissioned", remainingIds.size()),
        Figure.createInfo("decommissioning (s)", (plan.getElapsedMillis() - startMillis) / 1000.0),
        Figure.createInfo("bytes copied by decommissioning", (double) copiedBytes.getAsLong()));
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
