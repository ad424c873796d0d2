package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A voter fails while the brokers commit the plan of the first shards. */
class InterruptedInitializationTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator,
          new ClusterProfile(
              6, 3, 2, 4, Settings.DEFAULTS.withValue(StorageSettings.CACHE_BYTES, "256KiB")));
  private final List<SimulatedBroker> brokers =
      Stream.generate(cluster::addBroker).limit(6).toList();
  private final AdminCore admin = new AdminCore(cluster.addClient(Duration.ofSeconds(30)));

  @Test
  void electsLeadersWithoutFailedVoter() {
    Result<Empty> result = initializeWithFault(List.of());

    assertThat(result).matches(Result::isSuccess);
    // A broker that did not answer the call can learn of a shard by gossip after it.
    assertThat(listKnownShardCounts()).contains(4);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(listKnownShardCounts()).hasSize(5).containsOnly(4);
  }

  private List<Integer> listKnownShardCounts() {
    return brokers.stream()
        .flatMap(broker -> broker.findInstance().stream())
        .map(broker -> broker.controlLoop().membership().getShardMap().listShards().size())
        .toList();
  }

  @Test
  void namesFailedVoterIfOthersHaveRestarted() {
    Result<Empty> result = initializeWithFault(brokers.subList(0, 5));

    assertThat(result.toString()).contains("wait for brokers [5]", "declare-lost");
    Result<ManageBrokerResponse> exclusion =
        simulator.awaitResult(
            callback -> admin.manageBroker(5, ManageBrokerRequest.Action.DECLARE_LOST, callback));
    assertThat(exclusion).matches(Result::isSuccess);
    Result<Empty> repetition =
        simulator.awaitResult(callback -> admin.initializeCluster(4, 3, callback));
    assertThat(repetition).matches(Result::isSuccess);
    cluster.getOperator().waitUntilHealthy();
  }

  private Result<Empty> initializeWithFault(List<SimulatedBroker> restartedBrokers) {
    simulator.runFor(Duration.ofSeconds(10));
    SimulatedBroker voter = brokers.getLast();
    Initialization initialization = voter.findInstance().orElseThrow().context().initialization();
    List<Result<Empty>> results = new ArrayList<>();
    admin.initializeCluster(4, 3, results::add);
    simulator.runUntil(() -> initialization.getId() != Initialization.NONE, Duration.ofMinutes(1));
    voter.getMachine().killProcess();
    restartedBrokers.forEach(SimulatedBroker::restartProcess);
    simulator.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
    return results.getFirst();
  }
}
