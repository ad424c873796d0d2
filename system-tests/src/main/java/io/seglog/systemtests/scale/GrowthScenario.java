package io.seglog.systemtests.scale;

import io.seglog.cli.launcher.Polling;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A twentieth of the final brokers join. They take the lowest unused ids. */
record GrowthScenario(ScenarioContext context) implements Scenario {
  private static final int OLD_BROKERS_PER_NEW_BROKER = 19;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long FAIR_SHARE_LIMIT_MILLIS = 30_000;

  @Override
  public FaultPlan planFault() {
    List<Integer> usedIds = context.probe.listBrokerIds(_ -> true);
    return FaultPlan.create(
        Action.START,
        Stream.iterate(0, id -> id + 1)
            .filter(id -> !usedIds.contains(id))
            .limit(Math.ceilDiv(usedIds.size(), OLD_BROKERS_PER_NEW_BROKER))
            .toList(),
        "");
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    long endMillis = Math.min(FAIR_SHARE_LIMIT_MILLIS, plan.getDurationMillis());
    plan.sleepUntil(0);
    // The repairs of the previous scenario can continue during the warm-up.
    LongSupplier movedSegments = context.probe.trackMetric(_ -> true, "repair_replacements");
    boolean allWriting =
        Polling.waitUntil(
            Duration.ofMillis(WriteShares.getSampleStartMillis(endMillis)),
            POLL_INTERVAL,
            () -> countWritingBrokers(plan) == plan.brokerIds().size());
    double writingSeconds = allWriting ? plan.getElapsedMillis() / 1000.0 : Double.NaN;
    WriteShares shares = WriteShares.measureShares(context, plan, endMillis);
    var figures =
        new ArrayList<>(
            List.of(
                Figure.createAtMost("every new broker takes appends (s)", writingSeconds, 10),
                Figure.createAtLeast(
                    "least loaded new broker / mean", shares.findMinShare(plan.brokerIds()), 0.5),
                Figure.createInfo(
                    "new brokers without a sample",
                    (double) shares.countUnsampledBrokers(plan.brokerIds())),
                Figure.createInfo("degraded new brokers", (double) countDegradedBrokers(plan)),
                Figure.createAtMost(
                    "sealed segments moved by adding", (double) movedSegments.getAsLong(), 0)));
    figures.addAll(shares.createFigures());
    return figures;
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    return List.of(
        Figure.createAtMost(
            "append p99 while adding (ms)",
            timeline.getPercentileMillis(Series.APPEND, 0, plan.getDurationSeconds(), 99),
            2 * baselineP99Millis),
        Figure.createAtMost(
            "longest append (ms)",
            timeline.getStallMillis(Series.APPEND),
            context.options.getPlannedStallLimitMillis()));
  }

  /** A degraded broker takes no load. */
  private long countDegradedBrokers(FaultPlan plan) {
    return context.probe.describeLiveBrokers().stream()
        .filter(broker -> plan.affectsBroker(broker.getInfo()) && broker.getLoad().hasDegradation())
        .count();
  }

  private long countWritingBrokers(FaultPlan plan) {
    return context
        .probe
        .readMetric(
            context.probe.listBrokers(plan::affectsBroker), WriteShares.WRITTEN_BYTES_METRIC)
        .values()
        .stream()
        .filter(bytes -> bytes > 0)
        .count();
  }
}
