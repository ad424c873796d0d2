package io.seglog.systemtests.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.LeaderSample.RangeChange;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The last data center is cut off, with the parts that run in it, and then reconnected. With a
 * second failure, a broker of another data center is silent for the second half of the outage.
 */
final class DatacenterLossScenario implements Scenario {
  /** A partition that is applied from outside does not reach all hosts at the same instant. */
  private static final int PARTITION_MARGIN_SECONDS = 3;

  private static final int SAMPLE_MILLIS = -4000;
  private static final int LARGE_BROKER_COUNT = 1000;

  private record Append(long dueNanos, long latencyNanos) {
    Append selectLonger(Append other) {
      return latencyNanos >= other.latencyNanos ? this : other;
    }

    void addTo(Timeline timeline, Series series) {
      timeline.recordLatency(series, dueNanos, latencyNanos);
    }
  }

  private final ScenarioContext context;
  private final boolean hasSecondFailure;
  private volatile List<RangeChange> changes = List.of();

  DatacenterLossScenario(ScenarioContext context, boolean hasSecondFailure) {
    this.context = context;
    this.hasSecondFailure = hasSecondFailure;
  }

  @Override
  public FaultPlan planFault() {
    String datacenter =
        Collections.max(
            context.probe.listBrokers().stream().map(BrokerInfo::getDatacenter).toList());
    Predicate<BrokerInfo> isolated = broker -> broker.getDatacenter().equals(datacenter);
    return FaultPlan.create(Action.ISOLATE, context.probe.listBrokerIds(isolated), datacenter)
        .withLaterPause(
            hasSecondFailure
                ? List.of(context.probe.listBrokerIds(isolated.negate()).getLast())
                : List.of());
  }

  @Override
  public Predicate<String> preparePart(FaultPlan plan) {
    boolean isolated = plan.subject().equals(context.options.datacenter);
    return _ -> isolated;
  }

  @Override
  public void runClients(FaultPlan plan) {
    plan.sleepUntil(SAMPLE_MILLIS);
    var sample = LeaderSample.readRoutes(context);
    Timeline timeline = context.getTimeline();
    var longestAppends = new ConcurrentHashMap<TopicRange, Append>();
    context.setAppendObserver((range, dueNanos, isFirst) -> {
      if (!sample.containsTopic(range.topic()) || plan.silencesBroker(sample.getLeaderId(range))) {
        return;
      }
      var append = new Append(dueNanos, System.nanoTime() - dueNanos);
      append.addTo(timeline, Series.LIVE_LEADER_APPEND);
      if (isFirst) {
        append.addTo(timeline, Series.FIRST_APPEND);
      } else if (timeline.countsAsStall(dueNanos)) {
        longestAppends.merge(range, append, Append::selectLonger);
      }
    });
    plan.sleepUntil(plan.getDurationMillis() + context.options.baseline.toMillis());
    var laterSample = LeaderSample.readRoutes(context);
    changes = laterSample.listChangesSince(sample);
    longestAppends.forEach((range, append) -> {
      if (laterSample.getLeaderId(range) == sample.getLeaderId(range)) {
        append.addTo(timeline, Series.KEPT_LEADER_APPEND);
      }
    });
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    long startMillis = -context.options.baseline.toMillis();
    long endMillis = Math.max(SAMPLE_MILLIS, startMillis / 2);
    plan.sleepUntil(startMillis);
    LongSupplier cpuMicros = context.probe.trackMetric(_ -> true, "process_cpu_microseconds");
    plan.sleepUntil(endMillis);
    return List.of(
        Figure.createInfo(
            "cores used before the fault",
            (double) cpuMicros.getAsLong() / 1000 / (double) (endMillis - startMillis)));
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    int endSecond = plan.getDurationSeconds();
    var figures =
        new ArrayList<>(
            List.of(
                Figure.createAtMost(
                    "majority side stall (ms)",
                    timeline.getPercentileMillis(
                        Series.APPEND, -PARTITION_MARGIN_SECONDS, Timeline.END_SECOND, 100),
                    context.options.brokerCount >= LARGE_BROKER_COUNT ? 4000 : 2000),
                Figure.createInfo(
                    "stall after the return (ms)",
                    timeline.getPercentileMillis(
                        Series.APPEND, endSecond, Timeline.END_SECOND, 100)),
                Figure.createAtMost(
                    "stall of ranges with a live leader (ms)",
                    timeline.getStallMillis(Series.LIVE_LEADER_APPEND),
                    hasSecondFailure ? 2000 : 100),
                Figure.createInfo(
                    "of those, a producer's first to a topic (ms)",
                    timeline.getStallMillis(Series.FIRST_APPEND)),
                Figure.createInfo(
                    "of the others, with a kept leader (ms)",
                    timeline.getStallMillis(Series.KEPT_LEADER_APPEND)),
                Figure.createInfo(
                    "appends sent on the minority side",
                    (double)
                        timeline.countOperations(
                            Series.ISOLATED_APPEND, PARTITION_MARGIN_SECONDS, endSecond)),
                Figure.createRequiredZero(
                    "of those, acknowledged while cut off",
                    timeline.countCompletedWithin(
                        Series.ISOLATED_APPEND, PARTITION_MARGIN_SECONDS, endSecond))));
    figures.addAll(evaluateSeals(plan));
    return figures;
  }

  private List<Figure> evaluateSeals(FaultPlan plan) {
    Predicate<RangeChange> keptLeader = change -> change.leaderId() == change.formerLeaderId();
    Predicate<RangeChange> hadLiveLeader = change -> !plan.silencesBroker(change.formerLeaderId());
    double sealsPerRange = (double) countSeals(changes, _ -> true) / changes.size();
    double keptLeaderSealCount = (double) countSeals(changes, hadLiveLeader.and(keptLeader));
    return List.of(
        hasSecondFailure
            ? Figure.createInfo("seals per range", sealsPerRange)
            : Figure.createAtMost("seals per range", sealsPerRange, 0.4),
        hasSecondFailure
            ? Figure.createInfo("seals of ranges that kept their leader", keptLeaderSealCount)
            : Figure.createAtMost("seals of ranges that kept their leader", keptLeaderSealCount, 0),
        Figure.createInfo(
            "ranges that left a live leader",
            (double) changes.stream().filter(hadLiveLeader.and(keptLeader.negate())).count()));
  }

  private static long countSeals(List<RangeChange> changes, Predicate<RangeChange> filter) {
    return changes.stream().filter(filter).mapToLong(RangeChange::sealCount).sum();
  }
}
