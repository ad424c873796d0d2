package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client learns the brokers of a rack together, so the neighbors of its broker fail with it. */
class BrokerSelectionTest {
  private static final int BROKER_COUNT = 400;
  private static final int RACK_SIZE = 40;
  private static final int SEED_COUNT = 10;

  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final OperationResult.Builder lookupResult = OperationResult.newBuilder();
  private int lastAnsweringId;

  @ParameterizedTest
  @CsvSource({"0, 2000", "200, 4000"})
  void leavesSilentRack(long delayMillis, long maxMillis) throws IOException {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      var simulator = new Simulator(seed);
      ClientContext client = startCluster(simulator);
      measureLookup(simulator, client);
      machines.forEach(machine -> machine.setNetworkDelay(Duration.ofMillis(delayMillis)));
      for (int index = 0; index < RACK_SIZE; index++) {
        machines.get((lastAnsweringId + index) % BROKER_COUNT).getProcess().setPaused(true);
      }

      assertThat(measureLookup(simulator, client))
          .as("seed=" + seed)
          .isLessThan(Duration.ofMillis(maxMillis));
    }
  }

  @Test
  void clientsWithManyLookupsLeaveSharedBootstrapBroker() throws IOException {
    var simulator = new Simulator(1);
    startCluster(simulator);
    for (int brokerId = 1; brokerId <= 20; brokerId++) {
      lookupResult.addBrokers(
          BrokerInfo.newBuilder()
              .setBrokerId(brokerId)
              .setHost("broker" + brokerId)
              .setPort(1)
              .setDatacenter("dc" + brokerId % 2));
    }
    var answeringIds = new HashSet<Integer>();
    for (int index = 0; index < 20; index++) {
      var client =
          new ClientContext(
              simulator.createEnvironment("client" + index),
              ClientConfig.of("broker0:1").withDatacenter("dc1"));
      for (int count = 0; count < 50; count++) {
        measureLookup(simulator, client);
      }
      answeringIds.add(lastAnsweringId);
    }

    assertThat(answeringIds).hasSizeGreaterThan(4).allMatch(brokerId -> brokerId % 2 == 1);
  }

  private ClientContext startCluster(Simulator simulator) throws IOException {
    machines.clear();
    var addresses = new ArrayList<String>();
    for (int index = 0; index < BROKER_COUNT; index++) {
      int brokerId = index;
      var address = new Address("broker" + brokerId, 1);
      addresses.add(address.toString());
      machines.add(simulator.addMachine(address.host()));
      Environment environment = machines.getLast().startProcess().createEnvironment("loop");
      var rpc = new RpcNode(environment, Hello.getDefaultInstance());
      rpc.registerMethod(
          ClientMethods.METADATA,
          call -> {
            lastAnsweringId = brokerId;
            call.sendResponse(lookupResult.build());
          });
      environment
          .network()
          .listen(
              address,
              new RpcAcceptor(environment.eventLoop(), "test", List.of(rpc, rpc))
                  ::acceptConnection);
    }
    return new ClientContext(
        simulator.createEnvironment("client"), ClientConfig.of(String.join(",", addresses)));
  }

  private static Duration measureLookup(Simulator simulator, ClientContext client) {
    long startNanos = simulator.getNanoTime();
    var results = new ArrayList<Result<OperationResult>>();
    client
        .getControlClient()
        .executeOperation(
            Operation.newBuilder().setLookupTopic(LookupTopic.newBuilder().setName("events")),
            Duration.ofSeconds(30).toNanos(),
            results::add);
    simulator.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
    assertThat(results).allMatch(Result::isSuccess);
    return Duration.ofNanos(simulator.getNanoTime() - startNanos);
  }
}
