package io.seglog.simulation.upgrade;

import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.disk.MirroredFile;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;

/** Gives data directories the identity file of an earlier release. */
final class EarlierDirectories {
  private EarlierDirectories() {}

  /** Kills the broker, writes its identity with version 1, and deletes its volumes' markers. */
  static void downgradeIdentity(
      SimulatedBroker broker, UnaryOperator<StorageIdentity.Builder> change) {
    broker.getMachine().killProcess();
    var disk = broker.getMachine().getDisk();
    try {
      StorageIdentity identity =
          StorageIdentity.parseFrom(
              new MirroredFile(disk, "identity", 3).readAndRepairPayload(1).orElseThrow());
      new MirroredFile(disk, "identity", 1)
          .writePayload(change.apply(identity.toBuilder()).build().toByteArray());
      for (String path : disk.listFiles()) {
        if (path.contains("/owner-")) {
          disk.deleteFile(path);
          disk.syncDirectory(path.substring(0, path.lastIndexOf('/')));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
