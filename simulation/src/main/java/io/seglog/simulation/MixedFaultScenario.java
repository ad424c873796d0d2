package io.seglog.simulation;

import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import io.seglog.simulation.workload.Workload;
import java.util.List;

/**
 * Overlapping faults from a random subset of the fault types. Omitting types matters, because some
 * faults mask others: frequent restarts, for example, reset every stuck connection.
 */
final class MixedFaultScenario implements Scenario {
  @Override
  public boolean requiresAvailability() {
    return false;
  }

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    Sampler sampler = cluster.getSampler();
    List<FaultType> allTypes = List.of(FaultType.values());
    List<FaultType> types =
        sampler.drawElements(allTypes, (int) sampler.drawLogUniform(2, allTypes.size()));
    var injector = new FaultInjector(cluster);
    if (sampler.drawBoolean(0.25)) {
      injector.shiftBrokerClock();
    }
    injector.runWithFaults(types, sampler.drawDuration(8000, 40_000));
  }
}
