package io.seglog.storage;

import io.seglog.storage.format.StoreDirectory.FileType;
import java.util.ArrayList;
import java.util.List;

/**
 * Treats the log as a write-ahead log: every checkpointed log file is rewritten at once, sorted by
 * segment. A pack file is rewritten when less than half of it is live.
 */
final class CleaningPolicy {
  private final StoreLimits limits;
  private final Inventory inventory;

  CleaningPolicy(StoreLimits limits, Inventory inventory) {
    this.limits = limits;
    this.inventory = inventory;
  }

  /** Returns the extents for the next pack file, or none if no work is due. */
  List<Extent> selectExtents() {
    List<Extent> selection = new ArrayList<>();
    long selectedBytes = 0;
    for (DataFile file : inventory.checkpointedFiles) {
      int garbageBytes = file.sizeBytes - file.getLiveBytes();
      if (file.type == FileType.PACK
          && garbageBytes < Math.max(file.getLiveBytes(), limits.fileBytes() / 2)) {
        continue;
      }
      if (selectedBytes > 0 && selectedBytes + file.getLiveBytes() > limits.fileBytes()) {
        break;
      }
      for (Extent extent : file.listLiveExtents()) {
        Replica replica = inventory.findReplica(extent.segmentNumber);
        if (replica != null && !replica.damaged) {
          selection.add(extent);
          selectedBytes += extent.sizeBytes;
        }
      }
    }
    return selection;
  }
}
