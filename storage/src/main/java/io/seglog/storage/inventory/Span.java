package io.seglog.storage.inventory;

/**
 * Consecutive batches of one replica, and the interval of log files to which they were written: the
 * unit of the in-memory index. The index files of that interval have the exact locations.
 */
public final class Span {
  public final long baseOffset;
  public final long firstLogNumber;
  public long endOffset;
  public long lastLogNumber;

  /** At least that of its batches, and at most that of all batches through its end. */
  long maxTimestamp = -1;

  public int sizeBytes;

  Span(long baseOffset, long firstLogNumber) {
    this.baseOffset = baseOffset;
    this.firstLogNumber = firstLogNumber;
    endOffset = baseOffset;
    lastLogNumber = firstLogNumber;
  }
}
