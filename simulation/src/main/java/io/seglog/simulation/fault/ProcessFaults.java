package io.seglog.simulation.fault;

import io.seglog.runtime.config.Setting;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;

/** Crashes, pauses and clock jumps. Any number of them may overlap. */
record ProcessFaults(SimulatedCluster cluster, Sampler sampler) {
  private static final double MAX_CLOCK_JUMP_MILLIS = 30 * 86_400_000.0;

  Fault killProcess(SimulatedBroker broker) {
    broker.getMachine().killProcess();
    return new Fault(broker, broker::startIfStopped);
  }

  Fault cutPower(List<SimulatedBroker> brokers) {
    brokers.forEach(broker -> broker.getMachine().cutPower());
    return new Fault(brokers, () -> brokers.forEach(SimulatedBroker::startIfStopped));
  }

  Fault cutPowerAround(SimulatedBroker broker) {
    List<Setting<String>> sharedLabels =
        List.of(BrokerSettings.DATACENTER, BrokerSettings.RACK)
            .subList(0, sampler.drawInteger(0, 2));
    return cutPower(cluster.listNeighbors(broker, sharedLabels));
  }

  Fault crashDuringWrite(SimulatedBroker broker) {
    SimulatedMachine machine = broker.getMachine();
    if (sampler.drawBoolean(0.3)) {
      broker.restartProcess();
    }
    Runnable crash = sampler.drawBoolean(0.3) ? machine::killProcess : machine::cutPower;
    machine.getDisk().runAfterModifications(sampler.drawInteger(0, 30), crash);
    return new Fault(
        broker,
        () -> {
          machine.getDisk().cancelOperationTrigger();
          broker.startIfStopped();
        });
  }

  Fault pauseProcess(SimulatedMachine machine) {
    if (!machine.isProcessRunning()) {
      return Fault.SKIPPED;
    }
    SimulatedProcess process = machine.getProcess();
    process.setPaused(true);
    return new Fault(machine, () -> process.setPaused(false));
  }

  Fault shiftClock(SimulatedMachine machine) {
    Duration offset =
        sampler
            .drawDuration(100, MAX_CLOCK_JUMP_MILLIS)
            .multipliedBy(sampler.drawBoolean(0.5) ? 1 : -1);
    cluster.reportClockJump(machine);
    machine.shiftWallClock(offset);
    return new Fault(machine + " by " + offset, () -> machine.shiftWallClock(offset.negated()));
  }
}
