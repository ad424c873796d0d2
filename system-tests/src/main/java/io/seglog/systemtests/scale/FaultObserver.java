package io.seglog.systemtests.scale;

import io.seglog.protocol.message.BrokerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * The observations that every scenario makes: that its fault took effect, and how brokers reacted.
 */
final class FaultObserver {
  private static final List<String> COUNTER_NAMES =
      List.of(
          "replication_recoveries",
          "replication_planned_rolls",
          "replication_failed_links",
          "balancing_rolls",
          "repair_replacements",
          "repair_copied_bytes",
          "raft_elections_won",
          "idle_range_moves",
          "shard_reads",
          "shard_commands",
          "gossip_refutations",
          "degradations");

  private FaultObserver() {}

  /** Blocks from before the fault until its end. */
  static List<Figure> observeFault(ClusterProbe probe, FaultPlan plan) {
    List<BrokerInfo> silencedBrokers =
        probe.listBrokers(
            broker -> plan.affectsBroker(broker) && plan.silencesBroker(broker.getBrokerId()));
    plan.sleepUntil(-1000);
    Supplier<List<Long>> increases =
        probe.trackMetrics(broker -> !plan.silencesBroker(broker.getBrokerId()), COUNTER_NAMES);
    plan.sleepUntil(plan.getDurationMillis() / 2);
    int unaffectedCount =
        probe.countAnsweringBrokers(
            silencedBrokers, Duration.ofMillis(plan.getDurationMillis() / 8));
    // A probe that was delayed beyond the end of the fault proves nothing.
    var figures =
        new ArrayList<>(
            List.of(
                Figure.createRequiredZero(
                    "silenced brokers that answered", plan.hasEnded() ? 0 : unaffectedCount)));
    plan.sleepUntil(plan.getDurationMillis());
    Iterator<Long> values = increases.get().iterator();
    COUNTER_NAMES.forEach(
        name -> figures.add(Figure.createInfo(name, values.next().doubleValue())));
    return figures;
  }
}
