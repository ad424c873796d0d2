package io.seglog.storage.format;

import java.util.Comparator;

/**
 * Identifies a log or pack file, and the part of the log whose live batches it holds.
 *
 * @param firstLogNumber with {@code lastLogNumber}, the inclusive interval of log file numbers that
 *     the file covers; a log file covers its own number
 */
public record DataFileName(
    long number, StoreDirectory.FileType type, long firstLogNumber, long lastLogNumber) {
  /** Log order. A pack file precedes the files that it replaced. */
  static final Comparator<DataFileName> ORDER =
      Comparator.comparingLong(DataFileName::firstLogNumber)
          .thenComparingLong(name -> -name.number);

  public boolean isLog() {
    return type == StoreDirectory.FileType.LOG;
  }
}
