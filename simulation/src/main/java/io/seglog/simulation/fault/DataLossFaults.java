package io.seglog.simulation.fault;

import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Faults that destroy synced data. G1 covers the loss of one replica, so all hit one broker. */
final class DataLossFaults {
  private final Sampler sampler;
  private final SimulatedBroker broker;
  private final SimulatedDisk disk;
  private final List<SimulatedDisk.Snapshot> snapshots = new ArrayList<>();
  private long snapshotStorageId;

  DataLossFaults(SimulatedCluster cluster) {
    sampler = cluster.getSampler();
    broker =
        cluster.getBrokers().stream()
            .filter(SimulatedBroker::isDiskCorrupted)
            .findFirst()
            .orElseGet(() -> sampler.drawElement(cluster.getBrokers()));
    disk = broker.getMachine().getDisk();
    takeSnapshot();
  }

  SimulatedBroker getBroker() {
    return broker;
  }

  Fault flipBits() {
    return damageFiles(disk::flipRandomBit);
  }

  Fault createBadSectors() {
    return damageFiles(disk::createRandomBadSector);
  }

  /** {@code damageFile} takes a path and returns the position of the damage. */
  private Fault damageFiles(ToLongFunction<String> damageFile) {
    List<String> positions = new ArrayList<>();
    for (String path : sampler.drawElements(disk.listFiles(), sampler.drawInteger(1, 3))) {
      positions.add(path + "@" + damageFile.applyAsLong(path));
    }
    broker.markDiskCorrupted();
    String description = broker + " " + positions;
    return sampler.drawBoolean(0.5)
        ? new Fault(description, broker::restartProcess)
        : Fault.ofIrreversible(description);
  }

  /** The rollback happens when the fault is reverted, so it can lose any span of time. */
  Fault rollBackDisk() {
    takeSnapshot();
    return new Fault(
        broker + " to an older disk",
        () -> {
          if (takeSnapshot() && snapshots.size() > 1) {
            broker.getMachine().killProcess();
            disk.restoreSnapshot(sampler.drawElement(snapshots.subList(0, snapshots.size() - 1)));
            broker.startIfStopped();
          }
        });
  }

  Fault wipeDisk() {
    broker.wipeDisk();
    return new Fault(broker, broker::startIfStopped);
  }

  /** Keeps only snapshots of the current disk, because the cluster refuses a replaced one. */
  private boolean takeSnapshot() {
    Optional<Long> storageId =
        broker.findInstance().map(instance -> instance.context().identity().getStorageId());
    if (storageId.isEmpty()) {
      return false;
    }
    if (storageId.get() != snapshotStorageId) {
      snapshotStorageId = storageId.get();
      snapshots.clear();
    }
    snapshots.add(disk.createSnapshot());
    return true;
  }
}
