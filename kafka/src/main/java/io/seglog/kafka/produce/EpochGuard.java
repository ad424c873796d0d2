package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.produce.RetainedBatchComparison.Outcome;
import io.seglog.kafka.produce.SequenceTracker.CompletedOffsets;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.RecordCheck;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.RetainedBatches;
import io.seglog.replication.producer.SequenceConflict;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.limits.LruCache;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * Appends the batches of epochs above 0 to the ranges of one loop, and refuses an epoch's first
 * batch if an earlier epoch may have stored it.
 *
 * <p>After a timeout, Kafka's producers give new sequence numbers to batches whose outcome they do
 * not know. Such a batch cannot be told from a new one with equal records. Storing it could
 * duplicate records, and acknowledging it could lose them, so it fails without being stored.
 *
 * <p>{@link SequenceTracker} ensures that the copy, if there is one, is among the five batches that
 * the producer state retains. A batch is stored only while its request awaits the result, because
 * after a retriable error its producer may renumber it for a failure on another partition.
 */
final class EpochGuard {
  /** Clients do not retry this error, and it does not say whether the records are stored. */
  static final Errors POSSIBLE_DUPLICATE_ERROR = Errors.UNKNOWN_SERVER_ERROR;

  static final Failure POSSIBLE_DUPLICATE =
      Failures.create(
          ErrorCode.OUTCOME_UNKNOWN,
          "the outcome is unknown: an earlier attempt may have stored the batch, so it was not"
              + " stored again");

  /** A slow comparison must not make the whole connection time out, which starts another epoch. */
  private static final long COMPARISON_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int OUTCOME_CACHE_BYTES = 4 << 20;

  private record Key(RangeId rangeId, long producerId) {}

  /** Identifies the stored batches of a comparison. */
  private record ComparisonKey(Key producer, long oldestOffset, long newestOffset) {}

  private final RangeServices loop;
  private final long startNanos;
  private final Set<Key> runningComparisons = new HashSet<>();
  private final LongAdder comparisonCount;

  /** The comparisons that ended too late for their request, and await its retry or successor. */
  private final LruCache<ComparisonKey, RetainedBatchComparison> lateComparisons;

  EpochGuard(RangeServices loop) {
    this.loop = loop;
    startNanos = loop.context().environment().clock().getNanoTime();
    lateComparisons =
        new LruCache<>(
            loop.context().environment(),
            OUTCOME_CACHE_BYTES,
            RetainedBatchComparison::estimateHeapBytes);
    comparisonCount =
        loop.context()
            .environment()
            .metrics()
            .registerCounter(
                "kafka_duplicate_searches",
                "Comparisons of the first batch of a producer's epoch with its last stored"
                    + " batches.");
  }

  /** As {@link LocalAppender#appendBatch}. */
  void appendBatch(
      RangeId rangeId,
      BatchView batch,
      AppendOptions options,
      CompletedOffsets completed,
      KafkaAppendListener listener,
      int tag) {
    AppendOptions checked = options.withRecordCheck(RecordCheck.NEW_EPOCH);
    var append =
        new GuardedAppend(new Key(rangeId, batch.getProducerId()), checked, completed, listener);
    loop.leaders().appendBatch(rangeId, batch, checked, append, tag);
  }

  /**
   * Release 0.1 let batches overtake. Its state has no timestamp, unless the recovery after the
   * upgrade has scanned its batches. An upgrade restarts every broker, so it precedes this object.
   */
  private boolean mayBeFromFirstRelease(RetainedBatches retained) {
    long ageNanos = loop.context().environment().clock().getNanoTime() - startNanos;
    return !retained.hasMaxTimestamp()
        || (loop.context().rpc().getInitialization().isFromFirstRelease()
            && ageNanos < TimeUnit.SECONDS.toNanos(Range.MIN_PRODUCER_RETENTION_SECONDS));
  }

  private final class GuardedAppend extends ComparingListener {
    private final Key key;
    private final AppendOptions options;
    private final CompletedOffsets completed;
    private boolean timedOut;

    GuardedAppend(
        Key key, AppendOptions options, CompletedOffsets completed, KafkaAppendListener listener) {
      super(listener);
      this.key = key;
      this.options = options;
      this.completed = completed;
    }

    @Override
    public void onComparisonRequired(
        int tag, LeaderRange range, BatchView batch, SequenceConflict conflict) {
      RetainedBatches retained = conflict.retained();
      long newestOffset = retained.getNewestOffset();
      if (newestOffset < completed.readEndOffset()
          || RetainedBatchComparison.readFirstTimestamp(batch) > retained.maxTimestamp()) {
        applyOutcome(tag, batch, retained, Outcome.NO_COPY);
        return;
      }
      if (newestOffset >= range.getCommitOffset() || runningComparisons.contains(key)) {
        requestRetry(tag, "an earlier batch is still pending");
        return;
      }
      long[] offsets =
          Arrays.stream(retained.baseOffsets())
              .filter(offset -> offset >= completed.readEndOffset())
              .toArray();
      var comparisonKey = new ComparisonKey(key, offsets[0], newestOffset);
      RetainedBatchComparison lateComparison = lateComparisons.findValue(comparisonKey);
      Outcome lateOutcome = lateComparison == null ? null : lateComparison.findOutcome(batch);
      if (lateOutcome != null) {
        applyOutcome(tag, batch, retained, lateOutcome);
      } else {
        startComparison(tag, range, batch.copyBatch(), retained, offsets, comparisonKey);
      }
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      if (failure.getCode() == ErrorCode.OUT_OF_ORDER_SEQUENCE
          && runningComparisons.contains(key)) {
        requestRetry(tag, "the epoch's first batch is still pending");
      } else {
        super.onAppendFailed(tag, failure);
      }
    }

    private void startComparison(
        int tag,
        LeaderRange range,
        BatchView copy,
        RetainedBatches retained,
        long[] offsets,
        ComparisonKey comparisonKey) {
      runningComparisons.add(key);
      comparisonCount.increment();
      Cancellable timeout =
          loop.getEventLoop()
              .schedule(
                  COMPARISON_WAIT_NANOS,
                  () -> {
                    timedOut = true;
                    requestRetry(tag, "the earlier batches are still being read");
                  });
      var comparison = new RetainedBatchComparison(copy, offsets);
      Consumer<Result<Empty>> callback =
          result -> {
            timeout.cancel();
            runningComparisons.remove(key);
            if (timedOut) {
              if (result.isSuccess()) {
                lateComparisons.putValue(comparisonKey, comparison);
              }
            } else if (result.isFailure()) {
              requestRetry(tag, result.getFailure().getMessage());
            } else {
              applyOutcome(tag, copy, retained, requireNonNull(comparison.findOutcome(copy)));
            }
          };
      loop.getEventLoop().execute(() -> comparison.compareBatches(loop.reader(), range, callback));
    }

    /** The verdict lapses if a delayed batch of the previous epoch was stored in the meantime. */
    private void applyOutcome(int tag, BatchView batch, RetainedBatches retained, Outcome outcome) {
      long newestOffset = retained.getNewestOffset();
      boolean isUnanswered = newestOffset >= completed.answeredEndOffset();
      boolean isRecent = retained.idleSeconds() < Range.MIN_PRODUCER_RETENTION_SECONDS;
      boolean possibleDuplicate =
          switch (outcome) {
            case COPY -> true;
            case NO_COPY -> false;
            case OLDER_THAN_RETAINED -> isUnanswered && isRecent && mayBeFromFirstRelease(retained);
            case RECORDS_REMOVED -> isUnanswered;
          };
      if (possibleDuplicate) {
        listener.onPossibleDuplicate(tag, newestOffset);
      } else {
        AppendOptions admitted = options.withVerdict(newestOffset, /* isNewBatch= */ false);
        loop.leaders().appendBatch(key.rangeId(), batch, admitted, this, tag);
      }
    }
  }
}
