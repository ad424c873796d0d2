package io.seglog.protocol;

/** Which records of transactions a reader gets. */
public enum Isolation {
  /** Records up to the last stable offset, without those of aborted transactions. */
  READ_COMMITTED,
  /** All records up to the commit offset, also those of open and aborted transactions. */
  READ_UNCOMMITTED;

  public static Isolation fromFlag(boolean readCommitted) {
    return readCommitted ? READ_COMMITTED : READ_UNCOMMITTED;
  }
}
