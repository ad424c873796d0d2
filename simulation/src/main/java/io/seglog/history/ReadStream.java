package io.seglog.history;

import org.jspecify.annotations.Nullable;

/** The records that one consumer receives from one range, from one seek to the next. */
public final class ReadStream {
  private final RangeHistory range;
  private final RangeLog log;
  private final boolean finalRead;
  private final @Nullable CompactedRead compactedRead;
  private long nextOffset;

  ReadStream(RangeHistory range, RangeLog log, long offset, @Nullable CompactedRead compactedRead) {
    this.compactedRead = compactedRead;
    this.range = range;
    this.log = log;
    nextOffset = offset;

    finalRead =
        log.getRequiredEndOffset() >= 0
            && offset
                <= log.skipGaps(Math.max(range.getMaxStartOffset(), log.getFinalReadEndOffset()));
  }

  public long getNextOffset() {
    synchronized (range.topic) {
      return log.skipGaps(nextOffset);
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
      if (compactedRead != null && offset > nextOffset) {
        compactedRead.recordGap(nextOffset, offset);
        nextOffset = offset;
      }
    }
  }

  /** Records only the offset of a received record, whose append is in another process's history. */
  public void recordOffset(long offset) {
    synchronized (range.topic) {
      long expectedOffset = log.skipGaps(nextOffset);
      if (offset != expectedOffset) {
        range.addViolation(
            Violation.Kind.READ_GAP,
            "read offset=%d; expected offset=%d".formatted(offset, expectedOffset));
      }

      nextOffset = offset + 1;

      if (finalRead) {
        log.extendFinalRead(nextOffset);
      }
    }
  }

  /** Records OFFSET_OUT_OF_RANGE for a stream that did not start beyond the committed end. */
  public void recordOutOfRange() {
    synchronized (range.topic) {
      if (nextOffset >= range.getMaxStartOffset()) {
        range.addViolation(
            Violation.Kind.LOST_RECORD,
            "valid offset=" + nextOffset + " was reported out of range");
      }
    }
  }
}
