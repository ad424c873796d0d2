package io.seglog.history;

/** The records that one consumer receives from one range, from one seek to the next. */
public final class ReadStream {
  private final RangeHistory range;
  private final RangeLog log;
  private final boolean finalRead;
  private long nextOffset;

  ReadStream(RangeHistory range, RangeLog log, long offset) {
    this.range = range;
    this.log = log;
    nextOffset = offset;
    finalRead =
        log.getRequiredEndOffset() >= 0
            && offset <= Math.max(range.getMaxStartOffset(), log.getFinalReadEndOffset());
  }

  public long getNextOffset() {
    synchronized (range.topic) {
      return nextOffset;
    }
  }

  /** Records a received record. Pass a {@code recordId} of 0 if its contents are wrong. */
  public void recordRead(long offset, long recordId) {
    synchronized (range.topic) {
      recordOffset(offset);
      range.recordPosition(recordId, log, offset);
    }
  }

  /** Records only the offset of a received record, whose append is in another process's history. */
  public void recordOffset(long offset) {
    synchronized (range.topic) {
      if (offset != nextOffset) {
        range.addViolation(
            Violation.Kind.READ_GAP,
            "read offset=%d; expected offset=%d".formatted(offset, nextOffset));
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
