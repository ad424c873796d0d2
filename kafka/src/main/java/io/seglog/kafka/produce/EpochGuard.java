package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.produce.ReportedOutcomes.OffsetInterval;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.LeaderRange;
import io.seglog.runtime.LruCache;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Appends the batches of epochs above 0 to the ranges of one loop, and refuses an epoch's first
 * batch if an earlier epoch may have stored it.
 *
 * <p>After a timeout, Kafka's producers give new sequence numbers to batches whose outcome they do
 * not know. Such a batch cannot be told from a new one with equal records. Storing it could
 * duplicate records, and acknowledging it could lose them, so it fails without being stored.
 *
 * <p>An overloaded producer changes its epoch often, on all its partitions. The greatest timestamp
 * of the current epoch is therefore cached, so that a newer batch needs no search.
 */
public final class EpochGuard {
  /** Clients do not retry this error, and it does not say whether the records are stored. */
  static final Errors POSSIBLE_DUPLICATE_ERROR = Errors.UNKNOWN_SERVER_ERROR;

  static final Failure POSSIBLE_DUPLICATE =
      Failures.create(
          ErrorCode.OUTCOME_UNKNOWN,
          "the outcome is unknown: the producer restarted its sequence with a batch that an earlier"
              + " attempt may have stored, so it was not stored again");

  private static final int BYTES_PER_PRODUCER = 256;
  private static final long NO_OFFSET = -1;

  private record Key(RangeId rangeId, long producerId) {}

  /** What this loop knows about one producer's current epoch in one range. */
  private static final class EpochState {
    boolean searching;

    // These cover the gap-free run of committed batches from the start of the epoch.
    @Nullable BatchSequence newestSequence;
    long newestOffset = NO_OFFSET;
    long maxTimestamp;

    void recordCommit(BatchSequence sequence, long baseOffset, long timestamp) {
      boolean continuesRun = sequence.isSuccessorOf(newestSequence);
      if (baseOffset > newestOffset && (continuesRun || sequence.startsLaterEpoch())) {
        maxTimestamp = continuesRun ? Math.max(maxTimestamp, timestamp) : timestamp;
        newestSequence = sequence;
        newestOffset = baseOffset;
      }
    }
  }

  private final RangeServices loop;
  private final LruCache<Key, EpochState> statesByKey;
  private final LongAdder searchCount;

  public EpochGuard(AdapterContext context) {
    loop = context.localLoop();
    statesByKey = new LruCache<>(context.getLoopMemoryBytes() / 8, _ -> BYTES_PER_PRODUCER);
    searchCount =
        context.registerCounter(
            "kafka_duplicate_searches",
            "Searches for an earlier copy of the first batch of a producer's epoch.");
  }

  /**
   * As {@link RangeLeaders#appendBatch}. The producer will not resend its batches at {@code
   * completedOffsets}.
   */
  void appendBatch(
      RangeId rangeId,
      BatchView batch,
      OffsetInterval completedOffsets,
      AppendListener listener,
      int tag) {
    var key = new Key(rangeId, batch.getProducerId());
    EpochState state = statesByKey.findValue(key);
    if (state == null) {
      state = new EpochState();
      statesByKey.putValue(key, state);
    }
    loop.leaders()
        .appendBatch(
            rangeId, batch, new GuardedAppend(state, batch, completedOffsets, listener), tag);
  }

  private final class GuardedAppend implements AppendListener {
    private final EpochState state;
    private final BatchSequence sequence;
    private final long maxTimestamp;
    private final OffsetInterval completedOffsets;
    private final AppendListener listener;

    /** Empty unless the batch starts its epoch. */
    private final BatchView copy = new BatchView();

    /** The base offset of the producer's newest batch that a finished search has covered. */
    private long searchedOffset = NO_OFFSET;

    GuardedAppend(
        EpochState state,
        BatchView batch,
        OffsetInterval completedOffsets,
        AppendListener listener) {
      this.state = state;
      this.completedOffsets = completedOffsets;
      this.listener = listener;
      sequence = requireNonNull(BatchSequence.readSequence(batch));
      maxTimestamp = batch.getMaxTimestamp();
      if (sequence.startsLaterEpoch()) {
        copy.wrapBuffer(Unpooled.buffer(batch.getSizeBytes()), 0);
        batch.copyBytesTo(copy.getBuffer());
      }
    }

    @Override
    public boolean admitNewEpoch(int tag, LeaderRange range, long[] retainedOffsets) {
      long newestOffset = retainedOffsets[retainedOffsets.length - 1];
      // A delayed batch of the previous epoch may have been stored during the search.
      if (newestOffset == searchedOffset) {
        return true;
      }
      var search =
          new DuplicateSearch(
              loop.getEventLoop(), loop.reader(), range, copy, retainedOffsets, completedOffsets);
      if (newestOffset == state.newestOffset && search.getTimestamp() > state.maxTimestamp) {
        return true;
      }
      if (state.searching || newestOffset >= range.getCommitOffset()) {
        requestRetry(tag, "an earlier batch is still pending");
      } else {
        state.searching = true;
        searchCount.increment();
        loop.getEventLoop()
            .execute(() ->
                search.findCopy(
                    found -> handleSearchResult(tag, range.getRangeId(), newestOffset, found)));
      }
      return false;
    }

    @Override
    public boolean mayAwaitSegment(int tag) {
      return listener.mayAwaitSegment(tag);
    }

    @Override
    public boolean isOldestPendingBatch(int tag) {
      return listener.isOldestPendingBatch(tag);
    }

    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      state.recordCommit(sequence, baseOffset, maxTimestamp);
      listener.onAppendCommitted(tag, baseOffset, range);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      if (state.searching && failure.getCode() == ErrorCode.OUT_OF_ORDER_SEQUENCE) {
        requestRetry(tag, "the epoch's first batch is still pending");
      } else {
        listener.onAppendFailed(tag, failure);
      }
    }

    private void handleSearchResult(
        int tag, RangeId rangeId, long newestOffset, Result<Boolean> found) {
      state.searching = false;
      if (found.isFailure()) {
        requestRetry(tag, found.getFailure().getMessage());
      } else if (found.getValue()) {
        listener.onAppendFailed(tag, POSSIBLE_DUPLICATE);
      } else {
        searchedOffset = newestOffset;
        loop.leaders().appendBatch(rangeId, copy, this, tag);
      }
    }

    private void requestRetry(int tag, String reason) {
      listener.onAppendFailed(
          tag,
          Failures.createOverloaded("cannot check the producer's new epoch yet: " + reason, 0));
    }
  }
}
