package io.seglog.history;

/** Evidence that a guarantee does not hold. */
public record Violation(Kind kind, String message) {
  /** What is wrong. */
  public enum Kind {
    /** G1: a committed record cannot be read, although no trim or retention covers it. */
    LOST_RECORD,
    /** G1, G2: one offset was acknowledged for, or read as, two different records. */
    CONFLICTING_OFFSET,
    /** G2: one append has two positions. */
    DUPLICATE_RECORD,
    /** G2: a record precedes one that was committed, or sent by its producer, before it. */
    REORDERED_RECORD,
    /** G2: a reader received an offset other than the next. */
    READ_GAP,
    /**
     * G2: a read of a compacted range returned a value, and missed the tombstone that deleted it.
     */
    RESURRECTED_KEY,
    /** G2: a stored record was never sent to that range, is altered, or definitely failed. */
    UNEXPECTED_RECORD,
    /** G2, G6: a latest offset is below an offset that was known to be committed. */
    STALE_LATEST_OFFSET,
    /** G2: a search by time did not find the first record with at least that timestamp. */
    WRONG_OFFSET_FOR_TIME,
    /** G3: a topic stored an append that started after the topic's deletion had completed. */
    APPEND_AFTER_DELETE,
    /** G3: the creates, deletes and lookups of one name have no valid sequential order. */
    NOT_LINEARIZABLE,
    /** A reader of committed data got a record or offset of an open or aborted transaction. */
    ABORTED_READ,
    /** A reader missed a record or offset of a transaction whose commit was acknowledged. */
    LOST_COMMIT,
    /** A reader missed a record or offset of a transaction of which another one was read. */
    TORN_TRANSACTION,
    /** A last stable offset does not reach the end of its range. */
    HANGING_TRANSACTION,
    /** G4, G5, G6: an operation failed or stalled although no fault excuses that. */
    UNAVAILABLE,
    /** A broker's accounted memory exceeds the bound that its settings give. */
    UNBOUNDED_MEMORY,
    /** A process stopped, or an operation failed in a way that valid input must never cause. */
    UNEXPECTED_FAILURE
  }

  /** Returns the first line of {@link #toString}. */
  public String getSummary() {
    return toString().lines().findFirst().orElseThrow();
  }

  @Override
  public String toString() {
    return kind + ": " + message;
  }
}
