package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.SequenceConflict;
import io.seglog.replication.producer.Transaction;
import io.seglog.replication.producer.TransactionTable;

/**
 * Acknowledges a version 1 batch with a repeated sequence only if its records are the stored ones.
 * librdkafka and KafkaJS give the sequence of a batch that they have given up to other records.
 * Nothing tells which of two such batches the open transaction has sent, so it is then aborted.
 */
final class TransactionRetryGuard extends ComparingListener {
  private static final Failure REUSED_SEQUENCE =
      Failures.create(
          ErrorCode.INVALID_TRANSACTION_STATE,
          "the batch has the sequence of a stored batch that may have other records");

  private final RangeServices loop;

  TransactionRetryGuard(RangeServices loop, KafkaAppendListener listener) {
    super(listener);
    this.loop = loop;
  }

  /** {@code batch} has the identity that encodes the number of the open transaction. */
  @Override
  public void onComparisonRequired(
      int tag, LeaderRange range, BatchView batch, SequenceConflict conflict) {
    var key =
        TransactionKey.newBuilder()
            .setProducerId(batch.getProducerId())
            .setNumber(
                TransactionNumbers.computeNumber(batch.getProducerId(), batch.getProducerEpoch()))
            .build();
    TransactionTable table = range.getTransactions();
    Transaction open = table == null ? null : table.findTransaction(key.getProducerId());
    long storedOffset = conflict.overlappedOffset().orElse(-1);
    if (open == null || !open.isOpen() || storedOffset < open.getFirstOffset()) {
      listener.onAppendFailed(tag, REUSED_SEQUENCE);
    } else if (!conflict.isRetry()) {
      abortTransaction(tag, range, key);
    } else if (storedOffset >= range.getCommitOffset()) {
      requestRetry(tag, "the batch with its sequence is still pending");
    } else {
      BatchDigest digest = BatchDigest.computeDigest(batch, /* includesTimestamps= */ false);
      loop.getEventLoop().execute(() -> compareBatch(tag, range, key, digest, storedOffset));
    }
  }

  private void compareBatch(
      int tag, LeaderRange range, TransactionKey key, BatchDigest digest, long storedOffset) {
    loop.reader()
        .readBatches(
            range,
            storedOffset,
            Isolation.READ_UNCOMMITTED,
            /* maxBytes= */ 1,
            result -> {
              if (result.isFailure() && !result.hasErrorCode(ErrorCode.OFFSET_OUT_OF_RANGE)) {
                requestRetry(tag, result.getFailure().getMessage());
              } else if (result.isSuccess()
                  && startsWithBatch(result.getValue(), storedOffset, digest)) {
                listener.onAppendCommitted(tag, storedOffset, range);
              } else {
                abortTransaction(tag, range, key);
              }
            });
  }

  private static boolean startsWithBatch(ByteBuf batches, long baseOffset, BatchDigest digest) {
    var stored = new BatchView();
    stored.wrapBuffer(batches, batches.readerIndex());
    return batches.isReadable()
        && stored.getBaseOffset() == baseOffset
        && BatchDigest.computeDigest(stored, digest.includesTimestamps()).equals(digest);
  }

  /** The refusal follows the abort, because an application may commit after a failed send. */
  private void abortTransaction(int tag, LeaderRange range, TransactionKey key) {
    range.abortTransaction(
        key,
        result -> {
          if (result.isFailure()) {
            requestRetry(tag, result.getFailure().getMessage());
          } else {
            listener.onAppendFailed(tag, REUSED_SEQUENCE);
          }
        });
  }
}
