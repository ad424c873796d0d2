package io.seglog.client.producer;

import io.seglog.client.common.RangeRoute;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.Cancellable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the batches of one range, in order and at most once. Four rules ensure that:
 *
 * <ol>
 *   <li>Only the first five batches are ever in flight, because a broker remembers five.
 *   <li>After a failure nothing is sent until every attempt is answered, and the failure of the
 *       first batch then decides what happens.
 *   <li>A sequence is never used for two batches in one epoch, so none is mistaken for a retry. An
 *       abandoned batch leaves a gap, and a new epoch restarts the sequence. The new epoch also
 *       fences delayed copies of abandoned batches, which would otherwise be stored out of order.
 *   <li>A batch that is possibly stored never gets another sequence. It fails instead.
 * </ol>
 */
final class RangeWriter extends BatchQueue {
  private static final int MAX_IN_FLIGHT_BATCH_COUNT = 5;

  /** Time for which batches are retried after the first {@code DISK_FULL}; space may be freed. */
  private static final long DISK_FULL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ProducerContext context;
  private final TopicWriter topic;
  private final RangeRoute route;

  private long producerId;
  private short producerEpoch;
  private int nextSequence;

  private @Nullable AppendLink link;
  private int linkRouteEpoch;

  /** Includes batches that expired in flight, and are no longer in {@code batches}. */
  private int inFlightCount;

  private boolean ready;
  private boolean recovering;
  private boolean stopped;
  private @Nullable Cancellable retry;
  private @Nullable Failure lastFailure;

  /** The time of the first {@code DISK_FULL} since the last commit. */
  private @Nullable Long diskFullSinceNanos;

  RangeWriter(ProducerContext context, TopicWriter topic, RangeRoute route) {
    super(topic.topicName);
    this.context = context;
    this.topic = topic;
    this.route = route;
    producerId = generateProducerId();
  }

  void appendRecord(PendingRecord record, int maxBatchBytes) {
    if (canExtendBatch(record, maxBatchBytes)) {
      getLastBatch().appendRecord(record);
    } else {
      sendFullBatch();
      addBatch(new PendingBatch(this, record));
      context.expiryMonitor().monitorQueue(this);
      markReady();
    }
  }

  /** Returns whether {@code record} would join an existing batch. */
  boolean canExtendBatch(PendingRecord record, int maxBatchBytes) {
    return !isEmpty() && getLastBatch().canAppend(record, maxBatchBytes);
  }

  /** Ends the linger of the last batch, if it is unsent, because it will get no further record. */
  void sendFullBatch() {
    if (!isEmpty() && getLastBatch().isOpen() && getBatchCount() <= MAX_IN_FLIGHT_BATCH_COUNT) {
      context.scheduler().scheduleImmediateRound();
    }
  }

  /** Sends without lingering again. */
  void resumeSending() {
    context.scheduler().scheduleImmediateRound();
    markReady();
  }

  void sendBatches() {
    ready = false;
    if (recovering || stopped || retry != null || isEmpty()) {
      return;
    }
    AppendLink target = selectLink();
    if (target == null) {
      getFirstBatch().failure = route.createUnroutableFailure();
      recoverFromFailure();
      return;
    }
    PendingBatch batch = getFirstBatch();
    for (int index = 0; index < MAX_IN_FLIGHT_BATCH_COUNT && batch != null; index++) {
      if (!batch.inFlight && !batch.isAcknowledged() && !trySend(batch, target)) {
        return;
      }
      batch = batch.next;
    }
  }

  void handleCommit(PendingBatch batch, long baseOffset, @Nullable Route newRoute) {
    batch.baseOffset = baseOffset;
    lastFailure = null;
    diskFullSinceNanos = null;
    route.recordSuccess();
    if (newRoute != null) {
      route.updateRoute(newRoute);
    }
    finishAttempt(batch);
  }

  void handleFailure(PendingBatch batch, Failure failure) {
    batch.failure = failure;
    batch.possiblyStored |=
        Failures.isOutcomeUnknown(failure) || failure.getCode() == ErrorCode.DUPLICATE_SEQUENCE;
    recovering = true;
    finishAttempt(batch);
  }

  boolean hasBatchesInFlight() {
    return inFlightCount > 0;
  }

  /** Sends nothing more. Replies to attempts in flight are still processed. */
  void stopSending() {
    stopped = true;
    if (retry != null) {
      retry.cancel();
    }
  }

  /**
   * Removes all batches. Those that are possibly stored fail with an unknown outcome, and the
   * records of the others are added to {@code unsentRecords}.
   */
  void removeBatches(Failure cause, List<PendingRecord> unsentRecords) {
    while (!isEmpty()) {
      PendingBatch batch = removeFirstBatch();
      if (batch.isAcknowledged()) {
        reportAcknowledged(batch);
      } else if (batch.possiblyStored || batch.inFlight) {
        reportFailed(batch, cause);
      } else {
        batch.extractRecords(unsentRecords);
      }
    }
  }

  @Override
  boolean isLingering() {
    return ready && inFlightCount == 0 && retry == null;
  }

  @Override
  void expireFirst() {
    PendingBatch batch = removeFirstBatch();
    reportFailed(
        batch,
        context
            .expiryMonitor()
            .createExpiryFailure(batch.possiblyStored || batch.inFlight, lastFailure));
    advanceQueue();
  }

  private void markReady() {
    if (!ready) {
      ready = true;
      context.scheduler().addReadyRange(this);
    }
  }

  /** Keeps the link while batches are in flight, so that a later batch cannot overtake them. */
  private @Nullable AppendLink selectLink() {
    if (inFlightCount == 0
        && (link == null
            || linkRouteEpoch != route.getEpoch()
            || !link.checkAvailable()
            || route.predatesReturn(link))) {
      link = route.selectLink(context.links());
      linkRouteEpoch = route.getEpoch();
    }
    return link;
  }

  private boolean trySend(PendingBatch batch, AppendLink target) {
    // A batch that has to wait stays open, so backpressure makes batches larger.
    if (!target.checkCapacity(batch)) {
      return false;
    }
    if (batch.baseSequence == PendingBatch.NO_SEQUENCE) {
      batch.assignSequence(nextSequence);
      nextSequence = (nextSequence + batch.getRecordCount()) & Integer.MAX_VALUE;
    }
    context.scheduler().recordSend(batch, target);
    batch.writeBatch(
        target.beginAppend(batch, route),
        context.config().compression(),
        producerId,
        producerEpoch);
    batch.inFlight = true;
    inFlightCount++;
    return true;
  }

  private void finishAttempt(PendingBatch batch) {
    batch.inFlight = false;
    inFlightCount--;
    context.scheduler().recordReply(batch);
    advanceQueue();
    if (inFlightCount == 0 && stopped) {
      topic.handleDrainedRange();
    } else if (inFlightCount == 0 && recovering) {
      recoverFromFailure();
    }
  }

  /** Completes the acknowledged batches at the front, and sends those that enter the window. */
  private void advanceQueue() {
    while (!isEmpty() && getFirstBatch().isAcknowledged()) {
      reportAcknowledged(removeFirstBatch());
    }
    int unsentCount = recovering ? 0 : getBatchCount() - inFlightCount;
    if (unsentCount > 1) {
      resumeSending();
    } else if (!isEmpty() && !getLastBatch().inFlight) {
      markReady();
    }
  }

  private void recoverFromFailure() {
    recovering = false;
    link = null;
    Failure failure = isEmpty() ? null : getFirstBatch().failure;
    streamBatches().limit(MAX_IN_FLIGHT_BATCH_COUNT).forEach(batch -> batch.failure = null);
    if (failure == null) {
      resumeSending(); // The batch that failed has expired.
      return;
    }
    lastFailure = failure;
    if (!Failures.isRetryable(failure) && isFirstSequenceUnused()) {
      // The first batch never uses its sequence again, and no broker stores a batch after that gap.
      streamBatches().forEach(batch -> batch.possiblyStored = false);
    }
    switch (failure.getCode()) {
      case UNKNOWN_TOPIC -> topic.handleDeletedTopic();
      case OUT_OF_ORDER_SEQUENCE, UNKNOWN_PRODUCER, STALE_EPOCH -> {
        restartSequence(failure);
        scheduleRetry(failure);
      }
      case DISK_FULL -> {
        failBatchesIfDiskStaysFull(failure);
        scheduleRetry(failure);
      }
      case BATCH_TOO_LARGE -> {
        if (canSplitFirstBatch()) {
          splitBatches(failure);
        } else {
          discardFirstBatch(failure);
        }
      }
      case INVALID_BATCH -> {
        if (!failure.getInvalidRecordBitmap().isEmpty() && canSplitFirstBatch()) {
          discardInvalidRecords(failure);
        } else {
          discardFirstBatch(failure);
        }
      }
      default -> {
        if (Failures.isRetryable(failure)) {
          scheduleRetry(failure);
        } else {
          discardFirstBatch(failure);
        }
      }
    }
  }

  private void failBatchesIfDiskStaysFull(Failure failure) {
    long nowNanos = context.getEnvironment().clock().getNanoTime();
    if (diskFullSinceNanos == null) {
      diskFullSinceNanos = nowNanos;
    } else if (nowNanos - diskFullSinceNanos >= DISK_FULL_TIMEOUT_NANOS) {
      for (int count = getBatchCount(); count > 0; count--) {
        PendingBatch batch = removeFirstBatch();
        if (batch.isAcknowledged()) {
          reportAcknowledged(batch);
        } else {
          reportFailed(batch, failure);
        }
      }
    }
  }

  private boolean canSplitFirstBatch() {
    return getFirstBatch().getRecordCount() > 1 && isFirstSequenceUnused();
  }

  /** Returns whether no attempt of the first batch has stored it or still can. */
  private boolean isFirstSequenceUnused() {
    return !getFirstBatch().possiblyStored
        && streamBatches().noneMatch(PendingBatch::isAcknowledged);
  }

  /** Puts the records in smaller batches, because {@code max.message.bytes} has been lowered. */
  private void splitBatches(Failure failure) {
    int maxBatchBytes = topic.lowerBatchLimit(getFirstBatch().getUncompressedBytes() / 2);
    restartSequence(failure);
    List<PendingRecord> records = new ArrayList<>();
    removeBatches(failure, records);
    records.forEach(record -> appendRecord(record, maxBatchBytes));
    resumeSending();
  }

  /** Fails the records of the first batch that {@code failure} names, and resends the others. */
  private void discardInvalidRecords(Failure failure) {
    BitSet invalidIndexes = BitSet.valueOf(failure.getInvalidRecordBitmap().asReadOnlyByteBuffer());
    List<PendingRecord> records = new ArrayList<>();
    removeFirstBatch().extractRecords(records);
    PendingBatch validBatch = null;
    for (int index = 0; index < records.size(); index++) {
      PendingRecord record = records.get(index);
      if (invalidIndexes.get(index)) {
        context.tracker().failRecords(record, failure);
      } else if (validBatch == null) {
        validBatch = new PendingBatch(this, record);
        addFirstBatch(validBatch);
      } else {
        validBatch.appendRecord(record);
      }
    }
    restartSequence(failure);
    resumeSending();
  }

  private void discardFirstBatch(Failure failure) {
    reportFailed(removeFirstBatch(), failure);
    if (streamBatches().noneMatch(batch -> batch.possiblyStored)) {
      restartSequence(failure);
    }
    advanceQueue();
    resumeSending();
  }

  private void restartSequence(Failure cause) {
    context.sequenceRestartCount().increment();
    for (int count = getBatchCount(); count > 0; count--) {
      PendingBatch batch = removeFirstBatch();
      if (batch.isAcknowledged()) {
        reportAcknowledged(batch);
      } else if (batch.possiblyStored) {
        reportFailed(batch, cause);
      } else {
        batch.baseSequence = PendingBatch.NO_SEQUENCE;
        addBatch(batch);
      }
    }
    nextSequence = 0;
    if (producerEpoch++ == Short.MAX_VALUE) {
      producerEpoch = 0;
      producerId = generateProducerId();
    }
  }

  private void scheduleRetry(Failure failure) {
    retry =
        route.scheduleRetry(
            failure,
            () -> {
              retry = null;
              resumeSending();
            });
  }

  private void reportAcknowledged(PendingBatch batch) {
    context.tracker().acknowledgeRecords(batch.firstRecord, route.getRangeId(), batch.baseOffset);
  }

  private void reportFailed(PendingBatch batch, Failure cause) {
    Failure failure = cause;
    if ((batch.possiblyStored || batch.inFlight) && !Failures.isOutcomeUnknown(cause)) {
      failure =
          Failures.create(
              ErrorCode.OUTCOME_UNKNOWN,
              "an attempt may have stored the record before " + Failures.formatFailure(cause));
    }
    context.tracker().failRecords(batch.firstRecord, failure);
  }

  /** Each writer has its own id, so a replaced writer's sequences cannot collide with its own. */
  private long generateProducerId() {
    return context.getEnvironment().random().nextLong(1, Long.MAX_VALUE);
  }
}
