package io.seglog.kafka.produce;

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
 * the producer state retains.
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

  private record Key(RangeId rangeId, long producerId) {}

  private final RangeServices loop;
  private final Set<Key> runningComparisons = new HashSet<>();
  private final LongAdder comparisonCount;
  private final AdapterContext context;

  /** Until then, a batch that a leader of release 0.1 let others overtake may still be resent. */
  private long upgradeEndNanos;

  public EpochGuard(AdapterContext context) {
    this.context = context;
    loop = context.localLoop();
    upgradeEndNanos = context.getNanoTime();
    context
        .getMembership()
        .addListener(
            loop.getEventLoop(),
            member -> {
              if (!member.isUpgraded()) {
                upgradeEndNanos =
                    context.getNanoTime()
                        + TimeUnit.SECONDS.toNanos(Range.MIN_PRODUCER_RETENTION_SECONDS);
              }
            });
    comparisonCount =
        context.registerCounter(
            "kafka_duplicate_searches",
            "Comparisons of the first batch of a producer's epoch with its last stored batches.");
  }

  /** As {@link RangeLeaders#appendBatch}. */
  void appendBatch(
      RangeId rangeId,
      BatchView batch,
      CompletedOffsets completed,
      AppendListener listener,
      int tag) {
    loop.leaders()
        .appendBatch(rangeId, batch, new GuardedAppend(rangeId, batch, completed, listener), tag);
  }

  private boolean isUpgrading() {
    return context.getNanoTime() - upgradeEndNanos < 0
        || !context.getMembership().areAllMembersUpgraded();
  }

  private final class GuardedAppend implements AppendListener {
    private final Key key;
    private final CompletedOffsets completed;
    private final AppendListener listener;

    /** Empty unless the batch starts its epoch. */
    private final BatchView copy = new BatchView();

    /** The base offset of the producer's newest batch that a finished comparison has covered. */
    private long comparedOffset = NO_OFFSET;

    GuardedAppend(
        RangeId rangeId, BatchView batch, CompletedOffsets completed, AppendListener listener) {
      key = new Key(rangeId, batch.getProducerId());
      this.completed = completed;
      this.listener = listener;
      if (batch.getBaseSequence() == 0) {
        copy.wrapBuffer(Unpooled.buffer(batch.getSizeBytes()), 0);
        batch.copyBytesTo(copy.getBuffer());
      }
    }

    @Override
    public boolean admitNewEpoch(
        int tag, LeaderRange range, long[] retainedOffsets, int idleSeconds) {
      long newestOffset = retainedOffsets[retainedOffsets.length - 1];
      // A delayed batch of the previous epoch may have been stored during the comparison.
      if (newestOffset == comparedOffset || newestOffset < completed.readEndOffset()) {
        return true;
      }
      if (newestOffset >= range.getCommitOffset() || !runningComparisons.add(key)) {
        requestRetry(tag, "an earlier batch is still pending");
        return false;
      }
      comparisonCount.increment();
      var comparison =
          new RetainedBatchComparison(
              loop.reader(),
              range,
              copy,
              Arrays.stream(retainedOffsets)
                  .filter(offset -> offset >= completed.readEndOffset())
                  .toArray(),
              result -> handleComparison(tag, newestOffset, idleSeconds, result));
      loop.getEventLoop().execute(comparison::compareBatches);
      return false;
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

    private void handleComparison(
        int tag, long newestOffset, int idleSeconds, Result<Outcome> result) {
      runningComparisons.remove(key);
      if (result.isFailure()) {
        requestRetry(tag, result.getFailure().getMessage());
        return;
      }
      boolean possibleDuplicate =
          switch (result.getValue()) {
            case COPY -> true;
            case NO_COPY -> false;
            case OLDER_THAN_RETAINED ->
                newestOffset >= completed.answeredEndOffset() && isUpgrading();
            // The state of removed batches expires early. Otherwise each new epoch would fail the
            // new records of every quiet partition that has a short retention.
            case RECORDS_REMOVED ->
                newestOffset >= completed.answeredEndOffset()
                    && idleSeconds < Range.MIN_PRODUCER_RETENTION_SECONDS;
          };
      if (possibleDuplicate) {
        listener.onAppendFailed(tag, POSSIBLE_DUPLICATE);
      } else {
        comparedOffset = newestOffset;
        loop.leaders().appendBatch(key.rangeId(), copy, this, tag);
      }
    }

    private void requestRetry(int tag, String reason) {
      listener.onAppendFailed(
          tag,
          Failures.createOverloaded("cannot check the producer's new epoch yet: " + reason, 0));
    }
  }
}
