package io.seglog.replication.recovery;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.record.SparseBatchWriter;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds an unpublished replacement of the local replica for an unclean seal. It takes each batch
 * from any replica that can read it, and covers the offsets that none can read with empty batches.
 *
 * <p>A replacement that may lack records is marked as damaged. Otherwise it would count toward a
 * clean seal if the unclean one were never applied. Repair removes the mark after the seal.
 */
final class UncleanRebuild {
  /** A replica, which may be damaged anywhere below {@code endOffset}. */
  record Source(BrokerIdentity replica, long endOffset) {}

  private final PeerContext context;
  private final SegmentStore store;
  private final TailCopier copier;
  private final List<Source> sources;
  private final Consumer<Result<StoredSegment>> callback;
  private final StoredSegment target;
  private final long maxEndOffset;
  private final BatchView batch = new BatchView();
  private long sealedEndOffset = StoredSegment.NOT_SEALED;

  /** The epoch of the last batch, which empty batches continue. */
  private int leaderEpoch;

  UncleanRebuild(
      PeerContext context,
      TailCopier copier,
      SegmentId segmentId,
      long baseOffset,
      List<Source> sources,
      Consumer<Result<StoredSegment>> callback) {
    this.context = context;
    this.copier = copier;
    this.sources = sources;
    this.callback = callback;
    store = context.loop().store();
    target = store.createReplacement(segmentId, baseOffset);
    maxEndOffset = sources.stream().mapToLong(Source::endOffset).max().orElseThrow();
    leaderEpoch = segmentId.epoch();
  }

  /** Returns the refusal of an unclean seal whose fence of {@code brokerId} has failed. */
  static Result<Source> createSourceFailure(int brokerId, Failure cause) {
    return Result.ofFailure(
        ErrorCode.REPLICA_UNAVAILABLE,
        "brokerId=%d may hold records of the segment, so it must answer. Start it; declare it lost only if its disk is gone for good: %s"
            .formatted(brokerId, Failures.formatFailure(cause)));
  }

  /** Fails unless the data directory of {@code replica} has answered the fence. */
  static Result<Source> createSource(
      BrokerIdentity replica, Result<PeerRequests.FenceReply> result, long maxEndOffset) {
    if (result.isFailure()) {
      return createSourceFailure(replica.getBrokerId(), result.getFailure());
    }
    PeerRequests.FenceReply reply = result.getValue();
    return reply.broker().getStorageId() == replica.getStorageId()
        ? Result.ofValue(new Source(reply.broker(), Math.min(reply.endOffset(), maxEndOffset)))
        : Result.ofFailure(
            ErrorCode.REPLICA_UNAVAILABLE,
            "the previous data directory of brokerId=%d may hold records of the segment. Mount it; declare it lost only if it is gone for good"
                .formatted(replica.getBrokerId()));
  }

  /** Starts instead of {@link #copyNextChunk}, and yields a complete replica without the mark. */
  void copySealedSegment(SegmentInfo segment) {
    sealedEndOffset = segment.getEndOffset();
    leaderEpoch = Segments.getFirstEpoch(segment);
    copyNextChunk();
  }

  void copyNextChunk() {
    long offset = target.getEndOffset();
    if (target.isDeleted() || !context.isStoreWritable()) {
      failRebuild(
          Failures.create(
              ErrorCode.RANGE_UNAVAILABLE,
              "the rebuilt replica is deleted, or its store has health=" + store.getHealth()));
    } else if (offset >= maxEndOffset) {
      completeRebuild();
    } else if (store.isBacklogged()) {
      store.awaitDurability(_ -> context.getEventLoop().execute(this::copyNextChunk));
    } else {
      searchBatch(offset);
    }
  }

  /** Continues with the first batch from {@code offset} that any source can read. */
  private void searchBatch(long offset) {
    if (offset >= maxEndOffset) {
      completeRebuild();
    } else {
      readAnySource(0, offset, maxEndOffset);
    }
  }

  /**
   * Only damage on every source that covers {@code offset} makes it lost; other errors fail. The
   * sources before {@code index} can read nothing in [offset, damageEndOffset).
   */
  private void readAnySource(int index, long offset, long damageEndOffset) {
    if (index == sources.size()) {
      searchBatch(damageEndOffset);
    } else if (offset >= sources.get(index).endOffset()) {
      readAnySource(index + 1, offset, damageEndOffset);
    } else {
      Consumer<Result<ByteBuf>> onResult =
          result -> {
            if (result.isSuccess()) {
              Frames.readVerifiedBatch(result.getValue().duplicate(), batch);
              if (batch.getRecordCount() == 0) {
                // An earlier rebuild may have written it without a source that is readable now.
                readAnySource(index + 1, offset, Math.min(batch.getEndOffset(), damageEndOffset));
              } else {
                coverLostOffsets(batch.getBaseOffset());
                appendBatches(result.getValue().duplicate());
                copyNextChunk();
              }
            } else if (result.hasErrorCode(ErrorCode.DATA_DAMAGED)) {
              readAnySource(
                  index + 1,
                  offset,
                  Math.clamp(
                      result.getFailure().getDamageEndOffset(), offset + 1, damageEndOffset));
            } else {
              failRebuild(result.getFailure());
            }
          };
      // A cached read completes inline, so a direct call would recurse once per read.
      context
          .getEventLoop()
          .execute(() -> copier.readChunk(sources.get(index).replica(), offset, onResult));
    }
  }

  private void completeRebuild() {
    if (sealedEndOffset != StoredSegment.NOT_SEALED) {
      coverLostOffsets(sealedEndOffset);
      target.markSealed(sealedEndOffset);
    }
    callback.accept(Result.ofValue(target));
  }

  private void coverLostOffsets(long readableOffset) {
    if (target.getEndOffset() < readableOffset && !target.isDeleted()) {
      if (sealedEndOffset == StoredSegment.NOT_SEALED) {
        store.markDamaged(target);
      }
      ByteBuf batches =
          SparseBatchWriter.createEmptyBatches(target.getEndOffset(), readableOffset, leaderEpoch);
      while (batches.isReadable()) {
        Frames.readVerifiedBatch(batches, batch);
        target.appendBatch(batch);
      }
    }
  }

  /** Stops at an empty batch, and at the uncommitted suffix of a sealed replica. */
  private void appendBatches(ByteBuf batches) {
    while (batches.isReadable() && target.getEndOffset() < maxEndOffset) {
      Frames.readVerifiedBatch(batches, batch);
      if (batch.getBaseOffset() == target.getEndOffset() && batch.getRecordCount() > 0) {
        target.appendBatch(batch);
        leaderEpoch = batch.getLeaderEpoch();
      }
    }
  }

  private void failRebuild(Failure failure) {
    if (!target.isDeleted()) {
      store.deleteSegment(target);
    }
    callback.accept(Result.ofFailure(failure));
  }
}
