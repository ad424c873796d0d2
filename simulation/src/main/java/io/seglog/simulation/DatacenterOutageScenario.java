package io.seglog.simulation;

import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;

/**
 * Data centers fail one after another, each as soon as the cluster reports no problem. Every
 * operation must still succeed after a short stall.
 */
final class DatacenterOutageScenario implements Scenario {
  private static final int DATACENTER_COUNT = 3;
  private static final Duration MAX_LATENCY = Duration.ofSeconds(10);

  @Override
  public ClusterProfile drawProfile(Sampler sampler) {
    ClusterProfile profile = ClusterProfile.drawProfile(sampler, 2 * DATACENTER_COUNT, 12);
    return new ClusterProfile(
        profile.brokerCount(),
        DATACENTER_COUNT,
        profile.racksPerDatacenter(),
        profile.shardCount(),
        profile.settings());
  }

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    var injector = new FaultInjector(cluster);
    cluster.getSimulator().runFor(cluster.getSampler().drawDuration(1000, 4000));
    workload.getMonitor().requireAvailability(_ -> true, MAX_LATENCY);
    for (Duration duration :
        List.of(cluster.getSampler().drawDuration(300, 20_000), MAX_LATENCY.plusSeconds(2))) {
      cluster.getOperator().waitUntilHealthy();
      injector.runWithDatacenterOutage(duration);
    }
  }
}
