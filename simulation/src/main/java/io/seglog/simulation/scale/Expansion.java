package io.seglog.simulation.scale;

import io.seglog.runtime.metrics.Metrics;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Adds brokers under steady traffic. No topic is created, so only rolls can give them load. */
record Expansion(LargeCluster cluster, ScaleProfile profile) {
  private static final Duration DURATION = Duration.ofSeconds(30);

  void runPhase() {
    cluster.startPhase("expansion");
    long endNanos = cluster.getSimulator().getNanoTime() + DURATION.toNanos();
    List<SimulatedBroker> oldBrokers = List.copyOf(cluster.getBrokers());
    List<SimulatedBroker> newBrokers = cluster.addBrokers(profile.getNewBrokerCount());
    cluster.reportFigure("new brokers", newBrokers.size());
    cluster.waitUntil(
        Map.of(
            "every new broker is ready",
            () -> newBrokers.stream().allMatch(SimulatedBroker::isReady),
            "every new broker has stored an append",
            () -> newBrokers.stream().allMatch(broker -> getStoredBytes(broker) > 0)));
    cluster
        .getSimulator()
        .runFor(Duration.ofNanos(Math.max(0, endNanos - cluster.getSimulator().getNanoTime())));
    Map<Integer, Long> startBytesById = new HashMap<>();
    cluster
        .getBrokers()
        .forEach(broker -> startBytesById.put(broker.getId(), getStoredBytes(broker)));
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
    ToLongFunction<SimulatedBroker> getGrowth =
        broker -> getStoredBytes(broker) - startBytesById.getOrDefault(broker.getId(), 0L);
    double oldBytes =
        oldBrokers.stream()
            .filter(SimulatedBroker::isReady)
            .mapToLong(getGrowth)
            .average()
            .orElseThrow();
    LongSummaryStatistics newBytes = newBrokers.stream().mapToLong(getGrowth).summaryStatistics();
    cluster.reportFigure(
        "percent of an old broker's appends after 30 s, mean new broker",
        Math.round(100 * newBytes.getAverage() / oldBytes));
    cluster.reportFigure(
        "percent of an old broker's appends after 30 s, idlest new broker",
        Math.round(100 * (double) newBytes.getMin() / oldBytes));
    cluster.reportCounters(
        "repair_copied_bytes", "balancing_rolls", "replication_planned_rolls", "shard_commands");
  }

  private static long getStoredBytes(SimulatedBroker broker) {
    return broker.findInstance().stream()
        .flatMap(instance -> instance.controlLoop().environment().metrics().getMetrics().stream())
        .mapToLong(metric ->
            metric instanceof Metrics.Counter counter
                    && counter.name().equals("storage_appended_bytes")
                ? counter.value().sum()
                : 0)
        .sum();
  }
}
