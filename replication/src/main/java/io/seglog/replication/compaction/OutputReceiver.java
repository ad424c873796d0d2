package io.seglog.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.WriteCompactedRequest;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.maintenance.ReplicaMaintenance;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StorageSettings;
import io.seglog.storage.StoredSegment;

/** Serves {@code WRITE_COMPACTED}. */
record OutputReceiver(DataLoopContext context, ReplicaMaintenance maintenance) {
  private static final int SMALL_OUTPUT_DIVISOR = 16;

  void handleWrite(RpcCall<WriteCompactedRequest, Empty> call) {
    WriteCompactedRequest request = call.getRequest();
    SegmentId segmentId = SegmentId.fromKey(request.getSegment());
    SegmentStore store = context.store();
    if (segmentId.epoch() >= 0
        || request.getStorageId() != context.identity().getStorageId()
        || !store.getHealth().acceptsBatches()) {
      call.sendFailure(
          ErrorCode.STORAGE_FAILED,
          "storageId=%d with health=%s cannot store segmentId=%s"
              .formatted(context.identity().getStorageId(), store.getHealth(), segmentId));
      return;
    }
    StoredSegment replica = openReplica(segmentId, request.getBaseOffset());
    if (!hasSpace(replica.getSizeBytes() + call.getAttachment().readableBytes())) {
      call.sendFailure(
          ErrorCode.DISK_FULL,
          "freeBytes=%d is too low for the output segmentId=%s"
              .formatted(store.getFreeBytes(), segmentId));
      return;
    }
    try {
      appendBatches(replica, call.getAttachment());
    } catch (MalformedDataException e) {
      call.sendFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage()));
      return;
    }
    if (request.hasEndOffset() && replica.getEndOffset() == request.getEndOffset()) {
      replica.markSealed(request.getEndOffset());
    }
    store.awaitDurability(result -> {
      if (replica.isDeleted()
          || replica.isDamaged()
          || (request.hasEndOffset() && replica.getEndOffset() != request.getEndOffset())) {
        call.sendFailure(
            ErrorCode.REPLICA_UNAVAILABLE,
            "segmentId=" + segmentId + " is deleted, damaged or incomplete");
      } else {
        call.sendResult(result);
      }
    });
  }

  /**
   * A store refuses new segments below twice its reserve, so an output stops half a reserve above
   * that. A small one continues, because it may free much more than it takes.
   */
  private boolean hasSpace(long outputBytes) {
    long reservedBytes = context.settings().getValue(StorageSettings.RESERVED_BYTES);
    return outputBytes <= reservedBytes / SMALL_OUTPUT_DIVISOR
        || context.store().getFreeBytes() - reservedBytes / 2 >= 2 * reservedBytes;
  }

  private StoredSegment openReplica(SegmentId segmentId, long baseOffset) {
    StoredSegment replica = context.store().findSegment(segmentId);
    if (replica == null) {
      replica = context.store().createSegment(segmentId, baseOffset);
      // The shard does not know the replicas of an output that is never committed.
      maintenance.reconcileReplica(segmentId);
    }
    return replica;
  }

  private static void appendBatches(StoredSegment replica, ByteBuf batches) {
    var batch = new BatchView();
    while (batches.isReadable()) {
      Frames.readVerifiedBatch(batches, batch);
      if (batch.getBaseOffset() != replica.getEndOffset() || batch.getOffsetCount() <= 0) {
        throw new MalformedDataException(
            "batch has baseOffset=%d; expected %d"
                .formatted(batch.getBaseOffset(), replica.getEndOffset()));
      }
      replica.appendBatch(batch);
    }
  }
}
