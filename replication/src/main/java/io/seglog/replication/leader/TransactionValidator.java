package io.seglog.replication.leader;

import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.TransactionMode;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceStatus;
import io.seglog.replication.producer.Transaction;
import org.jspecify.annotations.Nullable;

/** Decides which transaction of a range a batch joins or opens. Changes no state. */
final class TransactionValidator {
  private TransactionValidator() {}

  /**
   * Returns why {@code batch} must be refused, or null. It then belongs to {@code latest} or, if it
   * names a higher number, opens a transaction after the marker of {@code latest}.
   *
   * @param batch as it would be stored, so with the identity that encodes its number
   * @param latest the last transaction of the batch's producer id in the range
   */
  static @Nullable Failure validateBatch(
      BatchView batch, TransactionMode mode, @Nullable Transaction latest) {
    if (!batch.isTransactional()) {
      return latest == null
          ? null
          : createFailure(
              ErrorCode.INVALID_TRANSACTION_STATE,
              batch,
              "the producer id is transactional, but the batch is not");
    }
    if (mode == TransactionMode.NONE) {
      return createFailure(
          ErrorCode.UNSUPPORTED,
          batch,
          "a transactional batch needs a Kafka request with a transactional id");
    }
    long number = TransactionNumbers.computeNumber(batch.getProducerId(), batch.getProducerEpoch());
    // A version 1 producer keeps its epoch, so an ended transaction does not show a fence.
    return latest == null
            || number > latest.getNumber()
            || (number == latest.getNumber() && latest.isOpen())
        ? null
        : createFailure(
            mode == TransactionMode.VERSION_1
                ? ErrorCode.INVALID_TRANSACTION_STATE
                : ErrorCode.STALE_EPOCH,
            batch,
            "transaction number=" + number + " has ended");
  }

  /**
   * Refuses a version 1 batch that an earlier transaction of its epoch may have sent, unless its
   * sequence can show that. A batch that the producer repeats after this refusal is a later one.
   *
   * @param minNumber see {@link io.seglog.replication.AppendOptions#minTransactionNumber}
   * @param mayLackSequence whether the producer's earlier batches may be in a deleted topic
   */
  static @Nullable Failure validateOrigin(
      BatchView batch, long minNumber, BegunNumber begun, boolean mayLackSequence) {
    long epochNumber =
        TransactionNumbers.computeNumber(batch.getProducerId(), batch.getProducerEpoch());
    // A producer gives up batches, and reuses their sequences, only at an abort.
    long requiredNumber = mayLackSequence ? begun.number() : begun.abortEndNumber();
    return Math.max(epochNumber, minNumber) >= requiredNumber
        ? null
        : createFailure(
                ErrorCode.INVALID_TRANSACTION_STATE,
                batch,
                "the batch may be of an earlier transaction")
            .toBuilder()
            .setMinTransactionNumber(requiredNumber)
            .build();
  }

  /**
   * Refuses a batch that has the sequence of a batch before its transaction, because a duplicate's
   * answer would lose its records. KafkaJS gives the sequence of a failed batch to other records,
   * and another client may have sent a plain batch with this producer id.
   */
  static @Nullable Failure validateSequence(
      BatchView batch, TransactionMode mode, @Nullable Transaction open, ProducerTable producers) {
    SequenceStatus status = producers.checkSequence(batch, Long.MAX_VALUE);
    return (status == SequenceStatus.OLD_RETRY
                && (open == null || mode == TransactionMode.VERSION_1))
            || (status == SequenceStatus.RETRY
                && (open == null || producers.getOriginalOffset(batch) < open.getFirstOffset()))
        ? createFailure(
            ErrorCode.INVALID_TRANSACTION_STATE,
            batch,
            "sequence=" + batch.getBaseSequence() + " is that of a batch before the transaction")
        : null;
  }

  private static Failure createFailure(ErrorCode code, BatchView batch, String reason) {
    return Failures.create(
        code,
        "producerId=%d, epoch=%d: %s"
            .formatted(batch.getProducerId(), batch.getProducerEpoch(), reason));
  }
}
