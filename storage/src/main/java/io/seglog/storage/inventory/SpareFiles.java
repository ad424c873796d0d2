package io.seglog.storage.inventory;

import io.seglog.storage.context.StoreLimits;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The former log files that later ones overwrite. Sizes are {@link StoreLimits#countUnits}. */
public final class SpareFiles {
  /** One spare file. */
  public record SpareFile(long number, int unitCount) {}

  private final Deque<SpareFile> regularFiles = new ArrayDeque<>();
  private final Deque<SpareFile> largeFiles = new ArrayDeque<>();
  private int unitCount;

  public void addFile(SpareFile file) {
    (file.unitCount > 1 ? largeFiles : regularFiles).add(file);
    unitCount += file.unitCount;
  }

  /** Removes the newest suitable file, which keeps the set of rewritten blocks small. */
  public @Nullable SpareFile takeNewestFile(boolean prefersLargeFile) {
    SpareFile file =
        (prefersLargeFile && !largeFiles.isEmpty() ? largeFiles : regularFiles).pollLast();
    unitCount -= file == null ? 0 : file.unitCount;
    return file;
  }

  /** Requires a file. */
  public SpareFile takeOldestFile() {
    boolean isLarge =
        regularFiles.isEmpty()
            || (!largeFiles.isEmpty()
                && largeFiles.element().number < regularFiles.element().number);
    SpareFile file = (isLarge ? largeFiles : regularFiles).remove();
    unitCount -= file.unitCount;
    return file;
  }

  public int getUnitCount() {
    return unitCount;
  }
}
