package io.seglog.transactions;

import io.seglog.protocol.TopicNames;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.TransactionKey;

/** The identity that a producer claims in a request. Only its register can confirm it. */
public record TransactionalProducer(String transactionalId, long producerId, short epoch) {
  /** Returns the identity whose epoch encodes {@code number}. */
  public static TransactionalProducer ofNumber(String transactionalId, long number) {
    return new TransactionalProducer(
        transactionalId,
        TransactionNumbers.computeProducerId(TopicNames.hashName(transactionalId), number),
        TransactionNumbers.computeEpoch(number));
  }

  public long computeNumber() {
    return TransactionNumbers.computeNumber(producerId, epoch);
  }

  public TransactionKey createKey(long number) {
    return TransactionKey.newBuilder().setProducerId(producerId).setNumber(number).build();
  }
}
