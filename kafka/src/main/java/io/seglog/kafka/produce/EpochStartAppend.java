package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
import org.apache.kafka.common.protocol.Errors;

/**
 * Appends the first batch of a producer's new epoch, unless an earlier epoch may have stored it.
 *
 * <p>After a timeout, Kafka's producers give new sequence numbers to batches whose outcome they do
 * not know. Such a batch cannot be told from a new one with equal records. Storing it could
 * duplicate records, and acknowledging it could lose them, so it fails without being stored.
 * Confined to the loop that owns the range.
 */
final class EpochStartAppend implements AppendListener {
  /** Clients do not retry this error, and it does not say whether the records are stored. */
  static final Errors POSSIBLE_DUPLICATE_ERROR = Errors.UNKNOWN_SERVER_ERROR;

  static final Failure POSSIBLE_DUPLICATE =
      Failures.create(
          ErrorCode.OUTCOME_UNKNOWN,
          "the outcome is unknown: the producer restarted its sequence with a batch that an earlier"
              + " attempt may have stored, so it was not stored again");

  private final RangeServices owner;
  private final RangeId rangeId;
  private final BatchView batch = new BatchView();
  private final OffsetInterval completedOffsets;
  private final AppendListener listener;

  /** The base offset of the producer's newest batch that a finished search has covered. */
  private long searchedOffset = -1;

  EpochStartAppend(
      RangeServices owner,
      RangeId rangeId,
      ByteBuf batchBytes,
      OffsetInterval completedOffsets,
      AppendListener listener) {
    this.owner = owner;
    this.rangeId = rangeId;
    this.completedOffsets = completedOffsets;
    this.listener = listener;
    batch.wrapBuffer(Unpooled.copiedBuffer(batchBytes), 0);
  }

  void appendBatch(int tag) {
    owner.leaders().appendBatch(rangeId, batch, this, tag);
  }

  @Override
  public boolean admitNewEpoch(int tag, LeaderRange range, long[] retainedOffsets) {
    long newestOffset = retainedOffsets[retainedOffsets.length - 1];
    // A delayed batch of the previous epoch may have been stored during the search.
    if (newestOffset == searchedOffset) {
      return true;
    }
    if (newestOffset >= range.getCommitOffset()) {
      reportSearchFailure(tag, "its last batch is not committed");
    } else {
      var search =
          new DuplicateSearch(
              owner.getEventLoop(),
              owner.reader(),
              range,
              batch,
              retainedOffsets,
              completedOffsets);
      owner
          .getEventLoop()
          .execute(() -> search.findCopy(found -> handleSearchResult(tag, newestOffset, found)));
    }
    return false;
  }

  @Override
  public boolean mayAwaitSegment(int tag) {
    return listener.mayAwaitSegment(tag);
  }

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    listener.onAppendCommitted(tag, baseOffset, range);
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    listener.onAppendFailed(tag, failure);
  }

  private void handleSearchResult(int tag, long newestOffset, Result<Boolean> found) {
    if (found.isFailure()) {
      reportSearchFailure(tag, found.getFailure().getMessage());
    } else if (found.getValue()) {
      onAppendFailed(tag, POSSIBLE_DUPLICATE);
    } else {
      searchedOffset = newestOffset;
      appendBatch(tag);
    }
  }

  private void reportSearchFailure(int tag, String reason) {
    onAppendFailed(
        tag,
        Failures.create(
            ErrorCode.RANGE_UNAVAILABLE, "cannot read the producer's previous epoch: " + reason));
  }
}
