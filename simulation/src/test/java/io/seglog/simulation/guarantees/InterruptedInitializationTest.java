package io.seglog.simulation.guarantees;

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

class InterruptedInitializationTest {
  @Test
  void namesVoterThatFailsBeforeFirstElection() {
    var simulator = new Simulator(1);
    Settings settings = Settings.DEFAULTS.withValue(StorageSettings.CACHE_BYTES, "256KiB");
    var cluster = new SimulatedCluster(simulator, new ClusterProfile(6, 3, 2, 4, settings));
    SimulatedBroker voter = Stream.generate(cluster::addBroker).limit(6).toList().getLast();
    simulator.runFor(Duration.ofSeconds(10));
    var admin = new AdminCore(cluster.addClient(Duration.ofSeconds(30)));
    List<Result<Empty>> results = new ArrayList<>();
    Initialization initialization = voter.findInstance().orElseThrow().context().initialization();

    admin.initializeCluster(4, 3, results::add);
    simulator.runUntil(() -> initialization.getId() != Initialization.NONE, Duration.ofMinutes(1));
    voter.getMachine().killProcess();
    simulator.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));

    assertThat(results.getFirst().toString()).contains("wait for brokers [5]", "declare-lost");
    Result<ManageBrokerResponse> exclusion =
        simulator.awaitResult(
            callback -> admin.manageBroker(5, ManageBrokerRequest.Action.DECLARE_LOST, callback));
    assertThat(exclusion).matches(Result::isSuccess);
    Result<Empty> repetition =
        simulator.awaitResult(callback -> admin.initializeCluster(4, 3, callback));
    assertThat(repetition).matches(Result::isSuccess);
    cluster.getOperator().waitUntilHealthy();
  }
}
