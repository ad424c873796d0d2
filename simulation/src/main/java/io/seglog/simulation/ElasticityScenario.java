package io.seglog.simulation;

import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import io.seglog.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;

/** G5: a broker joins, restarts gracefully, drains or leaves, and no operation fails or stalls. */
final class ElasticityScenario implements Scenario {
  private static final Duration MAX_LATENCY = Duration.ofSeconds(2);

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    FaultType type =
        cluster
            .getSampler()
            .drawElement(
                List.of(
                    FaultType.JOIN,
                    FaultType.GRACEFUL_STOP,
                    FaultType.DRAIN,
                    FaultType.DECOMMISSION));
    workload.getMonitor().requireAvailability(_ -> true, MAX_LATENCY);
    new FaultInjector(cluster).runWithBrokerFault(type, Duration.ofSeconds(10));
  }
}
