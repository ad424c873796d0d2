package io.seglog.systemtests.scale;

import io.seglog.protocol.message.Route;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Load without a fault, or with a tenth of the brokers starved of CPU. No failover is necessary.
 */
record SteadyScenario(ScenarioContext context, boolean starved) implements Scenario {
  private static final int STARVED_ID_INTERVAL = 10;
  private static final int SAMPLED_TOPIC_COUNT = 100;

  @Override
  public FaultPlan planFault() {
    return starved
        ? FaultPlan.create(
            Action.STARVE,
            context.probe.listBrokerIds(broker -> broker.getBrokerId() % STARVED_ID_INTERVAL == 1),
            "")
        : FaultPlan.create(Action.NONE, List.of(), "");
  }

  @Override
  public List<Figure> observeCluster(FaultPlan plan) {
    ClusterProbe probe = context.probe;

    LongSupplier deaths = probe.trackMetric(_ -> true, "gossip_members_declared_dead");
    LongSupplier gossipBytes = probe.trackMetric(_ -> true, "gossip_sent_bytes");
    long startMillis = plan.getElapsedMillis();
    var figures =
        new ArrayList<>(
            WriteShares.measureShares(context, plan, plan.getDurationMillis()).createFigures());
    figures.add(
        Figure.createInfo(
            "gossip per broker (B/s)",
            gossipBytes.getAsLong()
                * 1000.0
                / (double) (plan.getElapsedMillis() - startMillis)
                / probe.listBrokers().size()));
    figures.add(Figure.createInfo("leaders of the first team", countFirstTeamLeaders()));
    figures.add(Figure.createAtMost("brokers declared dead", (double) deaths.getAsLong(), 0));
    return figures;
  }

  /** Counts over the team's busiest topics. */
  private double countFirstTeamLeaders() {
    return IntStream.range(0, Math.min(SAMPLED_TOPIC_COUNT, context.topics.workload().topicCount()))
        .mapToObj(
            index -> context.client.getAdmin().lookupTopic(context.topics.getTopicName(index)))
        .toList()
        .stream()
        .flatMap(lookup -> lookup.join().getRoutesList().stream())
        .map(Route::getLeaderId)
        .collect(Collectors.toSet())
        .size();
  }

  @Override
  public List<Figure> evaluateTimeline(
      FaultPlan plan, Timeline timeline, double baselineP99Millis) {
    double appendMillis =
        timeline.getPercentileMillis(Series.APPEND, 0, plan.getDurationSeconds(), 99);
    return List.of(
        starved
            ? Figure.createInfo("append p99 (ms)", appendMillis)
            : Figure.createAtMost("append p99 (ms)", appendMillis, 25),
        Figure.createInfo(
            "end-to-end p99 (ms)",
            timeline.getPercentileMillis(Series.END_TO_END, 0, plan.getDurationSeconds(), 99)),
        Figure.createInfo("longest append (ms)", timeline.getStallMillis(Series.APPEND)));
  }
}
