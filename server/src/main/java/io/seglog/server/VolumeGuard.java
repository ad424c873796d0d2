package io.seglog.server;

import io.seglog.metadata.hosting.store.RaftStore;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.MarkerFiles;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.storage.SegmentStores;
import java.io.IOException;
import java.util.List;

/**
 * Checks that each subdirectory of a data directory, which may be a mount point, is the one that
 * the broker has used. On any other, it would deny its replicas under the storage id that
 * acknowledged them. Calls block.
 */
final class VolumeGuard {
  private static final String OWNER_PREFIX = "owner-";
  private static final String LOST_RAFT_INSTRUCTION =
      "remove only that empty directory. The broker then keeps its records, and copies its shards"
          + " from their other voters. For a shard that stays unavailable, run seglog shard"
          + " recover.";

  private VolumeGuard() {}

  static void checkVolumes(Disk disk, StorageIdentity identity) throws IOException {
    List<String> names = BrokerContext.listSubdirectories(identity.getDataLoopCount());
    for (String name : names) {
      checkOwner(disk, name, identity.getStorageId());
    }
    // A broker writes a file in each subdirectory before it meets a cluster.
    if (identity.getInitializationId() == Initialization.NONE) {
      return;
    }
    for (String name : names) {
      if (Quarantine.isEmptyBrokerDirectory(disk, name)) {
        throw createAbsenceError(disk, name, "is empty");
      }
    }
    for (int loopIndex = 0; loopIndex < identity.getDataLoopCount(); loopIndex++) {
      if (!SegmentStores.hasStore(disk, loopIndex)) {
        throw createAbsenceError(
            disk, SegmentStores.getDirectoryName(loopIndex), "has no segment store");
      }
    }
  }

  /** Names the owner in each subdirectory. Call it once the stores have opened. */
  static void markVolumes(Disk disk, long storageId, int dataLoopCount) throws IOException {
    for (String name : BrokerContext.listSubdirectories(dataLoopCount)) {
      String path = name + "/" + formatMarkerName(name, storageId);
      if (!disk.exists(path)) {
        MarkerFiles.createFile(disk, path);
        disk.syncDirectory(name);
      }
    }
  }

  private static void checkOwner(Disk disk, String name, long storageId) throws IOException {
    String expected = formatMarkerName(name, storageId);
    for (String entry : disk.isDirectory(name) ? disk.listDirectory(name) : List.<String>of()) {
      if (!entry.startsWith(OWNER_PREFIX)) {
        continue;
      }
      if (!entry.equals(expected)) {
        throw new IOException(
            "%s/%s has the file %s instead of %s, so it belongs to another data directory or path. Mount each volume at its own path."
                .formatted(disk, name, entry, expected));
      }
      // The identity is upgraded before the first marker is written.
      if (IdentityFile.isOfEarlierRelease(disk)) {
        throw new IOException(
            "%s mixes the files of an earlier release with later ones in %s; restore the backup into an empty directory"
                .formatted(disk, name));
      }
    }
  }

  private static String formatMarkerName(String subdirectory, long storageId) {
    return OWNER_PREFIX + Long.toHexString(storageId) + "-" + subdirectory;
  }

  private static IOException createAbsenceError(Disk disk, String name, String finding) {
    return new IOException(
        "%s/%s %s, although the broker has used it. Mount its volume. If that is lost, %s"
            .formatted(
                disk,
                name,
                finding,
                name.equals(RaftStore.DIRECTORY)
                    ? LOST_RAFT_INSTRUCTION
                    : IdentityFile.NEW_DISK_INSTRUCTION));
  }
}
