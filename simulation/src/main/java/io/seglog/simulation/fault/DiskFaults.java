package io.seglog.simulation.fault;

import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;

/** Disk faults that lose no synced data. Any number of them may overlap. */
record DiskFaults(Sampler sampler) {
  Fault slowDisk(SimulatedBroker broker) {
    SimulatedDisk disk = broker.getMachine().getDisk();
    Duration latency = sampler.drawDuration(5, 3000);
    disk.setLatency(Duration.ZERO, latency);
    return new Fault(
        broker + " up to " + latency, () -> disk.setLatency(Duration.ZERO, Duration.ofMillis(1)));
  }

  Fault hangDisk(SimulatedBroker broker) {
    SimulatedDisk disk = broker.getMachine().getDisk();
    disk.setHung(true);
    return new Fault(broker, () -> disk.setHung(false));
  }

  Fault fillDisk(SimulatedBroker broker) {
    SimulatedDisk disk = broker.getMachine().getDisk();
    if (sampler.drawBoolean(0.3)) {
      disk.setFull(true);
      return expectDiskFailure(broker);
    }
    // The reserve must keep every write from failing, so the broker needs no restart afterwards.
    long reservedBytes = broker.getSettings().getValue(StorageSettings.RESERVED_BYTES);
    disk.limitFreeBytes(
        sampler.drawInteger(1, 2) * reservedBytes + sampler.drawLogUniform(1, 1 << 20));
    return new Fault(
        broker + " nearly full", () -> disk.setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES));
  }

  Fault injectErrors(SimulatedBroker broker) {
    List<Double> probabilities = List.of(0.0, 0.02, 0.2, 1.0);
    broker
        .getMachine()
        .getDisk()
        .setErrorProbabilities(
            sampler.drawElement(probabilities), sampler.drawElement(probabilities));
    return expectDiskFailure(broker);
  }

  /** A failed write stops its log for good, so the operator repairs the disk and restarts. */
  private static Fault expectDiskFailure(SimulatedBroker broker) {
    broker.setDiskFailing(true);
    return new Fault(
        broker,
        () -> {
          broker.getMachine().getDisk().setFull(false);
          broker.getMachine().getDisk().setErrorProbabilities(0, 0);
          broker.setDiskFailing(false);
          broker.restartProcess();
        });
  }
}
