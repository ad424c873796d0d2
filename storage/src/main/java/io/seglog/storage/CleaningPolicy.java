package io.seglog.storage;

import io.seglog.storage.format.StoreDirectory.FileType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the extents of the next pack file. Batches stay in the log, written once, unless:
 *
 * <ol>
 *   <li>deleted data takes too much of the free space;
 *   <li>the in-memory index exceeds its budget;
 *   <li>an old file has so little live data that moving it costs almost nothing; or
 *   <li>appends leave background bandwidth, which sorts old log files for faster catch-up reads.
 * </ol>
 */
final class CleaningPolicy {
  /** Bounds the time for which one pass occupies the event loop. */
  private static final int MAX_EXTENTS_PER_PASS = 32_768;

  /** 30 seconds. Optional work waits this long, so that short-lived data expires uncopied. */
  private static final int MIN_AGE_TICKS = 120;

  private static final int EXTENT_ALLOWANCE_PER_REPLICA = 8;
  private static final double URGENT_GARBAGE_RATIO = 0.125;
  private static final double BACKGROUND_GARBAGE_RATIO = 0.5;
  private static final double CHEAP_GARBAGE_RATIO = 0.98;

  private final StoreLimits limits;
  private final Inventory inventory;
  private final DiskSpace space;
  private final int smallExtentBytes;
  private long backgroundCreditBytes;

  private final class Selection {
    final List<Extent> extents = new ArrayList<>();
    long sizeBytes;

    /** Adds all of {@code group}, or returns false if that would exceed the limits of a pass. */
    boolean tryAddExtents(List<Extent> group) {
      long groupBytes = sumSizeBytes(group);
      if (!extents.isEmpty()
          && (sizeBytes + groupBytes > limits.fileBytes()
              || extents.size() + group.size() > MAX_EXTENTS_PER_PASS)) {
        return false;
      }
      extents.addAll(group);
      sizeBytes += groupBytes;
      return true;
    }
  }

  CleaningPolicy(StoreLimits limits, Inventory inventory, DiskSpace space) {
    this.limits = limits;
    this.inventory = inventory;
    this.space = space;
    smallExtentBytes = Math.min(Extent.MAX_SIZE_BYTES / 8, limits.fileBytes() / 4);
  }

  void handleTick(long appendedBytes) {
    inventory.checkpointedFiles.forEach(file -> file.ageTicks++);
    long allowanceBytes = limits.backgroundBytesPerTick() - appendedBytes;
    backgroundCreditBytes =
        Math.clamp(
            backgroundCreditBytes + allowanceBytes,
            -2L * limits.fileBytes(),
            limits.backgroundBytesPerTick());
  }

  /** Returns the extents for the next pack file, or none if no work is due. */
  List<Extent> selectExtents() {
    List<Extent> extents = needsSpace() ? selectGarbageFiles(URGENT_GARBAGE_RATIO, 0) : List.of();
    if (extents.isEmpty() && getExtentBudgetUsage(FileType.PACK) > 1) {
      extents = selectSmallExtents();
    }
    if (extents.isEmpty() && getExtentBudgetUsage(FileType.LOG) > 1) {
      extents = selectLogFiles(0);
    }
    if (extents.isEmpty()) {
      extents = selectGarbageFiles(CHEAP_GARBAGE_RATIO, MIN_AGE_TICKS);
    }
    return extents.isEmpty() && backgroundCreditBytes > 0 ? selectBackgroundWork() : extents;
  }

  /** Returns whether appends add extents faster than the cleaner merges them. */
  boolean isBacklogged() {
    return getExtentBudgetUsage(FileType.LOG) > 2;
  }

  private List<Extent> selectBackgroundWork() {
    List<Extent> extents = selectGarbageFiles(BACKGROUND_GARBAGE_RATIO, MIN_AGE_TICKS);
    if (extents.isEmpty()) {
      extents = selectLogFiles(MIN_AGE_TICKS);
    }
    backgroundCreditBytes -= sumSizeBytes(extents);
    return extents;
  }

  private static long sumSizeBytes(List<Extent> extents) {
    return extents.stream().mapToLong(extent -> extent.sizeBytes).sum();
  }

  private boolean needsSpace() {
    long garbageBytes =
        inventory.checkpointedFiles.stream().mapToLong(DataFile::getGarbageBytes).sum();
    return space.isLow() || garbageBytes > space.getFreeBytes() / 4;
  }

  private double getExtentBudgetUsage(FileType type) {
    long extentCount = 0;
    for (DataFile file : inventory.checkpointedFiles) {
      if (file.type == type) {
        // Extents that are large on average cannot be merged, so they do not count.
        extentCount +=
            Math.max(0, file.getLiveExtentCount() - file.getLiveBytes() / smallExtentBytes);
      }
    }
    long allowance = (long) EXTENT_ALLOWANCE_PER_REPLICA * inventory.getReplicas().size();
    return (double) extentCount / (limits.getExtentBudget() + allowance + 1);
  }

  private List<Extent> selectGarbageFiles(double minGarbageRatio, int minAgeTicks) {
    return selectFiles(
        file -> file.ageTicks >= minAgeTicks && file.getGarbageRatio() >= minGarbageRatio,
        Comparator.comparingDouble(file -> -file.getGarbageRatio()));
  }

  private List<Extent> selectLogFiles(int minAgeTicks) {
    return selectFiles(
        file -> file.ageTicks >= minAgeTicks && file.type == FileType.LOG,
        Comparator.comparingLong(file -> file.number));
  }

  private List<Extent> selectFiles(Predicate<DataFile> filter, Comparator<DataFile> order) {
    var selection = new Selection();
    for (DataFile file :
        inventory.checkpointedFiles.stream().filter(filter).sorted(order).toList()) {
      if (!selection.tryAddExtents(
          file.listLiveExtents().stream().filter(this::isMovable).toList())) {
        break;
      }
    }
    return selection.extents;
  }

  /** A damaged replica stays where it is until it is replaced, because copying it would fail. */
  private boolean isMovable(Extent extent) {
    Replica replica = inventory.findReplica(extent.segmentNumber);
    return replica != null && !replica.damaged;
  }

  private List<Extent> selectSmallExtents() {
    var selection = new Selection();
    for (Replica replica : inventory.getReplicas()) {
      List<Extent> extents =
          replica.damaged ? List.of() : replica.getExtentsFrom(replica.baseOffset);
      int endIndex = extents.size();
      while (endIndex > 1) {
        int startIndex = findMergeStart(extents, endIndex);
        if (endIndex - startIndex > 1
            && !selection.tryAddExtents(extents.subList(startIndex, endIndex))) {
          return selection.extents;
        }
        endIndex = Math.min(startIndex, endIndex - 1);
      }
    }
    return selection.extents;
  }

  /**
   * Returns the start of the run of small packed extents that ends at {@code endIndex}. An extent
   * joins only if the later ones total half its size, so a byte is copied a logarithmic number of
   * times.
   */
  private int findMergeStart(List<Extent> extents, int endIndex) {
    long runBytes = 0;
    int index = endIndex;
    for (; index > 0 && runBytes <= limits.fileBytes() - smallExtentBytes; index--) {
      Extent extent = extents.get(index - 1);
      if (extent.file.type != FileType.PACK
          || extent.sizeBytes >= smallExtentBytes
          || (runBytes > 0 && extent.sizeBytes > 2 * runBytes)) {
        break;
      }
      runBytes += extent.sizeBytes;
    }
    return index;
  }
}
