package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.produce.RetainedBatchComparison.Outcome;
import io.seglog.kafka.produce.SequenceTracker.CompletedOffsets;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.RetainedBatches;
import io.seglog.replication.producer.SequenceStatus;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.limits.LruCache;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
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
public final class EpochGuard {
  /** Clients do not retry this error, and it does not say whether the records are stored. */
  static final Errors POSSIBLE_DUPLICATE_ERROR = Errors.UNKNOWN_SERVER_ERROR;

  static final Failure POSSIBLE_DUPLICATE =
      Failures.create(
          ErrorCode.OUTCOME_UNKNOWN,
          "the outcome is unknown: an earlier attempt may have stored the batch, so it was not"
              + " stored again");

  private static final long NO_OFFSET = -1;

  /** A slow comparison must not make the whole connection time out, which starts another epoch. */
  private static final long COMPARISON_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int OUTCOME_CACHE_BYTES = 4 << 20;

  private record Key(RangeId rangeId, long producerId) {}

  /** Identifies the stored batches of a comparison. */
  private record ComparisonKey(Key producer, long oldestOffset, long newestOffset) {}

  private final RangeServices loop;
  private final UpgradeWindow upgradeWindow;
  private final Set<Key> runningComparisons = new HashSet<>();
  private final LongAdder comparisonCount;

  /** The comparisons that ended too late for their request, and await its retry or successor. */
  private final LruCache<ComparisonKey, RetainedBatchComparison> lateComparisons =
      new LruCache<>(OUTCOME_CACHE_BYTES, RetainedBatchComparison::estimateHeapBytes);

  EpochGuard(AdapterContext context, UpgradeWindow upgradeWindow) {
    this.upgradeWindow = upgradeWindow;
    loop = context.localLoop();
    comparisonCount =
        context.registerCounter(
            "kafka_duplicate_searches",
            "Comparisons of the first batch of a producer's epoch with its last stored batches.");
  }

  /** As {@link RangeLeaders#appendBatch}. */
  void appendBatch(
      RangeId rangeId, BatchView batch, CompletedOffsets completed, AppendGroup listener, int tag) {
    loop.leaders()
        .appendBatch(rangeId, batch, new GuardedAppend(rangeId, batch, completed, listener), tag);
  }

  private final class GuardedAppend implements AppendListener {
    private final Key key;
    private final CompletedOffsets completed;
    private final AppendGroup listener;

    /** Empty unless the batch starts its epoch. */
    private final BatchView copy = new BatchView();

    /** The base offset of the producer's newest batch that a finished comparison has covered. */
    private long comparedOffset = NO_OFFSET;

    private boolean timedOut;

    GuardedAppend(
        RangeId rangeId, BatchView batch, CompletedOffsets completed, AppendGroup listener) {
      key = new Key(rangeId, batch.getProducerId());
      this.completed = completed;
      this.listener = listener;
      if (batch.getBaseSequence() == 0) {
        copy.wrapBuffer(Unpooled.buffer(batch.getSizeBytes()), 0);
        batch.copyBytesTo(copy.getBuffer());
      }
    }

    @Override
    public boolean admitNewEpoch(int tag, LeaderRange range, RetainedBatches retained) {
      long newestOffset = retained.getNewestOffset();
      // A delayed batch of the previous epoch may have been stored during the comparison.
      if (newestOffset == comparedOffset
          || newestOffset < completed.readEndOffset()
          || RetainedBatchComparison.readFirstTimestamp(copy) > retained.maxTimestamp()) {
        return true;
      }
      if (newestOffset >= range.getCommitOffset() || runningComparisons.contains(key)) {
        requestRetry(tag, "an earlier batch is still pending");
        return false;
      }
      long[] offsets =
          Arrays.stream(retained.baseOffsets())
              .filter(offset -> offset >= completed.readEndOffset())
              .toArray();
      var comparisonKey = new ComparisonKey(key, offsets[0], newestOffset);
      RetainedBatchComparison lateComparison = lateComparisons.findValue(comparisonKey);
      Outcome lateOutcome = lateComparison == null ? null : lateComparison.findOutcome(copy);
      if (lateOutcome != null) {
        return admitOutcome(tag, retained, lateOutcome);
      }
      startComparison(tag, range, retained, offsets, comparisonKey);
      return false;
    }

    @Override
    public SequenceStatus reviseSequenceStatus(
        int tag,
        LeaderRange range,
        BatchView batch,
        SequenceStatus status,
        ProducerTable producers) {
      return listener.reviseSequenceStatus(tag, range, batch, status, producers);
    }

    @Override
    public boolean mayAwaitSegment(int tag) {
      return listener.mayAwaitSegment(tag);
    }

    @Override
    public BatchOrder getBatchOrder(int tag) {
      return listener.getBatchOrder(tag);
    }

    @Override
    public void onResendRequired(int tag, LeaderRange range) {
      listener.onResendRequired(tag, range);
    }

    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      listener.onAppendCommitted(tag, baseOffset, range);
    }

    @Override
    public void onAppendTime(int tag, long timeMillis) {
      listener.onAppendTime(tag, timeMillis);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      if (failure.getCode() == ErrorCode.OUT_OF_ORDER_SEQUENCE
          && runningComparisons.contains(key)) {
        requestRetry(tag, "the epoch's first batch is still pending");
      } else {
        listener.onAppendFailed(tag, failure);
      }
    }

    private void startComparison(
        int tag,
        LeaderRange range,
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
      loop.getEventLoop()
          .execute(() ->
              comparison.compareBatches(
                  loop.reader(),
                  range,
                  result -> {
                    timeout.cancel();
                    handleComparison(tag, retained, comparisonKey, result.map(_ -> comparison));
                  }));
    }

    private void handleComparison(
        int tag,
        RetainedBatches retained,
        ComparisonKey comparisonKey,
        Result<RetainedBatchComparison> result) {
      runningComparisons.remove(key);
      if (timedOut) {
        if (result.isSuccess()) {
          lateComparisons.putValue(comparisonKey, result.getValue());
        }
      } else if (result.isFailure()) {
        requestRetry(tag, result.getFailure().getMessage());
      } else if (admitOutcome(tag, retained, requireNonNull(result.getValue().findOutcome(copy)))) {
        loop.leaders().appendBatch(key.rangeId(), copy, this, tag);
      }
    }

    /** Returns whether the batch may be stored, and otherwise reports its refusal. */
    private boolean admitOutcome(int tag, RetainedBatches retained, Outcome outcome) {
      long newestOffset = retained.getNewestOffset();
      boolean isUnanswered = newestOffset >= completed.answeredEndOffset();
      boolean isRecent = retained.idleSeconds() < Range.MIN_PRODUCER_RETENTION_SECONDS;
      boolean possibleDuplicate =
          switch (outcome) {
            case COPY -> true;
            case NO_COPY -> false;
            // State without a timestamp may come from a broker of release 0.1.
            case OLDER_THAN_RETAINED ->
                isUnanswered
                    && (upgradeWindow.isOpen() || (isRecent && !retained.hasMaxTimestamp()));
            case RECORDS_REMOVED -> isUnanswered;
          };
      if (possibleDuplicate) {
        listener.onPossibleDuplicate(tag, newestOffset);
      } else {
        comparedOffset = newestOffset;
      }
      return !possibleDuplicate;
    }

    private void requestRetry(int tag, String reason) {
      listener.onAppendFailed(
          tag,
          Failures.createOverloaded("cannot check the producer's new epoch yet: " + reason, 0));
    }
  }
}
