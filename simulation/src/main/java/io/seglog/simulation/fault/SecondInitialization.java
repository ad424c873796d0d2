package io.seglog.simulation.fault;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Address;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Initializes three more brokers with the cluster's {@code cluster.id}, and then gives them seeds
 * in the cluster. Their shards know no topic, and their broker ids may be in use.
 */
record SecondInitialization(SimulatedCluster cluster) {
  private static final int BROKER_COUNT = 3;

  /**
   * Runs the simulation for the duration of the fault. An empty disk joins whichever initialization
   * it meets first, so {@code wipeableBroker} is not a seed.
   */
  Fault runForeignCluster(SimulatedBroker wipeableBroker) {
    List<Address> clusterSeeds =
        cluster.getBrokers().stream()
            .filter(broker -> broker.isReady() && !broker.equals(wipeableBroker))
            .map(broker -> getAddress(broker.getMachine()))
            .toList();
    Simulator simulator = cluster.getSimulator();
    List<SimulatedMachine> machines =
        IntStream.rangeClosed(0, BROKER_COUNT)
            .mapToObj(
                index -> simulator.addMachine("foreign-" + simulator.getNanoTime() + "-" + index))
            .toList();
    List<SimulatedMachine> brokerMachines = machines.subList(0, BROKER_COUNT);
    List<Address> ownSeeds = brokerMachines.stream().map(this::getAddress).toList();
    int firstBrokerId = cluster.getSampler().drawElement(List.of(0, 1000));
    restartBrokers(brokerMachines, firstBrokerId, ownSeeds);
    var admin =
        new AdminCore(
            new ClientContext(
                machines.getLast().startProcess().createEnvironment("main"),
                ClientConfig.of(ownSeeds).withTimeout(Duration.ofSeconds(5))));
    Result<Empty> result =
        simulator.awaitResult(callback ->
            admin.initializeCluster(cluster.getProfile().shardCount(), BROKER_COUNT, callback));
    if (result.isSuccess()) {
      // The restart also gives the foreign shards a higher term.
      restartBrokers(
          brokerMachines,
          firstBrokerId,
          Stream.concat(ownSeeds.stream(), clusterSeeds.stream()).toList());
      simulator.runFor(cluster.getSampler().drawDuration(500, 6000));
    }
    machines.forEach(SimulatedMachine::cutPower);
    return result.isSuccess() ? Fault.ofIrreversible(clusterSeeds) : Fault.SKIPPED;
  }

  private void restartBrokers(
      List<SimulatedMachine> machines, int firstBrokerId, List<Address> seeds) {
    int brokerId = firstBrokerId;
    for (SimulatedMachine machine : machines) {
      Settings settings =
          getTemplateSettings()
              .withValue(BrokerSettings.BROKER_ID, brokerId++)
              .withValue(BrokerSettings.ADVERTISED_HOST, machine.getHostName())
              .withValue(
                  BrokerSettings.SEEDS,
                  seeds.stream().map(Address::toString).collect(Collectors.joining(",")));
      machine.killProcess();
      Broker.start(machine.startProcess(), machine.getDisk(), settings, _ -> {});
    }
  }

  private Address getAddress(SimulatedMachine machine) {
    return new Address(machine.getHostName(), getTemplateSettings().getValue(BrokerSettings.PORT));
  }

  private Settings getTemplateSettings() {
    return cluster.getBrokers().getFirst().getSettings();
  }
}
