package io.seglog.kafka.produce;

import io.seglog.kafka.connection.ClientProfile;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.producer.ProducerTable;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What one connection has received from an idempotent producer for one partition, and has answered.
 *
 * <p>The tracker keeps every stored batch that the client may still send among the five that the
 * producer state retains. Clients have at most five requests in flight on a connection, so it
 * suffices that no batch is stored or acknowledged ahead of one that is unanswered on another
 * connection, or that has failed on this one.
 */
final class SequenceTracker {
  /**
   * The producer was sent the results of its batches below {@code answeredEndOffset}, and has
   * certainly read those below {@code readEndOffset}.
   */
  record CompletedOffsets(long answeredEndOffset, long readEndOffset) implements DuplicateCheck {}

  /**
   * librdkafka does not count this error against {@code retries}. A batch that uses them up leaves
   * a gap in the sequence, so a resend that only this broker needs must not cost one.
   */
  static final Errors UNCOUNTED_RETRY_ERROR = Errors.NOT_LEADER_OR_FOLLOWER;

  private final ClientProfile profile;

  private @Nullable BatchSequence newestReceived;

  /** The end of an unbroken run of received batches that began with the client's oldest one. */
  private @Nullable BatchSequence lastInOrder;

  private @Nullable BatchSequence lastAcknowledged;
  private @Nullable BatchSequence lastFailed;

  /** The first of a run of batches that were refused for a gap before them. */
  private @Nullable BatchSequence awaitedResend;

  /** See {@link SequenceReuse#failedSendOffset}. */
  private long failedSendOffset = SequenceReuse.NO_OFFSET;

  private Errors lastError = Errors.NONE;
  private long acknowledgedEndOffset;

  /** The possible duplicates that were refused while one batch was the producer's newest. */
  private int refusedDuplicateCount;

  private long refusedProducerId;
  private long refusedNewestOffset;

  /** Null until the connection has sent a version 1 batch of a transaction. */
  private @Nullable BatchRepetitions repetitions;

  SequenceTracker(ClientProfile profile) {
    this.profile = profile;
  }

  BatchRepetitions getRepetitions() {
    if (repetitions == null) {
      repetitions = new BatchRepetitions();
    }
    return repetitions;
  }

  /** See {@link PendingProduce#mayOvertakeBatches} for {@code mayOvertake}. */
  BatchOrder recordSubmission(BatchSequence batch, boolean mayOvertake) {
    boolean resent = batch.isAtOrBefore(newestReceived);
    if (!resent) {
      newestReceived = batch;
    }
    if (!batch.equals(awaitedResend) && batch.isAtOrBefore(awaitedResend)) {
      awaitedResend = null;
    }
    boolean oldest = batch.baseSequence() == 0 || batch.isSuccessorOf(lastAcknowledged);
    if (profile.resendsOnlyOldestBatch()) {
      oldest |= resent;
    } else {
      // These clients drain a partition after an error or a leader change, and resend in order.
      oldest |= batch.equals(awaitedResend);
    }
    // One thread of librdkafka can send a new batch while another still requeues its predecessor.
    boolean inOrder = oldest || resent || batch.isSuccessorOf(lastInOrder) || !mayOvertake;
    lastInOrder = inOrder ? batch : null;
    if (oldest) {
      return BatchOrder.OLDEST;
    }
    return inOrder ? BatchOrder.WITHIN_WINDOW : BatchOrder.MAY_OVERTAKE;
  }

  /** Returns whether the last response reported a failure of the predecessor of {@code batch}. */
  boolean followsFailure(BatchSequence batch) {
    return batch.isSuccessorOf(lastFailed);
  }

  long getFailedSendOffset() {
    return failedSendOffset;
  }

  void setFailedSendOffset(long failedSendOffset) {
    this.failedSendOffset = failedSendOffset;
  }

  void recordAcknowledgement(BatchSequence batch, long baseOffset) {
    acknowledgedEndOffset = baseOffset + batch.recordCount();
    lastAcknowledged = batch;
    lastFailed = null;
    refusedDuplicateCount = 0;
  }

  /** Call this before {@link #recordFailure} for a batch that the leader needs to receive again. */
  void recordResendRequest(BatchSequence batch) {
    if (!followsFailure(batch)) {
      awaitedResend = batch;
    }
  }

  /**
   * Returns the error to report. A batch that is out of order only because the preceding one failed
   * gets a plain retriable error: a sequence error would make librdkafka renumber all partitions.
   */
  Errors recordFailure(BatchSequence batch, Errors error) {
    boolean sequenceError = error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
    boolean retriable = sequenceError && followsFailure(batch);
    if (sequenceError
        && !retriable
        && profile.failsOnSequenceError()
        && !batch.equals(awaitedResend)) {
      // One thread of librdkafka can send a batch to a new leader while another is still requeueing
      // its predecessor. A sequence error would then be fatal, and the resend is in order.
      awaitedResend = batch;
      lastError = UNCOUNTED_RETRY_ERROR;
    } else if (!retriable) {
      lastError = error;
    } else if (lastError != Errors.NOT_ENOUGH_REPLICAS) {
      lastError = Errors.NOT_LEADER_OR_FOLLOWER;
    }
    lastFailed = batch;
    lastInOrder = null;
    return lastError;
  }

  /** Counts a refusal at which the producer's newest stored batch had {@code newestOffset}. */
  void recordPossibleDuplicate(long producerId, long newestOffset) {
    if (producerId != refusedProducerId || newestOffset != refusedNewestOffset) {
      refusedDuplicateCount = 0;
    }
    refusedDuplicateCount++;
    refusedProducerId = producerId;
    refusedNewestOffset = newestOffset;
  }

  CompletedOffsets getCompletedOffsets(long producerId) {
    if (refusedDuplicateCount >= ProducerTable.RETAINED_BATCH_COUNT
        && producerId == refusedProducerId) {
      // Each refusal has completed one of the at most five batches that were in flight. That says
      // nothing about a batch that was stored since.
      return new CompletedOffsets(refusedNewestOffset + 1, refusedNewestOffset + 1);
    }
    long endOffset =
        lastAcknowledged != null && lastAcknowledged.producerId() == producerId
            ? acknowledgedEndOffset
            : 0;
    return new CompletedOffsets(endOffset, profile.disconnectsOnTimeout() ? endOffset : 0);
  }
}
