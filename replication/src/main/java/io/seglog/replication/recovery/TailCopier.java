package io.seglog.replication.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.WriteTailRequest;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import java.util.function.Consumer;

/** Copies the tail of one fenced segment between the local replica and other brokers. */
final class TailCopier {
  private final PeerContext context;
  private final LocalTails tails;
  private final TailTransfers transfers;
  private final SegmentId segmentId;
  private final long baseOffset;

  TailCopier(PeerContext context, LocalTails tails, SegmentId segmentId, long baseOffset) {
    this.context = context;
    this.tails = tails;
    transfers = tails.transfers;
    this.segmentId = segmentId;
    this.baseOffset = baseOffset;
  }

  /** Extends the local replica to at least {@code endOffset}. The copy may not be durable yet. */
  void pullTail(BrokerIdentity source, long endOffset, Consumer<Result<Empty>> callback) {
    long offset = Math.max(baseOffset, tails.getEndOffset(segmentId));
    if (offset >= endOffset) {
      callback.accept(Result.DONE);
      return;
    }
    readChunk(
        source,
        offset,
        result -> {
          Result<Empty> outcome =
              result.flatMap(batches -> tails.writeChunk(segmentId, baseOffset, batches));
          if (outcome.isFailure()) {
            callback.accept(outcome);
          } else {
            pullTail(source, endOffset, callback);
          }
        });
  }

  /**
   * Reads from the batch that contains {@code offset}. The buffer is valid only in the callback,
   * and counts toward the {@link TailTransfers} until the writes of the callback are durable.
   */
  void readChunk(BrokerIdentity source, long offset, Consumer<Result<ByteBuf>> callback) {
    Consumer<Result<ByteBuf>> completion =
        result -> {
          try {
            callback.accept(result);
          } finally {
            context.loop().store().awaitDurability(_ -> transfers.releaseSlot());
          }
        };
    transfers.acquireSlot(
        source.getBrokerId(),
        () -> requestChunk(source, offset, completion),
        failure -> callback.accept(Result.ofFailure(failure)));
  }

  private void requestChunk(
      BrokerIdentity source, long offset, Consumer<Result<ByteBuf>> callback) {
    if (context.isLocalBroker(source.getBrokerId())) {
      tails.readChunk(segmentId, offset, callback);
      return;
    }
    var request =
        ReadSegmentRequest.newBuilder().setSegment(segmentId.toKey()).setOffset(offset).build();
    context
        .requests()
        .callReplica(
            source.getBrokerId(),
            segmentId.rangeId(),
            PeerRequests.READ_TAIL,
            request,
            Unpooled.EMPTY_BUFFER,
            (result, batches) -> {
              if (result.isFailure()) {
                transfers.reportFailure(source.getBrokerId(), result.getFailure());
              }
              callback.accept(result.map(_ -> batches));
            });
  }

  /** Makes the disk of {@code target}, which ends at {@code offset}, reach {@code endOffset}. */
  void pushTail(
      BrokerIdentity target, long offset, long endOffset, Consumer<Result<Empty>> callback) {
    if (offset >= endOffset) {
      callback.accept(Result.DONE);
      return;
    }
    Consumer<Result<Long>> completion =
        result -> {
          if (result.isFailure()) {
            transfers.reportFailure(target.getBrokerId(), result.getFailure());
            transfers.releaseSlot();
            callback.accept(Result.ofFailure(result.getFailure()));
          } else {
            transfers.releaseSlot();
            pushTail(target, result.getValue(), endOffset, callback);
          }
        };
    transfers.acquireSlot(
        target.getBrokerId(),
        () ->
            tails.readChunk(
                segmentId,
                offset,
                Result.forwardFailure(
                    completion, batches -> sendChunk(target, batches, completion))),
        failure -> callback.accept(Result.ofFailure(failure)));
  }

  private void sendChunk(BrokerIdentity target, ByteBuf batches, Consumer<Result<Long>> callback) {
    var request =
        WriteTailRequest.newBuilder()
            .setSegment(segmentId.toKey())
            .setBaseOffset(baseOffset)
            .build();
    context
        .requests()
        .callReplica(
            target.getBrokerId(),
            segmentId.rangeId(),
            PeerRequests.WRITE_TAIL,
            request,
            batches,
            (result, _) -> {
              if (result.isSuccess()
                  && result.getValue().getBroker().getStorageId() != target.getStorageId()) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.REPLICA_UNAVAILABLE,
                        "brokerId=" + target.getBrokerId() + " has a new storage id"));
              } else {
                callback.accept(result.map(response -> response.getEndOffsets(0)));
              }
            });
  }
}
