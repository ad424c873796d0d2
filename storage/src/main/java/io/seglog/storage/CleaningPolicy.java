package io.seglog.storage;

import io.seglog.storage.format.StoreDirectory.FileType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the extents of the next pack file. The log is a write-ahead log: every checkpointed log
 * file is rewritten at once.
 */
final class CleaningPolicy {
  /** Bounds the time for which one pass occupies the event loop. */
  private static final int MAX_EXTENTS_PER_PASS = 32_768;

  private static final int MAX_LOG_FILE_COUNT = 8;
  private static final int EXTENT_ALLOWANCE_PER_REPLICA = 8;
  private static final double URGENT_GARBAGE_RATIO = 0.125;
  private static final double BACKGROUND_GARBAGE_RATIO = 0.5;

  private final StoreLimits limits;
  private final Inventory inventory;
  private final DiskSpace space;
  private final int smallExtentBytes;

  private final class Selection {
    final List<Extent> extents = new ArrayList<>();
    long sizeBytes;

    /** Adds all of {@code group}, or returns false if that would exceed the limits of a pass. */
    boolean tryAddExtents(List<Extent> group) {
      long groupBytes = group.stream().mapToLong(extent -> extent.sizeBytes).sum();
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

  /** Returns the extents for the next pack file, or none if no work is due. */
  List<Extent> selectExtents() {
    List<Extent> extents =
        selectGarbageFiles(needsSpace() ? URGENT_GARBAGE_RATIO : BACKGROUND_GARBAGE_RATIO);
    if (extents.isEmpty() && exceedsExtentBudget(FileType.PACK)) {
      extents = selectSmallExtents();
    }
    return extents.isEmpty() ? selectLogFiles(_ -> true) : extents;
  }

  /** Returns whether the log exceeds its size limit. */
  boolean isBacklogged() {
    return inventory.checkpointedFiles.stream()
            .filter(file -> file.type == FileType.LOG && file.getLiveBytes() > 0)
            .count()
        > MAX_LOG_FILE_COUNT;
  }

  private boolean needsSpace() {
    long garbageBytes =
        inventory.checkpointedFiles.stream().mapToLong(DataFile::getGarbageBytes).sum();
    return space.isLow() || garbageBytes > space.getFreeBytes() / 4;
  }

  private boolean exceedsExtentBudget(FileType type) {
    long extentCount = 0;
    for (DataFile file : inventory.checkpointedFiles) {
      if (file.type == type) {
        // Extents that are large on average cannot be merged, so they do not count.
        extentCount +=
            Math.max(0, file.getLiveExtentCount() - file.getLiveBytes() / smallExtentBytes);
      }
    }
    return extentCount
        > limits.getExtentBudget()
            + (long) EXTENT_ALLOWANCE_PER_REPLICA * inventory.getReplicas().size();
  }

  private List<Extent> selectGarbageFiles(double minGarbageRatio) {
    return selectFiles(
        file -> file.getGarbageRatio() >= minGarbageRatio,
        Comparator.comparingDouble(file -> -file.getGarbageRatio()));
  }

  private List<Extent> selectLogFiles(Predicate<DataFile> filter) {
    return selectFiles(
        filter.and(file -> file.type == FileType.LOG),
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
