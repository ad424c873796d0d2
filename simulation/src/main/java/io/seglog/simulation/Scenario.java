package io.seglog.simulation;

import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.workload.Workload;

/** What happens to the cluster while the workload runs, and what must stay available meanwhile. */
interface Scenario {
  static Scenario drawScenario(Sampler sampler) {
    return switch (sampler.drawInteger(0, 19)) {
      case 0, 1 -> new SingleFailureScenario();
      case 2 -> new ShardOutageScenario();
      case 3, 4 -> new RollbackScenario();
      case 5 -> new ElasticityScenario();
      case 6 -> new DatacenterOutageScenario();
      case 7 -> new DoubleLossScenario();
      default -> new MixedFaultScenario();
    };
  }

  default ClusterProfile drawProfile(Sampler sampler) {
    return ClusterProfile.drawProfile(sampler, 3, 12);
  }

  /** Returns whether operations are expected to succeed, so clients need long timeouts. */
  default boolean requiresAvailability() {
    return true;
  }

  /** Runs one round on a healthy cluster, and reverts every fault before it returns. */
  void runRound(SimulatedCluster cluster, Workload workload);
}
