package io.seglog.replication;

/** How a transactional batch finds its transaction. The caller has verified its producer id. */
public enum TransactionMode {
  /** A transactional batch is refused. */
  NONE,
  /** The batch is stored under the number of the transaction that its producer has begun. */
  VERSION_1,
  /** The batch opens the transaction that its epoch encodes (KIP-890). */
  VERSION_2
}
