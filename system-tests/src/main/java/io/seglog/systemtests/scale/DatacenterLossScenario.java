package io.seglog.systemtests.scale;

import io.seglog.protocol.message.BrokerInfo;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** The last data center is cut off, with the parts that run in it, and then reconnected. */
record DatacenterLossScenario(ScenarioContext context) implements Scenario {
  /** A partition that is applied from outside does not reach all hosts at the same instant. */
  private static final int PARTITION_MARGIN_SECONDS = 3;

  @Override
  public FaultPlan planFault() {
    String datacenter =
        Collections.max(
            context.probe.listBrokers().stream().map(BrokerInfo::getDatacenter).toList());
    return FaultPlan.create(
        Action.ISOLATE,
        context.probe.listBrokerIds(broker -> broker.getDatacenter().equals(datacenter)),
        datacenter);
  }

  @Override
  public Predicate<String> preparePart(FaultPlan plan) {
    boolean isolated = plan.subject().equals(context.options.datacenter);
    return _ -> isolated;
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    int endSecond = plan.getDurationSeconds();
    return List.of(
        Figure.createAtMost(
            "majority side stall (ms)",
            timeline.getPercentileMillis(
                Series.APPEND, -PARTITION_MARGIN_SECONDS, Timeline.END_SECOND, 100),
            5000),
        Figure.createInfo(
            "appends sent on the minority side",
            (double)
                timeline.countOperations(
                    Series.ISOLATED_APPEND, PARTITION_MARGIN_SECONDS, endSecond)),
        Figure.createRequiredZero(
            "of those, acknowledged while cut off",
            timeline.countCompletedWithin(
                Series.ISOLATED_APPEND, PARTITION_MARGIN_SECONDS, endSecond)));
  }
}
