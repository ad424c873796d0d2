package io.seglog.storage;

/**
 * Consecutive batches of one replica, and the interval of log files to which they were written: the
 * unit of the in-memory index. The index files of that interval have the exact locations.
 */
final class Span {
  final long baseOffset;
  final long firstLogNumber;
  long endOffset;
  long lastLogNumber;

  /** At least that of its batches, and at most that of all batches through its end. */
  long maxTimestamp = -1;

  int sizeBytes;

  Span(long baseOffset, long firstLogNumber) {
    this.baseOffset = baseOffset;
    this.firstLogNumber = firstLogNumber;
    endOffset = baseOffset;
    lastLogNumber = firstLogNumber;
  }
}
