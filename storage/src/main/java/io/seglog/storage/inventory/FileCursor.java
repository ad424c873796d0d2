package io.seglog.storage.inventory;

import java.util.List;

/**
 * Cycles through the data files in slices, so that the time for which a scan occupies the data loop
 * does not grow with the store.
 */
public final class FileCursor {
  private static final int FILES_PER_SLICE = 4096;

  /** Keeps one slice with endless work from starving the others. */
  private static final int MAX_VISITS_PER_SLICE = 16;

  private final DataFiles files;
  private long firstLogNumber;
  private int visitCount;

  public FileCursor(DataFiles files) {
    this.files = files;
  }

  /** Returns a view of consecutive files, which is valid until the list of files changes. */
  public List<DataFile> getSlice() {
    List<DataFile> remainingFiles = files.findFiles(firstLogNumber, Long.MAX_VALUE);
    return remainingFiles.subList(0, Math.min(remainingFiles.size(), FILES_PER_SLICE));
  }

  public boolean isAtStart() {
    return firstLogNumber == 0;
  }

  /** Moves to the next slice, or stays for a while if this one {@code hasMoreWork}. */
  public void finishVisit(boolean hasMoreWork) {
    if (hasMoreWork && ++visitCount < MAX_VISITS_PER_SLICE) {
      return;
    }
    List<DataFile> remainingFiles = files.findFiles(firstLogNumber, Long.MAX_VALUE);
    visitCount = 0;
    firstLogNumber =
        remainingFiles.size() > FILES_PER_SLICE
            ? remainingFiles.get(FILES_PER_SLICE).name.firstLogNumber()
            : 0;
  }
}
