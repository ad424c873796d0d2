package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.replication.ActiveReplicas;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.function.Consumer;

/** Reads a local replica, never beyond the published commit offset or the sealed end. */
final class LocalReplicaReader {
  private static final int MAX_READ_BYTES = 4 << 20;

  private final SegmentStore store;
  private final ActiveReplicas activeReplicas;
  private final ReplicaChecker checker;

  LocalReplicaReader(SegmentStore store, ActiveReplicas activeReplicas, ReplicaChecker checker) {
    this.store = store;
    this.activeReplicas = activeReplicas;
    this.checker = checker;
  }

  void readBatches(
      ReadSegmentRequest request, long maxQueueNanos, Consumer<Result<ByteBuf>> callback) {
    StoredSegment segment = store.findSegment(SegmentId.fromKey(request.getSegment()));
    if (segment == null) {
      callback.accept(createUnavailableResult(request));
    } else if (segment.getSealedEndOffset() == StoredSegment.NOT_SEALED
        && request.getOffset() >= getLimitOffset(segment)) {
      // This replica may have missed the seal.
      checker.checkReplica(
          segment.getSegmentId(),
          _ -> readCommittedBatches(segment, request, maxQueueNanos, callback));
    } else {
      readCommittedBatches(segment, request, maxQueueNanos, callback);
    }
  }

  private void readCommittedBatches(
      StoredSegment segment,
      ReadSegmentRequest request,
      long maxQueueNanos,
      Consumer<Result<ByteBuf>> callback) {
    long limitOffset = getLimitOffset(segment);
    int maxBytes = Math.clamp(request.getMaxBytes(), 1, MAX_READ_BYTES);
    if (request.getOffset() < segment.getBaseOffset() || request.getOffset() >= limitOffset) {
      callback.accept(createUnavailableResult(request));
    } else {
      long scanOffset =
          request.hasMinTimestamp() ? segment.findScanOffset(request.getMinTimestamp()) : 0;
      segment.readSharedBatches(
          Math.clamp(scanOffset, request.getOffset(), limitOffset - 1),
          limitOffset,
          maxBytes,
          maxQueueNanos,
          callback);
    }
  }

  private long getLimitOffset(StoredSegment segment) {
    long committedOffset =
        segment.getSealedEndOffset() != StoredSegment.NOT_SEALED
            ? segment.getSealedEndOffset()
            : activeReplicas.getPublishedCommitOffset(segment.getSegmentId());
    return Math.min(committedOffset, segment.getEndOffset());
  }

  private static Result<ByteBuf> createUnavailableResult(ReadSegmentRequest request) {
    return Result.ofFailure(
        ErrorCode.REPLICA_UNAVAILABLE,
        "this broker has no committed offset=%d of segment=%s"
            .formatted(request.getOffset(), SegmentId.fromKey(request.getSegment())));
  }
}
