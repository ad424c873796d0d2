package io.seglog.simulation;

import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import io.seglog.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;

/** One broker fails for a long time. Every operation must still succeed after a short stall. */
final class SingleFailureScenario implements Scenario {

  private static final Duration MAX_LATENCY = Duration.ofSeconds(15);

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    FaultType type =
        cluster
            .getSampler()
            .drawElement(
                List.of(
                    FaultType.KILL,
                    FaultType.POWER_LOSS,
                    FaultType.PAUSE,
                    FaultType.ISOLATION,
                    FaultType.HUNG_DISK,
                    FaultType.FULL_DISK,
                    FaultType.IO_ERROR));
    workload.getMonitor().requireAvailability(_ -> true, MAX_LATENCY);
    new FaultInjector(cluster).runWithBrokerFault(type, MAX_LATENCY.plusSeconds(5));
  }
}
