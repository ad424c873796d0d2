package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.Route;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.TransactionMode;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.jspecify.annotations.Nullable;

/** One batch of a Produce request. Its result is confined to the loop of the connection. */
final class PartitionAppend {
  private static final Failure RESEND_REQUEST =
      Failures.createOverloaded(
          "the batch must be sent again, because an earlier one may still be in flight", 0);

  /** The size of an uncompressed record without a key, a value and headers. */
  private static final int MIN_RECORD_BYTES = 7;

  private final PendingProduce produce;
  private final TopicSelector topic;
  private final PartitionProduceResponse response;
  private final long arrivalIndex;
  private final int sizeBytes;
  private ByteBuf batch;
  private boolean copied;

  /** An unpooled copy of a batch that is submitted with an id which may already be deleted. */
  private @Nullable ByteBuf retainedBatch;

  private @Nullable RangeId rangeId;
  private @Nullable BatchSequence sequence;
  private @Nullable SequenceTracker tracker;
  private @Nullable SubmittedAppends submission;
  private volatile boolean shardUnavailable;
  private BatchOrder order = BatchOrder.UNCHECKED;
  private @Nullable DuplicateCheck duplicateCheck;
  private @Nullable BatchDigest digest;
  private @Nullable Route describedRoute;
  private @Nullable Route resendRoute;
  private TransactionMode transactionMode = TransactionMode.NONE;
  private long minTransactionNumber;
  private boolean resendAfterRecovery;
  private boolean reported;
  private boolean forwarded;
  private @Nullable Failure failure;

  PartitionAppend(
      PendingProduce produce,
      TopicSelector topic,
      int partitionIndex,
      ByteBuf batch,
      long arrivalIndex) {
    this.arrivalIndex = arrivalIndex;
    this.produce = produce;
    this.topic = topic;
    this.batch = batch;
    sizeBytes = batch.readableBytes();
    response = new PartitionProduceResponse().setIndex(partitionIndex);
  }

  PendingProduce getProduce() {
    return produce;
  }

  TopicSelector getTopic() {
    return topic;
  }

  /** Returns the index of the batch among those of its connection. */
  long getArrivalIndex() {
    return arrivalIndex;
  }

  PartitionProduceResponse getResponse() {
    return response;
  }

  /** Returns null unless the batch is valid and its topic is known. */
  @Nullable RangeId getRangeId() {
    return rangeId;
  }

  /** Returns null unless the batch has a range and an idempotent producer. */
  @Nullable BatchSequence getSequence() {
    return sequence;
  }

  /** Reads a valid batch, and returns null if its producer is not idempotent. */
  @Nullable BatchSequence readSequence() {
    return BatchSequence.readSequence(createView());
  }

  /** Reads a valid batch. */
  boolean isTransactional() {
    return createView().isTransactional();
  }

  /**
   * Returns whether the batch has timestamps but no maximum, as only sarama writes it. The
   * validation corrects that field.
   */
  boolean omitsMaxTimestamp() {
    if (batch.readableBytes() < BatchView.HEADER_SIZE_BYTES) {
      return false;
    }
    BatchView view = createView();
    return view.getMaxTimestamp() < 0 && view.getBaseTimestamp() >= 0;
  }

  /** Reads a valid batch, before its leader has replaced the producer's value. */
  int readLeaderEpoch() {
    return createView().getLeaderEpoch();
  }

  /** Valid once the append is submitted. */
  TransactionMode getTransactionMode() {
    return transactionMode;
  }

  /** See {@link io.seglog.replication.AppendOptions#minTransactionNumber}. */
  long getMinTransactionNumber() {
    return minTransactionNumber;
  }

  /** Makes the leader compare the records of a valid batch if its sequence is repeated. */
  void computeDigest(boolean includesTimestamps) {
    digest = BatchDigest.computeDigest(createView(), includesTimestamps);
  }

  @Nullable BatchDigest getDigest() {
    return digest;
  }

  /** Returns the range's route in the last description that the connection's loop has. */
  @Nullable Route getDescribedRoute() {
    return describedRoute;
  }

  /** Requires a sequence. */
  SequenceTracker getTracker() {
    return requireNonNull(tracker);
  }

  @Nullable Failure getFailure() {
    return failure;
  }

  /** Returns whether the range has refused the batch because its transaction is not open. */
  boolean lacksTransaction() {
    return failure != null && failure.getCode() == ErrorCode.INVALID_TRANSACTION_STATE;
  }

  void replaceFailure(Failure cause) {
    failure = cause;
  }

  boolean isReported() {
    return reported;
  }

  boolean isForwarded() {
    return forwarded;
  }

  BatchOrder getOrder() {
    return order;
  }

  /** Returns null if the sequence identifies the records, or the batch has no producer id. */
  @Nullable DuplicateCheck getDuplicateCheck() {
    return duplicateCheck;
  }

  /** Returns whether the range's leader must receive the batch again. */
  boolean isResendRequested() {
    return failure != null && failure.equals(RESEND_REQUEST);
  }

  /** Returns the route that a resend request may name as a leader hint, or null. */
  @Nullable Route getResendRoute() {
    return resendRoute;
  }

  boolean isResendAfterRecovery() {
    return resendAfterRecovery;
  }

  boolean isShardUnavailable() {
    return shardUnavailable;
  }

  /** Sets everything that {@link #submitBatch} needs, which may run on another loop. */
  void prepareSubmission(
      RangeId range,
      @Nullable Route route,
      boolean isShardUnavailable,
      ProduceResponder responder,
      RedirectedBatches redirectedBatches) {
    rangeId = range;
    describedRoute = route;
    shardUnavailable = isShardUnavailable;
    sequence = readSequence();
    if (sequence != null) {
      tracker = responder.getTracker(range);
      order = tracker.recordSubmission(sequence, produce.mayOvertakeBatches());
      if (order == BatchOrder.MAY_OVERTAKE && redirectedBatches.containsBatch(range, sequence)) {
        // This is the batch's second submission, although the first was to another broker.
        order = tracker.recordSubmission(sequence, produce.mayOvertakeBatches());
      }
      if (produce.getTransactionalProducer() != null && isTransactional()) {
        // An abort removes the batches of an earlier epoch, so they need no comparison.
        transactionMode =
            produce.opensTransaction() ? TransactionMode.VERSION_2 : TransactionMode.VERSION_1;
        if (transactionMode == TransactionMode.VERSION_1) {
          minTransactionNumber =
              Math.max(
                  produce.getAddedNumber(), tracker.getRepetitions().recordSubmission(sequence));
        }
      } else if (sequence.epoch() > 0) {
        duplicateCheck = tracker.getCompletedOffsets(sequence.producerId());
      } else if (digest != null) {
        duplicateCheck =
            responder
                .getFailedSends()
                .recordSubmission(range, sequence, digest, tracker.getFailedSendOffset());
      }
    }
  }

  /** Records that the response fails the send of this batch. */
  void recordFailedSend(FailedSends failedSends) {
    if (sequence == null || !(duplicateCheck instanceof SequenceReuse sequenceReuse)) {
      return;
    }
    failedSends.recordFailure(
        requireNonNull(rangeId),
        sequence,
        sequenceReuse,
        response.errorCode() == EpochGuard.POSSIBLE_DUPLICATE_ERROR.code());
    if (response.baseOffset() >= 0) {
      getTracker().setFailedSendOffset(response.baseOffset());
    }
  }

  /** Counts this append in {@code submission} until it has a result from its range. */
  void joinSubmission(SubmittedAppends submission) {
    this.submission = submission;
    submission.addAppend();
  }

  /** Returns the append to the state before its submission, if its name may have a newer id. */
  void handleDeletedTopic(Failure cause, ByteBuf unpooledBatch) {
    SubmittedAppends current = submission;
    if (current == null || topic.hasId() || produce.getRemainingRetryNanos() <= 0) {
      reportFailure(cause);
      return;
    }
    submission = null;
    batch = unpooledBatch;
    retainedBatch = null;
    copied = false;
    rangeId = null;
    sequence = null;
    current.resubmitAppend(this);
  }

  /** Appends and releases the batch. Called on the loop of {@code owner}. */
  void submitBatch(
      RangeServices owner, IntFunction<LoopAppenders> appendersByLoop, AppendGroup group, int tag) {
    RangeId range = requireNonNull(rangeId);
    BatchView view = createView();
    // A result can replace the batch before this method returns.
    ByteBuf copy = copied ? batch : null;
    LoopAppenders appenders = appendersByLoop.apply(owner.context().loopIndex());
    if (produce.isRetriedByBroker()) {
      appenders.forwarder().appendBatch(range, view, group, tag);
    } else {
      appenders
          .local()
          .appendBatch(range, view, group.createOptions(tag), duplicateCheck, group, tag);
    }
    if (copy != null) {
      copy.release();
    }
  }

  /** Makes the batch outlive the request's frame, until {@link #releaseBatch}. */
  void copyBatch(ByteBufAllocator allocator) {
    if (!copied) {
      copied = true;
      batch = allocator.buffer(batch.readableBytes()).writeBytes(batch);
    }
  }

  /** Keeps the batch for {@link #handleDeletedTopic}, although this broker does not retry it. */
  void retainBatch() {
    retainedBatch = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batch));
  }

  @Nullable ByteBuf getRetainedBatch() {
    return retainedBatch;
  }

  void releaseBatch() {
    if (copied) {
      batch.release();
    }
  }

  void reportCommit(long baseOffset, long startOffset) {
    if (!reported) {
      response.setBaseOffset(baseOffset).setLogStartOffset(startOffset);
      completeAppend();
    }
  }

  void reportForwardedCommit(ForwardedAppend result) {
    forwarded = true;
    reportCommit(result.getBaseOffset(), result.getStartOffset());
  }

  void reportPossibleDuplicate(long newestOffset) {
    if (!reported) {
      getTracker().recordPossibleDuplicate(requireNonNull(sequence).producerId(), newestOffset);
      reportFailure(EpochGuard.POSSIBLE_DUPLICATE);
    }
  }

  void reportResendRequest(@Nullable Route hintedRoute, boolean recentlyRecovered) {
    if (!reported) {
      resendRoute = hintedRoute;
      resendAfterRecovery = recentlyRecovered;
      reportFailure(RESEND_REQUEST);
    }
  }

  /** Also ends this broker's retries of the batch. */
  void reportShardOutage(Failure cause) {
    shardUnavailable = true;
    reportFailure(cause);
  }

  /** Only the first report counts: the leader's result may follow a timeout. */
  void reportFailure(Failure cause) {
    if (reported) {
      return;
    }
    if (cause.hasMinTransactionNumber()) {
      getTracker()
          .getRepetitions()
          .recordRequest(requireNonNull(sequence), cause.getMinTransactionNumber());
      reportResendRequest(/* hintedRoute= */ null, /* recentlyRecovered= */ false);
    } else {
      failure = cause;
      completeAppend();
    }
  }

  /**
   * Names the records that violate a topic's rule, so that the producer blames no others. The limit
   * keeps the response to a highly compressed batch in proportion to the request.
   */
  void describeInvalidRecords(Failure cause) {
    BitSet.valueOf(cause.getInvalidRecordBitmap().asReadOnlyByteBuffer()).stream()
        .limit(sizeBytes / MIN_RECORD_BYTES)
        .mapToObj(index -> new BatchIndexAndErrorMessage().setBatchIndex(index))
        .forEach(response.recordErrors()::add);
  }

  private void completeAppend() {
    reported = true;
    if (submission != null) {
      submission.removeAppend();
      submission = null;
    }
    produce.completeStep();
  }

  private BatchView createView() {
    var view = new BatchView();
    view.wrapBuffer(batch, 0);
    return view;
  }
}
