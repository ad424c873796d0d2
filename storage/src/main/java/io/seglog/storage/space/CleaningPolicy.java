package io.seglog.storage.space;

import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.inventory.FileCursor;
import io.seglog.storage.log.TailCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Chooses the consecutive files that the next pack file replaces. In this order:
 *
 * <ol>
 *   <li>log files whose batches fill half of the tail cache, which are sorted from there, unless
 *       they hold large chunks of few segments;
 *   <li>files with garbage that holes cannot free, if it takes too much of the free space, or if a
 *       quarter of the store is garbage;
 *   <li>with the bandwidth that appends and reads leave, unsorted log files that are no longer
 *       cached, and final files that are small or consist mostly of holes.
 * </ol>
 */
public final class CleaningPolicy {
  // These two limits bound the heap use and the first step of a pass.
  private static final int MIN_FILE_BYTES_PER_EXTENT = 1024;
  private static final int MAX_FILES_PER_PASS = 32;

  /** Optional work waits this long, so that short-lived data expires uncopied. */
  static final int MIN_AGE_TICKS = 15 * StoreLimits.TICKS_PER_SECOND;

  private static final double URGENT_GARBAGE_RATIO = 0.125;

  /** A log file is copied once anyway, so little garbage justifies doing it early. */
  private static final double URGENT_LOG_GARBAGE_RATIO = 0.005;

  private static final int SPARSE_PACK_DIVISOR = 32;
  private static final double BACKGROUND_GARBAGE_RATIO = 0.5;
  static final double HIGH_GARBAGE_RATIO = 0.75;
  private static final int SMALL_PACKS_PER_FILE = 8;

  // From these mean sizes on, sorting is not urgent, and waits for spare bandwidth.
  // journal/loop-cost.md has the measurements.
  private static final int DEFERRED_CHUNK_BYTES = 8 << 10;
  private static final int DEFERRED_EXTENT_BYTES = 1 << 20;

  private final StoreLimits limits;
  private final DataFiles files;
  private final TailCache cache;
  private final DiskSpace space;
  private final FileCursor cursor;
  private long backgroundCreditBytes;

  private final class Selection {
    final Predicate<DataFile> filter;
    long sizeBytes;
    long extentCount;
    int fileCount;

    Selection(Predicate<DataFile> filter) {
      this.filter = filter;
    }

    void addFile(DataFile file) {
      sizeBytes += file.usage.sizeBytes();
      extentCount += file.usage.extentCount();
      fileCount++;
    }

    boolean tryAddFile(DataFile file) {
      boolean accepted =
          isCleanable(file) && fitsWithinLimits(file) && (filter.test(file) || isMergeable(file));
      if (accepted) {
        addFile(file);
      }
      return accepted;
    }

    private boolean fitsWithinLimits(DataFile file) {
      long maxBytes = (long) getSortedFileCount() * limits.fileBytes();
      return fileCount < MAX_FILES_PER_PASS
          && sizeBytes + file.usage.sizeBytes() <= maxBytes
          && (fileCount == 1
              || (extentCount + file.usage.extentCount()) * MIN_FILE_BYTES_PER_EXTENT <= maxBytes);
    }

    /**
     * A small file joins only if the selection has half its size, so merging copies a byte a
     * logarithmic number of times.
     */
    private boolean isMergeable(DataFile file) {
      return !file.name.isLog()
          && file.usage.sizeBytes()
              <= Math.min(2 * sizeBytes, limits.fileBytes() / SMALL_PACKS_PER_FILE);
    }
  }

  public CleaningPolicy(StoreLimits limits, DataFiles files, TailCache cache, DiskSpace space) {
    this.cache = cache;
    this.limits = limits;
    this.files = files;
    this.space = space;
    cursor = new FileCursor(files);
  }

  /** {@code appendedBytes} is the payload that the log took since the previous tick. */
  public void handleTick(long appendedBytes, boolean readsAreBusy) {
    long allowanceBytes = (readsAreBusy ? -1 : 1) * limits.backgroundBytesPerTick() - appendedBytes;
    backgroundCreditBytes =
        Math.clamp(
            backgroundCreditBytes + allowanceBytes,
            -2L * limits.sortedFileCount() * limits.fileBytes(),
            limits.backgroundBytesPerTick());
  }

  /** Returns the sources of the next pack file, or none if no work is due. */
  List<DataFile> selectFiles() {
    List<DataFile> sources = selectCachedFiles();
    if (!sources.isEmpty()) {
      return sources;
    }
    if (space.isGarbageUrgent()) {
      sources = selectFilesAroundMaxScore(this::hasUrgentGarbage, DataFile::getGarbageRatio);
    } else if (space.exceedsGarbageThreshold()) {
      sources = selectGarbageFiles(HIGH_GARBAGE_RATIO);
    }
    if (sources.isEmpty() && backgroundCreditBytes > 0) {
      sources = selectBackgroundWork();
    }
    cursor.finishVisit(!sources.isEmpty());
    return sources;
  }

  /** Returns whether {@code file} is a log file whose batches are all in the tail cache. */
  boolean isCached(DataFile file) {
    return cache.isCached(file.firstCacheAddress);
  }

  private static boolean isCleanable(DataFile file) {
    return file.checkpointed && !file.mayHaveUnreadableChunks();
  }

  /** With little space, a large incomplete pack file would change the store's health. */
  private int getSortedFileCount() {
    return space.isLow() ? 1 : limits.sortedFileCount();
  }

  private List<DataFile> selectCachedFiles() {
    List<DataFile> allFiles = files.getFiles();
    int endIndex = allFiles.size();
    while (endIndex > 0 && !allFiles.get(endIndex - 1).checkpointed) {
      endIndex--;
    }
    int index = endIndex;
    while (index > 0 && isCached(allFiles.get(index - 1))) {
      index--;
    }
    List<DataFile> sources = new ArrayList<>();
    int unitCount = 0;
    for (; index < endIndex && unitCount < getSortedFileCount(); index++) {
      sources.add(allFiles.get(index));
      unitCount += limits.countUnits(allFiles.get(index).sizeBytes);
    }
    if (unitCount < getSortedFileCount() || limits.backgroundBytesPerTick() == 0) {
      return List.of();
    }
    if (unitCount > limits.sortedFileCount()) {
      // The last file has grown, and the pack file would exceed its limit.
      sources.removeLast();
    }
    return sources.stream().anyMatch(CleaningPolicy::isFragmented) ? sources : List.of();
  }

  private static boolean isFragmented(DataFile logFile) {
    return logFile.sizeBytes < (long) logFile.chunkCount * DEFERRED_CHUNK_BYTES
        || logFile.sizeBytes < (long) logFile.usage.extentCount() * DEFERRED_EXTENT_BYTES;
  }

  private boolean hasUrgentGarbage(DataFile file) {
    // Holes leave a partial block at both ends of each chunk of a bulk file.
    boolean needsCopy = !file.isFinal() || (file.bulk && file.holeBytes > 0);
    return !file.hasUnpunchedGarbage
        && file.getGarbageRatio()
            >= (needsCopy && space.isLow() ? URGENT_LOG_GARBAGE_RATIO : URGENT_GARBAGE_RATIO);
  }

  private List<DataFile> selectBackgroundWork() {
    List<DataFile> sources =
        space.exceedsGarbageThreshold() ? selectGarbageFiles(BACKGROUND_GARBAGE_RATIO) : List.of();
    if (sources.isEmpty()) {
      sources =
          selectFilesAroundMaxScore(
              file -> isOld(file) && (file.isFinal() ? isSparse(file) : !isCached(file)),
              file -> (double) -file.name.number());
    }
    if (sources.isEmpty()) {
      sources = selectSmallPacks();
    }
    backgroundCreditBytes -= sources.stream().mapToLong(file -> file.usage.sizeBytes()).sum();
    return sources;
  }

  /** At a low rate, log files are mostly padding, and leave small pack files. */
  private List<DataFile> selectSmallPacks() {
    List<DataFile> slice = cursor.getSlice();
    for (int index = slice.size() - 1; index > 0; index--) {
      DataFile file = slice.get(index);
      if (isCleanable(file)
          && !file.name.isLog()
          && file.sizeBytes <= limits.fileBytes() / SMALL_PACKS_PER_FILE) {
        List<DataFile> sources = selectNeighbors(index, new Selection(_ -> false));
        if (sources.size() > 1) {
          return sources;
        }
      }
    }
    return List.of();
  }

  private boolean isOld(DataFile file) {
    return files.tickCount - file.completionTick >= MIN_AGE_TICKS;
  }

  private static boolean isSparse(DataFile file) {
    return file.holeBytes > 0 && file.usage.sizeBytes() <= file.sizeBytes / SPARSE_PACK_DIVISOR;
  }

  private List<DataFile> selectGarbageFiles(double minGarbageRatio) {
    return selectFilesAroundMaxScore(
        file ->
            isOld(file) && !file.hasUnpunchedGarbage && file.getGarbageRatio() >= minGarbageRatio,
        DataFile::getGarbageRatio);
  }

  private List<DataFile> selectFilesAroundMaxScore(
      Predicate<DataFile> filter, ToDoubleFunction<DataFile> getScore) {
    List<DataFile> allFiles = cursor.getSlice();
    int bestIndex = -1;
    double bestScore = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < allFiles.size(); index++) {
      DataFile file = allFiles.get(index);
      if (isCleanable(file) && filter.test(file) && getScore.applyAsDouble(file) > bestScore) {
        bestIndex = index;
        bestScore = getScore.applyAsDouble(file);
      }
    }
    return bestIndex < 0 ? List.of() : selectNeighbors(bestIndex, new Selection(filter));
  }

  private List<DataFile> selectNeighbors(int index, Selection selection) {
    List<DataFile> allFiles = cursor.getSlice();
    selection.addFile(allFiles.get(index));
    int endIndex = index + 1;
    while (endIndex < allFiles.size() && selection.tryAddFile(allFiles.get(endIndex))) {
      endIndex++;
    }
    while (index > 0 && selection.tryAddFile(allFiles.get(index - 1))) {
      index--;
    }
    return List.copyOf(allFiles.subList(index, endIndex));
  }
}
