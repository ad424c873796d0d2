package io.seglog.simulation.fault;

import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Faults of the links between brokers and clients. Any number of them may overlap. */
record NetworkFaults(SimulatedCluster cluster, Sampler sampler, SimulatedNetwork network) {
  private record Link(SimulatedMachine source, SimulatedMachine destination) {
    @Override
    public String toString() {
      return source + ">" + destination;
    }
  }

  Fault partitionMachines() {
    List<SimulatedMachine> machines = cluster.getMachines();
    return isolateMachines(
        sampler.drawElements(machines, sampler.drawInteger(2, machines.size() - 2)));
  }

  Fault isolateMachines(List<SimulatedMachine> side) {
    return new Fault(
        side,
        blockLinks(link -> side.contains(link.source()) != side.contains(link.destination()))
            .reversal());
  }

  Fault blockOneWayLinks(SimulatedMachine machine) {
    List<Predicate<Link>> selectors =
        List.of(
            link -> link.source().equals(machine) && sampler.drawBoolean(0.8),
            link -> link.destination().equals(machine) && sampler.drawBoolean(0.8),
            _ -> sampler.drawBoolean(0.15));
    return blockLinks(sampler.drawElement(selectors));
  }

  Fault delayPackets(SimulatedMachine machine) {
    Duration delay = sampler.drawDuration(2, 2000);
    machine.setNetworkDelay(delay);
    return new Fault(machine + " by " + delay, () -> machine.setNetworkDelay(Duration.ZERO));
  }

  Fault resetConnections(SimulatedMachine machine) {
    network.resetConnections(machine.getHostName(), sampler.drawElement(List.of(0.2, 0.5, 1.0)));
    return Fault.ofIrreversible(machine);
  }

  Fault injectDatagramFaults() {
    double probability = sampler.drawElement(List.of(0.05, 0.2, 0.5, 0.9));
    network.setDatagramFaults(probability, probability, probability);
    return new Fault("probability=" + probability, () -> network.setDatagramFaults(0, 0, 0));
  }

  private Fault blockLinks(Predicate<Link> selector) {
    List<Link> links = new ArrayList<>();
    for (SimulatedMachine source : cluster.getMachines()) {
      for (SimulatedMachine destination : cluster.getMachines()) {
        var link = new Link(source, destination);
        if (!source.equals(destination) && selector.test(link)) {
          links.add(link);
          network.blockLink(source.getHostName(), destination.getHostName());
        }
      }
    }
    return new Fault(
        links,
        () ->
            links.forEach(link ->
                network.unblockLink(
                    link.source().getHostName(), link.destination().getHostName())));
  }
}
