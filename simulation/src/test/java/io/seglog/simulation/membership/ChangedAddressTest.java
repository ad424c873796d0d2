package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers restart with their data directories on other addresses, as containers do. */
class ChangedAddressTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
  private final List<Broker> movedBrokers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resumesAfterBrokersExchangeAddresses(int shift) {
    fixture.appendRecords(20);
    fixture.runSeconds(2);
    brokers.forEach(broker -> broker.getMachine().killProcess());
    List<SimulatedDisk.Snapshot> volumes =
        brokers.stream().map(broker -> broker.getMachine().getDisk().createSnapshot()).toList();

    for (int i = 0; i < 3; i++) {
      startBroker(brokers.get(i), volumes.get(i), brokers.get((i + shift) % 3).getMachine());
    }
    // Raft then connects before gossip has delivered the new addresses.
    brokers.forEach(broker -> broker.getMachine().setNetworkDelay(Duration.ofMillis(250)));
    fixture.runSeconds(5);
    brokers.forEach(broker -> broker.getMachine().setNetworkDelay(Duration.ZERO));
    fixture.runSeconds(15);

    assertThat(movedBrokers).hasSize(3).allMatch(Broker::isReady);
    fixture.appendRecords(20);
    fixture.verifyRecords(ClusterFixture.TOPIC);
  }

  /** The connections to the former host stay open, and deliver nothing. */
  @Test
  void followsBrokerWhoseFormerHostIsSilent() {
    SimulatedBroker follower =
        brokers.get((fixture.getShard(0).getLeaderId() + 1) % brokers.size());
    SimulatedDisk.Snapshot volume = follower.getMachine().getDisk().createSnapshot();
    follower.getMachine().cutPower();

    startBroker(follower, volume, fixture.simulator.addMachine("new-host"));
    fixture.runSeconds(30);

    assertThat(movedBrokers).singleElement().matches(Broker::isReady);
  }

  /** The original lacks the segments that its restored copy stored meanwhile. */
  @ParameterizedTest
  @CsvSource({"0, true", "100, true", "100, false"})
  void auditsAbsentBrokerThatResumesAfterItsCopyHasRun(int unseenVersionCount, boolean isPaused) {
    fixture.appendRecords(20);
    SimulatedBroker original =
        brokers.get((fixture.getShard(0).getLeaderId() + 1) % brokers.size());
    SimulatedDisk.Snapshot volume = original.getMachine().getDisk().createSnapshot();
    SimulatedMachine newHost = fixture.simulator.addMachine("new-host");
    fixture.simulator.getNetwork().isolateHost(original.getMachine().getHostName());
    // With a higher version than its copy's, the original ignores the copy's record.
    for (int index = 0; index < unseenVersionCount; index++) {
      original
          .findMembership()
          .orElseThrow()
          .setLocalState(index % 2 == 0 ? BrokerState.DRAINING : BrokerState.ACTIVE);
    }
    fixture.simulator.runFor(Duration.ofMillis(10));
    ClusterFixture.setPaused(List.of(original), isPaused);
    startBroker(original, volume, newHost);
    fixture.runSeconds(30);
    fixture.appendRecords(200);
    fixture.runSeconds(30);
    assertThat(fixture.getHealth().getCounts().getUnderReplicatedCount()).isZero();

    newHost.cutPower();
    fixture.simulator.getNetwork().healPartitions();
    ClusterFixture.setPaused(List.of(original), false);
    fixture.runSeconds(15);

    assertThat(ClusterFixture.getMetric(original, "storage_segments"))
        .isGreaterThanOrEqualTo(fixture.listSealedSegments(original).size());
    fixture.awaitHealth();
    fixture.verifyRecords(ClusterFixture.TOPIC);
  }

  @Test
  void refusesConnectionThatIsMeantForAnotherBroker() {
    RpcNode rpc = brokers.getFirst().findInstance().orElseThrow().controlLoop().rpc();
    BrokerInfo receiver = brokers.get(1).findInstance().orElseThrow().context().info();
    Endpoint staleEndpoint = Endpoint.ofDataLoop(receiver.toBuilder().setBrokerId(2).build(), 0);

    Result<PingResponse> result =
        fixture.simulator.awaitResult(callback ->
            rpc.call(
                staleEndpoint,
                ClientMethods.PING,
                Empty.getDefaultInstance(),
                TimeUnit.SECONDS.toNanos(1),
                callback));

    assertThat(result).matches(answer -> answer.hasErrorCode(ErrorCode.CONNECTION_REFUSED));
  }

  private void startBroker(
      SimulatedBroker broker, SimulatedDisk.Snapshot volume, SimulatedMachine machine) {
    machine.getDisk().restoreSnapshot(volume);
    Broker.start(
        machine.startProcess(),
        machine.getDisk(),
        broker.getSettings().withValue(BrokerSettings.ADVERTISED_HOST, machine.getHostName()),
        result -> movedBrokers.add(result.getValue()));
  }
}
