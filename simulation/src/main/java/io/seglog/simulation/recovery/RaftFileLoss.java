package io.seglog.simulation.recovery;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The loss of a broker's metadata, without that of its records. */
public final class RaftFileLoss {
  private RaftFileLoss() {}

  /**
   * Restarts {@code brokers} with their data replicas, but with a journal of zeros and no snapshot.
   */
  public static void destroyRaftFiles(List<SimulatedBroker> brokers) {
    brokers.forEach(broker -> broker.getMachine().killProcess());
    for (SimulatedBroker broker : brokers) {
      SimulatedDisk disk = broker.getMachine().getDisk();
      try (DiskFile journal = disk.openFile("raft/journal")) {
        journal.write(ByteBuffer.allocate((int) journal.getSizeBytes()), 0);
        for (String path : disk.listFiles()) {
          if (path.startsWith("raft/snapshot-")) {
            disk.deleteFile(path);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      broker.startIfStopped();
    }
  }

  /** Restarts {@code brokers} without the snapshot of one shard, which makes its log useless. */
  public static void deleteSnapshots(List<SimulatedBroker> brokers, int shardId) {
    brokers.forEach(broker -> broker.getMachine().killProcess());
    String path = "raft/snapshot-" + shardId;
    for (SimulatedBroker broker : brokers) {
      SimulatedDisk disk = broker.getMachine().getDisk();
      try {
        if (disk.listFiles().contains(path)) {
          disk.deleteFile(path);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      broker.startIfStopped();
    }
  }
}
