package io.seglog.simulation;

import io.seglog.history.Violation;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one seed.
 *
 * @param description the scenario and the cluster that the seed drew
 * @param counters the total of each metrics counter over all processes
 */
public record SimulationResult(
    long seed,
    String description,
    List<Violation> violations,
    long traceHash,
    Duration virtualTime,
    Map<String, Long> counters) {

  /** Collects the result of a finished seed, and checks that no shard replica has failed. */
  public static SimulationResult collectResult(
      long seed, String scenarioName, SimulatedCluster cluster) {
    Map<String, Long> counters = cluster.sumCounters();
    if (counters.getOrDefault("shard_replica_failures", 0L) > 0) {
      cluster
          .getHistory()
          .addViolation(Violation.Kind.UNEXPECTED_FAILURE, "an exception stopped a shard replica");
    }
    String description =
        "%s, %d brokers, %d shards"
            .formatted(
                scenarioName,
                cluster.getProfile().brokerCount(),
                cluster.getProfile().shardCount());
    return new SimulationResult(
        seed,
        description,
        cluster.getHistory().getViolations(),
        cluster.getSimulator().getTraceHash(),
        Duration.ofNanos(cluster.getNanoTime()),
        counters);
  }
}
