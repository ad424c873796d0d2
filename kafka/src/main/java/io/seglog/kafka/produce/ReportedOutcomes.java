package io.seglog.kafka.produce;

import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.replication.producer.ProducerTable;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What one connection has recently told an idempotent producer about one partition. A client reads
 * the response to a batch before it sends that batch again on the same connection.
 */
final class ReportedOutcomes {
  /** The offsets in [startOffset, endOffset). */
  record OffsetInterval(long startOffset, long endOffset) {
    static final OffsetInterval EMPTY = new OffsetInterval(0, 0);
    static final OffsetInterval ALL = new OffsetInterval(0, Long.MAX_VALUE);

    boolean containsOffset(long offset) {
      return offset >= startOffset && offset < endOffset;
    }
  }

  private @Nullable BatchSequence lastAcknowledged;
  private @Nullable BatchSequence lastFailed;

  /** A batch of librdkafka that was out of sequence although its predecessor had not failed. */
  private @Nullable BatchSequence unexpectedBatch;

  private Errors lastError = Errors.NONE;

  // The offsets of the gap-free run of acknowledged batches that ends with lastAcknowledged.
  private long runStartOffset;
  private long runEndOffset;

  /** Possible duplicates that were refused since the last acknowledgement. */
  private int refusedDuplicateCount;

  /** Returns whether {@code batch} is known to be the oldest that its producer may still send. */
  boolean recordSubmission(BatchSequence batch) {
    if (unexpectedBatch != null && batch.baseSequence() < unexpectedBatch.baseSequence()) {
      unexpectedBatch = null;
    }
    return batch.equals(unexpectedBatch);
  }

  void recordAcknowledgement(BatchSequence batch, long baseOffset) {
    if (!batch.isSuccessorOf(lastAcknowledged)) {
      runStartOffset = baseOffset;
    }
    runEndOffset = baseOffset + batch.recordCount();
    lastAcknowledged = batch;
    lastFailed = null;
    refusedDuplicateCount = 0;
  }

  /**
   * Returns the error to report. A batch that is out of order only because the preceding one failed
   * gets a plain retriable error: a sequence error would make librdkafka renumber all partitions.
   */
  Errors recordFailure(BatchSequence batch, Errors error, ClientLibrary library) {
    boolean sequenceError =
        error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || error == Errors.UNKNOWN_PRODUCER_ID;
    boolean retriable = sequenceError && batch.isSuccessorOf(lastFailed);
    if (sequenceError
        && !retriable
        && library == ClientLibrary.LIBRDKAFKA
        && !batch.equals(unexpectedBatch)) {
      // librdkafka stops on this error, which follows the recreation of a topic. It always retries
      // its oldest batch first, so that retry may start the producer's state.
      unexpectedBatch = batch;
      retriable = true;
    }
    if (!retriable) {
      lastError = error;
    } else if (lastError != Errors.NOT_ENOUGH_REPLICAS) {
      lastError = Errors.NOT_LEADER_OR_FOLLOWER;
    }
    lastFailed = batch;
    refusedDuplicateCount += error == EpochGuard.POSSIBLE_DUPLICATE_ERROR ? 1 : 0;
    return lastError;
  }

  /** Returns offsets at which every batch of the producer is one that it will not send again. */
  OffsetInterval getCompletedOffsets(long producerId) {
    if (refusedDuplicateCount >= ProducerTable.RETAINED_BATCH_COUNT) {
      // Each refusal has completed one of the at most five batches that were in flight.
      return OffsetInterval.ALL;
    }
    return lastAcknowledged != null && lastAcknowledged.producerId() == producerId
        ? new OffsetInterval(runStartOffset, runEndOffset)
        : OffsetInterval.EMPTY;
  }
}
