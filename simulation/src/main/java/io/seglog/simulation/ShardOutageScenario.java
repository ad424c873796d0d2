package io.seglog.simulation;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.workload.Workload;
import io.seglog.simulation.workload.WorkloadTopic;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * G4: one shard loses its quorum, and the topics of each shard that keeps one must stay available.
 * The voters fail one at a time, so that no active segment loses two replicas at once.
 */
final class ShardOutageScenario implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(ShardOutageScenario.class);
  private static final Duration FAILURE_INTERVAL = Duration.ofSeconds(12);
  private static final Duration MAX_LATENCY = Duration.ofSeconds(8);

  @Override
  public ClusterProfile drawProfile(Sampler sampler) {
    ClusterProfile profile = ClusterProfile.drawProfile(sampler, 8, 12);
    return new ClusterProfile(
            profile.brokerCount(),
            profile.datacenterCount(),
            profile.racksPerDatacenter(),
            4,
            profile.settings())
        .withSetting(HostingSettings.REPLACEMENT_DELAY, "1h")
        .withSetting(HostingSettings.REBALANCE_INTERVAL, "1h");
  }

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    Sampler sampler = cluster.getSampler();
    ShardInfo shard = sampler.drawElement(cluster.getShardMap().listShards());

    for (int brokerId :
        sampler.drawElements(shard.getVoterIdsList(), shard.getVoterIdsCount() / 2 + 1)) {
      LOG.info("killing broker {} of shard {}", brokerId, shard.getShardId());
      cluster.findBroker(brokerId).orElseThrow().getMachine().killProcess();
      cluster.getSimulator().runFor(FAILURE_INTERVAL);
    }
    List<String> unaffectedTopics =
        workload.getTopics().stream()
            .map(WorkloadTopic::getName)
            .filter(name -> hasQuorum(cluster, name))
            .toList();
    workload.getMonitor().requireAvailability(unaffectedTopics::contains, MAX_LATENCY);
    cluster.getSimulator().runFor(MAX_LATENCY.multipliedBy(2));
    cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
  }

  private static boolean hasQuorum(SimulatedCluster cluster, String topicName) {
    List<Integer> voterIds =
        requireNonNull(cluster.getShardMap().findShardByHash(TopicNames.hashName(topicName)))
            .getVoterIdsList();
    long runningCount =
        voterIds.stream()
            .flatMap(id -> cluster.findBroker(id).flatMap(SimulatedBroker::findInstance).stream())
            .count();
    return runningCount > voterIds.size() / 2;
  }
}
