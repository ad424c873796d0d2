package io.seglog.simulation;

import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.workload.Workload;

/** G6 in its hardest case, which independent random faults rarely produce. */
final class RollbackScenario implements Scenario {
  @Override
  public ClusterProfile drawProfile(Sampler sampler) {
    return ClusterProfile.drawProfile(sampler, 3, 6);
  }

  @Override
  public boolean requiresAvailability() {
    return false;
  }

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    new FaultInjector(cluster).runWithStaleMajority();
  }
}
