package io.seglog.systemtests.scale;

import io.seglog.systemtests.scale.Timeline.Series;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Offers twice the scenario's rate, which should be the saturation rate, between phases at half of
 * it.
 */
final class OverloadScenario implements Scenario {
  private static final double MIN_GOODPUT_SHARE = 0.9;
  private static final int MAX_RECOVERY_SECONDS = 5;
  private static final double NORMAL_P99_MILLIS = 25;

  private final ScenarioContext context;
  private double goodputPerSecond;
  private long saturationPerSecond;

  OverloadScenario(ScenarioContext context) {
    this.context = context;
  }

  @Override
  public FaultPlan planFault() {
    return FaultPlan.create(FaultPlan.Action.NONE, List.of(), "");
  }

  @Override
  public void offerLoad(LoadSource load, FaultPlan plan, long endMillis, long recordsPerSecond) {
    saturationPerSecond = recordsPerSecond;
    load.runPhase(0, recordsPerSecond / 2);
    goodputPerSecond =
        (double)
                load.runPhase(plan.getDurationMillis(), 2 * recordsPerSecond)
                    .acknowledgedPerSecond()
            / context.topics.getTrafficShare();
    load.runPhase(endMillis, recordsPerSecond / 2);
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    LongSupplier recoveries = context.probe.trackMetric(_ -> true, "replication_recoveries");
    plan.sleepUntil(plan.getDurationMillis() + context.options.baseline.toMillis());
    return List.of(
        Figure.createAtMost("healthy segments recovered", (double) recoveries.getAsLong(), 0));
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    int endSecond = plan.getDurationSeconds();
    double limitMillis = Math.max(NORMAL_P99_MILLIS, 2 * baselineP99Millis);
    // The clients' backlog drains first, and that time counts.
    double recoverySeconds =
        IntStream.range(endSecond, endSecond + (int) context.options.baseline.toSeconds())
            .filter(second ->
                timeline.getPercentileMillis(Series.APPEND, second, Timeline.END_SECOND, 99)
                        <= limitMillis
                    && timeline.countOperations(Series.APPEND, second, second + 1) > 0)
            .mapToDouble(second -> second - endSecond)
            .findFirst()
            .orElse(Double.NaN);
    return List.of(
        Figure.createAtLeast(
            "goodput, scaled from part 0 (records/s)",
            goodputPerSecond,
            MIN_GOODPUT_SHARE * (double) saturationPerSecond),
        Figure.createAtMost("append p99 is back (s)", recoverySeconds, MAX_RECOVERY_SECONDS));
  }
}
