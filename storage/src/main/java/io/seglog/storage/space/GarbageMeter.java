package io.seglog.storage.space;

import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.inventory.FileCursor;

/** Sums the garbage of the checkpointed files, one slice of files per tick. */
final class GarbageMeter {
  /** The sums of a complete cycle. */
  record Totals(long garbageBytes, long allocatedBytes) {}

  private final FileCursor cursor;
  private Totals totals = new Totals(0, 0);
  private long garbageBytes;
  private long allocatedBytes;

  GarbageMeter(DataFiles files) {
    cursor = new FileCursor(files);
  }

  Totals getTotals() {
    return totals;
  }

  void handleTick() {
    for (DataFile file : cursor.getSlice()) {
      if (file.checkpointed) {
        garbageBytes += file.getGarbageBytes();
        allocatedBytes += file.getAllocatedBytes();
      }
    }
    cursor.finishVisit(false);
    if (cursor.isAtStart()) {
      totals = new Totals(garbageBytes, allocatedBytes);
      garbageBytes = 0;
      allocatedBytes = 0;
    }
  }
}
