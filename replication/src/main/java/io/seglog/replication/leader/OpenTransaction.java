package io.seglog.replication.leader;

import io.seglog.replication.producer.Transaction;

/** One transaction that has no marker in a led range. */
final class OpenTransaction {
  private final OutcomeWatch watch;
  private Transaction transaction;

  /** The key of its entry in {@link BegunNumbers}, which may be below the stored producer id. */
  private long sentProducerId;

  OpenTransaction(Transaction transaction, OutcomeWatch watch) {
    this.transaction = transaction;
    this.watch = watch;
  }

  Transaction getTransaction() {
    return transaction;
  }

  OutcomeWatch getWatch() {
    return watch;
  }

  /** Continues with the same transaction in the table of a later segment. */
  void setTransaction(Transaction restored) {
    restored.inheritAge(transaction);
    transaction = restored;
    watch.recordAge(restored);
  }

  long getSentProducerId() {
    return sentProducerId;
  }

  void setSentProducerId(long sentProducerId) {
    this.sentProducerId = sentProducerId;
  }

  boolean isDecided() {
    return watch.isDecided();
  }
}
