package io.seglog.replication.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.follower.FollowerReplicas;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Reads and extends local replicas of fenced segments, for local and remote recoveries. */
final class LocalTails {
  static final int CHUNK_BYTES = 512 << 10;

  final TailTransfers transfers;
  private final PeerContext context;
  private final FollowerReplicas followers;
  private final SegmentStore store;
  private final LongAdder copiedBatchCount;
  private final BatchView batch = new BatchView();

  LocalTails(PeerContext context, FollowerReplicas followers) {
    this.context = context;
    this.followers = followers;
    store = context.loop().store();
    transfers = new TailTransfers(context.loop());
    copiedBatchCount =
        context.registerCounter(
            "replication_tail_batches_copied", "Batches that recoveries added to local replicas.");
  }

  /** Returns the end offset of the local replica, durable or not, or -1 if there is none. */
  long getEndOffset(SegmentId segmentId) {
    StoredSegment stored = store.findSegment(segmentId);
    return stored == null ? -1 : stored.getEndOffset();
  }

  PeerRequests.FenceReply describeReplica(SegmentId segmentId) {
    StoredSegment stored = store.findSegment(segmentId);
    return new PeerRequests.FenceReply(
        context.loop().identity(),
        getEndOffset(segmentId),
        stored != null && stored.isDamaged(),
        /* provisional= */ false,
        context.loop().incarnationsSinceRestore());
  }

  void readChunk(SegmentId segmentId, long offset, Consumer<Result<ByteBuf>> callback) {
    StoredSegment stored = store.findSegment(segmentId);
    if (stored == null || offset < stored.getBaseOffset() || offset >= stored.getEndOffset()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.REPLICA_UNAVAILABLE,
              "replica of segmentId=%s does not hold offset=%d".formatted(segmentId, offset)));
    } else {
      stored.readBatches(offset, stored.getEndOffset(), CHUNK_BYTES, /* urgent= */ true, callback);
    }
  }

  /**
   * As {@link #writeChunk}, for the recovery of another broker. It adds no batch while too many are
   * unsynced, and that broker then continues at the end offset in the response.
   */
  Result<Empty> receiveChunk(SegmentId segmentId, long baseOffset, ByteBuf batches) {
    ByteBuf acceptedBatches = transfers.canReceiveChunk() ? batches : Unpooled.EMPTY_BUFFER;
    int sizeBytes = acceptedBatches.readableBytes();
    Result<Empty> result = writeChunk(segmentId, baseOffset, acceptedBatches);
    if (result.isSuccess()) {
      transfers.recordReceivedChunk(sizeBytes);
    }
    return result;
  }

  /**
   * Adds the batches that extend a fenced replica. Replicas are prefixes of one sequence, so
   * concurrent recoveries cannot conflict.
   */
  Result<Empty> writeChunk(SegmentId segmentId, long baseOffset, ByteBuf batches) {
    if (!store.acceptsRecoveredBatches()) {
      return Result.ofFailure(ErrorCode.STORAGE_FAILED, "store has health=" + store.getHealth());
    }
    StoredSegment stored = store.findSegment(segmentId);
    if (stored == null) {
      stored = store.createSegment(segmentId, baseOffset);
      followers.reportUnresolved(segmentId);
    }
    if (stored.isDamaged() || stored.getSealedEndOffset() != StoredSegment.NOT_SEALED) {
      return Result.ofFailure(
          ErrorCode.REPLICA_UNAVAILABLE,
          "replica of segmentId=" + segmentId + " is sealed or damaged");
    }
    while (batches.isReadable()) {
      Frames.readVerifiedBatch(batches, batch);
      if (batch.getBaseOffset() == stored.getEndOffset()) {
        followers.appendCopiedBatch(stored, batch);
        copiedBatchCount.increment();
      }
    }
    return Result.DONE;
  }
}
