package io.seglog.simulation.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated cluster whose shards an operator can stop and recover one at a time. */
public final class RegisterCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  public final Simulator simulator;
  public final SimulatedCluster cluster;
  public final AdminCore admin;

  public RegisterCluster(long seed, int brokerCount, int shardCount, Settings overrides) {
    simulator = new Simulator(seed);
    Settings settings =
        overrides
            .withValue(StorageSettings.CACHE_BYTES, "256KiB")
            .withValue(StorageSettings.FILE_BYTES, "128KiB")
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB")
            .withValue(HostingSettings.MIN_COMPACTION_BYTES, "8KiB")
            .withValue(HostingSettings.REPLACEMENT_DELAY, "1h")
            .withValue(HostingSettings.REBALANCE_INTERVAL, "1h");
    cluster =
        new SimulatedCluster(
            simulator, new ClusterProfile(brokerCount, 3, 2, shardCount, settings));
    IntStream.range(0, brokerCount).forEach(_ -> cluster.addBroker());
    cluster.getOperator().initializeCluster();
    admin = new AdminCore(cluster.addClient(Duration.ofSeconds(10)));
    awaitHealth();
  }

  public static Broker getInstance(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow();
  }

  public void awaitHealth() {
    simulator.runUntil(
        () -> cluster.getBrokers().stream().allMatch(SimulatedBroker::isReady), TIMEOUT);
    cluster.getOperator().waitUntilHealthy();
  }

  /** Returns a majority of the shard's voters without which every other shard has a quorum. */
  public List<SimulatedBroker> findExclusiveMajority(int shardId) {
    List<ShardInfo> shards = cluster.getShardMap().listShards();
    List<Integer> voterIds = shards.get(shardId).getVoterIdsList();
    return IntStream.range(0, 200)
        .mapToObj(_ -> cluster.getSampler().drawElements(voterIds, voterIds.size() / 2 + 1))
        .filter(ids ->
            shards.stream()
                .allMatch(shard ->
                    shard.getShardId() == shardId
                        || shard.getVoterIdsList().stream().filter(ids::contains).count()
                            <= (shard.getVoterIdsCount() - 1) / 2))
        .findFirst()
        .orElse(List.of())
        .stream()
        .map(brokerId -> cluster.findBroker(brokerId).orElseThrow())
        .toList();
  }

  public void isolateBrokers(List<SimulatedBroker> brokers) {
    Map<Boolean, List<String>> hostsBySide =
        cluster.getMachines().stream()
            .collect(
                Collectors.partitioningBy(
                    machine ->
                        brokers.stream().map(SimulatedBroker::getMachine).anyMatch(machine::equals),
                    Collectors.mapping(SimulatedMachine::getHostName, Collectors.toList())));
    simulator.getNetwork().partitionHosts(hostsBySide.get(true), hostsBySide.get(false));
  }

  public void recoverShard(int shardId) {
    int generation = cluster.getShardMap().listShards().get(shardId).getGeneration();
    long deadlineNanos = simulator.getNanoTime() + TIMEOUT.toNanos();
    Result<RecoverShardResponse> result;
    do {
      simulator.runFor(Duration.ofMillis(250));
      result = simulator.awaitResult(callback -> admin.recoverShard(shardId, generation, callback));
      assertThat(simulator.getNanoTime()).as("after %s", result).isLessThan(deadlineNanos);
    } while (result.isFailure() || !result.getValue().hasGeneration());
  }

  public List<String> listProblems() {
    Result<ClusterHealth> health = simulator.awaitResult(admin::getClusterHealth);
    return health.getValue().getProblemsList().stream().map(Problem::getDescription).toList();
  }

  public void runSeconds(int seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }
}
