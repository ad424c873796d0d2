package io.seglog.history;

import org.jspecify.annotations.Nullable;

/** The records that one consumer receives from one range, from one seek to the next. */
public final class ReadStream {
  private final RangeHistory range;
  private final RangeLog log;
  private final boolean finalRead;
  private final @Nullable CompactedRead compactedRead;
  private long nextOffset;

  /** The truncations that preceded the last record, or else the start. */
  private int truncationCount;

  private boolean hasRecords;

  ReadStream(RangeHistory range, RangeLog log, long offset, @Nullable CompactedRead compactedRead) {
    this.compactedRead = compactedRead;
    this.range = range;
    this.log = log;
    nextOffset = offset;
    truncationCount = log.getTruncationCount();
    finalRead =
        log.getRequiredEndOffset() >= 0
            && offset <= Math.max(range.getMaxStartOffset(), log.getFinalReadEndOffset());
  }

  public long getNextOffset() {
    synchronized (range.topic) {
      return nextOffset;
    }
  }

  /** Returns whether a truncation requires the consumer to move back to {@code offset}. */
  public boolean expectsRewindTo(long offset) {
    synchronized (range.topic) {
      return offset < nextOffset && offset == log.applyTruncations(truncationCount, nextOffset);
    }
  }

  /** Records a received record. Pass a {@code recordId} of 0 if its contents are wrong. */
  public void recordRead(long offset, long recordId) {
    synchronized (range.topic) {
      skipCompactedOffsets(offset);
      recordOffset(offset);
      range.recordPosition(recordId, log, offset);
      if (compactedRead != null) {
        compactedRead.recordRead(recordId);
      }
    }
  }

  /** Records that the consumer found no record below {@code offset}, if the range is compacted. */
  public void skipCompactedOffsets(long offset) {
    synchronized (range.topic) {
      long expectedOffset = log.applyTruncations(truncationCount, nextOffset);
      if (compactedRead != null
          && offset > expectedOffset
          && (hasRecords || offset != nextOffset)) {
        // A consumer may have resolved its start only after a truncation.
        compactedRead.recordGap(
            hasRecords || offset < nextOffset ? expectedOffset : nextOffset, offset);
        nextOffset = offset;
        truncationCount = log.getTruncationCount();
      }
    }
  }

  /** Records only the offset of a received record, whose append is in another process's history. */
  public void recordOffset(long offset) {
    synchronized (range.topic) {
      long expectedOffset = log.applyTruncations(truncationCount, nextOffset);
      // A consumer may have resolved its start only after the truncation.
      if (offset != expectedOffset && (hasRecords || offset != nextOffset)) {
        range.addViolation(
            Violation.Kind.READ_GAP,
            "read offset=%d; expected offset=%d".formatted(offset, expectedOffset));
      }

      nextOffset = offset + 1;
      truncationCount = log.getTruncationCount();
      hasRecords = true;
      if (finalRead) {
        log.extendFinalRead(nextOffset);
      }
    }
  }

  /** Records OFFSET_OUT_OF_RANGE for a stream that did not start beyond the committed end. */
  public void recordOutOfRange() {
    synchronized (range.topic) {
      long expectedOffset = log.applyTruncations(truncationCount, nextOffset);
      if (expectedOffset >= range.getMaxStartOffset()
          && (hasRecords || expectedOffset == nextOffset)) {
        range.addViolation(
            Violation.Kind.LOST_RECORD,
            "valid offset=" + nextOffset + " was reported out of range");
      }
    }
  }
}
