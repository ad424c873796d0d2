package io.seglog.client.producer;

import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.record.KeyPartitioner;
import io.seglog.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the records of one topic name to ranges. Records wait here, in order, while the topic is
 * looked up. When the topic turns out to be deleted, the records that no broker stored return here,
 * and go to the recreated topic if there is one. A record follows at most one recreation.
 */
final class TopicWriter extends ExpiryMonitor.RecordQueue {
  /** The range count is outdated if no record triggers a lookup for this long after a sweep. */
  private static final long MAX_LOOKUP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RANGE_COUNT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ProducerContext context;
  private final TopicRoutes routes;
  private final ArrayDeque<PendingRecord> unroutedRecords = new ArrayDeque<>(1);

  /** One writer per range of the topic with {@code topicId}. Empty while the topic is unknown. */
  private final List<RangeWriter> ranges = new ArrayList<>();

  private TopicKey topicId = TopicKey.getDefaultInstance();
  private int shardId = -1;
  private int maxBatchBytes;
  private int stickyRangeIndex;
  private boolean lookupRunning;

  /** The topic with {@code topicId} existed after every record with a lower index was sent. */
  private long confirmedEndSendIndex;

  private @Nullable Failure lookupFailure;

  /** Ranges of a deleted topic that still await replies. No record is routed meanwhile. */
  private int drainingRangeCount;

  private int idleSweepCount;

  /** Whether no lookup has been answered since the last sweep. */
  private boolean lookupDue;

  /** Whether a record has found the ranges known since the last sweep. */
  private boolean isReused;

  /** While {@code lookupDue}, the time at which it was set, or of the last record since then. */
  private long lookupDueNanos;

  /** Set while records with a key wait for a lookup to replace an outdated range count. */
  private @Nullable Cancellable rangeCountTimer;

  TopicWriter(ProducerContext context, String topicName) {
    super(topicName);
    this.context = context;
    routes = new TopicRoutes(context.client(), topicName);
  }

  void addRecord(PendingRecord record) {
    isReused |= !ranges.isEmpty();
    boolean needsLookup = needsLookup();
    if (needsLookup && getNanoTime() - lookupDueNanos > MAX_LOOKUP_DELAY_NANOS) {
      startRangeCountTimer();
    }
    if (lookupDue) {
      lookupDueNanos = getNanoTime();
    }
    // Without the timer, only records of unknown ranges wait, and others may overtake them.
    if ((rangeCountTimer == null || isEmpty()) && canRoute(record)) {
      routeRecord(record);
    } else {
      unroutedRecords.add(record);
      lookUpUnroutedRecords();
    }
    idleSweepCount = 0;
    if (needsLookup) {
      startLookup();
    }
  }

  /**
   * Makes the range count outdated. A topic that is in use is looked up at once, so that its next
   * record does not wait for the shard. Any other costs no lookup until that record.
   */
  void expireRangeCount() {
    if (!lookupDue) {
      lookupDue = true;
      lookupDueNanos = getNanoTime();
    }
    if (isReused && needsLookup()) {
      startLookup();
    }
    isReused = false;
  }

  /** Returns how many consecutive calls have found the topic unused and without records. */
  int countIdleSweeps() {
    boolean empty = isEmpty() && ranges.stream().allMatch(RangeWriter::isEmpty);
    idleSweepCount = empty ? idleSweepCount + 1 : 1;
    return idleSweepCount - 1;
  }

  /**
   * Limits batches to {@code sizeBytes} until a lookup gives the topic's limit. Returns the limit.
   */
  int lowerBatchLimit(int sizeBytes) {
    maxBatchBytes = Math.min(maxBatchBytes, sizeBytes);
    startLookup();
    return maxBatchBytes;
  }

  /** Ignores further announcements of moved ranges. */
  void unregisterRoutes() {
    context.routesByTopicId().remove(TopicId.fromKey(topicId), routes);
  }

  void handleDeletedTopic() {
    ranges.forEach(RangeWriter::stopSending);
    drainingRangeCount = 1 + (int) ranges.stream().filter(RangeWriter::hasBatchesInFlight).count();
    handleDrainedRange();
  }

  void handleDrainedRange() {
    if (drainingRangeCount > 0 && --drainingRangeCount == 0) {
      Failure failure =
          Failures.create(
              ErrorCode.UNKNOWN_TOPIC, "topic " + Failures.quoteText(topicName) + " was deleted");
      removeRanges(failure);
      // The name had no topic at some time after these records were sent.
      while (!isEmpty() && unroutedRecords.getFirst().sendIndex < confirmedEndSendIndex) {
        failFirstRecord(failure);
      }
      lookUpUnroutedRecords();
    }
  }

  void failAllRecords(Failure failure) {
    ranges.forEach(RangeWriter::stopSending);
    removeRanges(failure);
    while (!isEmpty()) {
      failFirstRecord(failure);
    }
  }

  @Override
  boolean isEmpty() {
    return unroutedRecords.isEmpty();
  }

  @Override
  long getFirstDeadlineNanos() {
    return unroutedRecords.getFirst().deadlineNanos;
  }

  @Override
  void expireFirst() {
    failFirstRecord(
        context.expiryMonitor().createExpiryFailure(/* possiblyStored= */ false, lookupFailure));
  }

  private boolean needsLookup() {
    return lookupDue && !context.unavailableShards().containsShard(shardId);
  }

  private long getNanoTime() {
    return context.getEnvironment().clock().getNanoTime();
  }

  /**
   * The timeout lets appends continue, by the old range count, while the shard is unavailable. No
   * topic of that shard then waits again until it answers a lookup.
   */
  private void startRangeCountTimer() {
    cancelRangeCountTimer();
    long timeoutNanos =
        Math.min(RANGE_COUNT_TIMEOUT_NANOS, context.config().deliveryTimeout().toNanos() / 4);
    rangeCountTimer =
        context.getEnvironment().eventLoop().schedule(timeoutNanos, this::handleRangeCountTimeout);
  }

  private void cancelRangeCountTimer() {
    if (rangeCountTimer != null) {
      rangeCountTimer.cancel();
      rangeCountTimer = null;
    }
  }

  private void handleRangeCountTimeout() {
    rangeCountTimer = null;
    markShardUnavailable();
    routeWaitingRecords();
  }

  private void routeWaitingRecords() {
    for (int count = ranges.isEmpty() ? 0 : unroutedRecords.size(); count > 0; count--) {
      PendingRecord record = unroutedRecords.remove();
      if (canRoute(record)) {
        routeRecord(record);
      } else {
        unroutedRecords.add(record);
      }
    }
  }

  private void markShardUnavailable() {
    // An unknown topic, or one of a closed producer, has no range count to wait for.
    if (!ranges.isEmpty()) {
      context.unavailableShards().addShard(shardId, routes);
    }
  }

  private boolean canRoute(PendingRecord record) {
    if (rangeCountTimer != null
        && record.requestedRangeIndex == ProducerRecord.ANY_RANGE
        && record.keyHash != PendingRecord.NO_KEY_HASH) {
      return false;
    }
    return drainingRangeCount == 0 && Math.max(0, record.requestedRangeIndex) < ranges.size();
  }

  private void routeRecord(PendingRecord record) {
    ranges.get(selectRangeIndex(record)).appendRecord(record, maxBatchBytes);
  }

  private int selectRangeIndex(PendingRecord record) {
    if (record.requestedRangeIndex != ProducerRecord.ANY_RANGE) {
      return record.requestedRangeIndex;
    }
    if (record.keyHash != PendingRecord.NO_KEY_HASH) {
      return KeyPartitioner.selectRangeIndex(record.keyHash, ranges.size());
    }
    // Records without a key fill one batch at a time.
    if (!ranges.get(stickyRangeIndex).canExtendBatch(record, maxBatchBytes)) {
      ranges.get(stickyRangeIndex).sendFullBatch();
      stickyRangeIndex = (stickyRangeIndex + 1) % ranges.size();
    }
    return stickyRangeIndex;
  }

  private void lookUpUnroutedRecords() {
    if (!isEmpty()) {
      context.expiryMonitor().monitorQueue(this);
      startLookup();
    }
  }

  private void startLookup() {
    if (!lookupRunning && drainingRangeCount == 0) {
      lookupRunning = true;
      long endSendIndex = context.tracker().getNextSendIndex();
      routes.lookUpTopic(result -> handleLookup(result, endSendIndex));
    }
  }

  private void handleLookup(Result<TopicInfo> result, long endSendIndex) {
    lookupRunning = false;
    cancelRangeCountTimer();
    lookupFailure = result.isFailure() ? result.getFailure() : null;
    if (TopicRoutes.isAnswered(result)) {
      lookupDue = false;
    } else {
      markShardUnavailable();
    }
    if (drainingRangeCount > 0) {
      return;
    }
    boolean topicChanged =
        result.isSuccess()
            ? !result.getValue().getTopicId().equals(topicId)
            : result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC);
    if (topicChanged && !ranges.isEmpty()) {
      handleDeletedTopic();
      return;
    }
    if (result.isSuccess()) {
      applyTopic(result.getValue());
      confirmedEndSendIndex = endSendIndex;
    }
    resolveUnroutedRecords(endSendIndex);
    lookUpUnroutedRecords();
  }

  private void applyTopic(TopicInfo topic) {
    topicId = topic.getTopicId();
    context.routesByTopicId().put(TopicId.fromKey(topicId), routes);
    shardId = topic.getShardId();
    context.unavailableShards().removeShard(shardId);
    maxBatchBytes = Math.min(context.config().batchBytes(), topic.getConfig().getMaxBatchBytes());
    while (ranges.size() < topic.getRoutesCount()) {
      ranges.add(new RangeWriter(context, this, routes.findRoute(ranges.size()).getValue()));
    }
    stickyRangeIndex = context.getEnvironment().random().nextInt(ranges.size());
  }

  /**
   * Routes or fails records after a lookup. It fails only those that were sent before the lookup,
   * because the topic or range of a later one may have been created since.
   */
  private void resolveUnroutedRecords(long endSendIndex) {
    routeWaitingRecords();
    while (!isEmpty()) {
      PendingRecord record = unroutedRecords.getFirst();
      Failure failure =
          lookupFailure != null
              ? lookupFailure
              : routes.findRoute(record.requestedRangeIndex).getFailure();
      if (Failures.isRetryable(failure) || record.sendIndex >= endSendIndex) {
        return;
      }
      failFirstRecord(failure);
    }
  }

  private void removeRanges(Failure cause) {
    List<PendingRecord> unsentRecords = new ArrayList<>(unroutedRecords);
    ranges.forEach(range -> range.removeBatches(cause, unsentRecords));
    ranges.clear();
    unregisterRoutes();
    unsentRecords.sort(Comparator.comparingLong(record -> record.sendIndex));
    unroutedRecords.clear();
    unroutedRecords.addAll(unsentRecords);
  }

  private void failFirstRecord(Failure failure) {
    context.tracker().failRecords(unroutedRecords.remove(), failure);
  }
}
