package io.seglog.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.CommitCompaction;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.WriteCompactedRequest;
import io.seglog.protocol.record.SparseBatchWriter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Writes the survivors of adjacent segments to three new replicas. */
final class OutputSegment implements SegmentScan.Handler {
  private static final int MAX_BATCH_BYTES = 64 << 10;

  /** The size, before compression, up to which a compressed batch is not split. */
  private static final int UNSPLIT_CHUNK_COUNT = 4;

  private final CompactionContext context;
  private final SegmentId segmentId;
  private final SegmentInfo firstInput;
  private final List<Member> replicas;
  private final RecordSelector selector;
  private final SparseBatchWriter writer;

  OutputSegment(
      CompactionContext context,
      SegmentId segmentId,
      SegmentInfo firstInput,
      List<Member> replicas,
      RecordSelector selector) {
    this.context = context;
    this.segmentId = segmentId;
    this.firstInput = firstInput;
    this.replicas = replicas;
    this.selector = selector;
    writer =
        new SparseBatchWriter(
            firstInput.getBaseOffset(),
            Segments.getFirstEpoch(firstInput),
            Math.min(MAX_BATCH_BYTES, context.resources().getChunkBytes()),
            UNSPLIT_CHUNK_COUNT * context.resources().getChunkBytes());
  }

  @Override
  public long skipOffsets(long offset) {
    return selector.findCandidateOffset(offset);
  }

  @Override
  public boolean processBatch(BatchView batch) {
    return selector.copySurvivors(batch, writer, context.resources().getChunkBytes());
  }

  @Override
  public void finishChunk(Consumer<Result<Empty>> callback) {
    if (writer.getPendingBytes() < context.resources().getChunkBytes()) {
      callback.accept(Result.DONE);
    } else {
      writeBatches(writer.takeBatches(), OptionalLong.empty(), callback);
    }
  }

  SegmentInfo getFirstInput() {
    return firstInput;
  }

  long getSizeBytes() {
    return writer.getSizeBytes();
  }

  /** Writes the remaining batches, and returns the command that replaces the inputs. */
  void finishOutput(SegmentInfo lastInput, Consumer<Result<CommitCompaction.Builder>> callback) {
    long endOffset = lastInput.getEndOffset();
    context.runTask(
        () -> writer.closeBatches(endOffset),
        Result.forwardFailure(
            callback,
            _ ->
                writeBatches(
                    writer.takeBatches(),
                    OptionalLong.of(endOffset),
                    result -> callback.accept(result.map(_ -> createCommit(lastInput))))));
  }

  private CommitCompaction.Builder createCommit(SegmentInfo lastInput) {
    return CommitCompaction.newBuilder()
        .setRange(segmentId.rangeId().toKey())
        .setOutputEpoch(segmentId.epoch())
        .setFirstInputEpoch(firstInput.getEpoch())
        .setLastInputEpoch(lastInput.getEpoch())
        .setSizeBytes(writer.getSizeBytes())
        .setMaxTimestamp(writer.getMaxTimestamp())
        .addAllReplicas(replicas.stream().map(Member::identity).toList());
  }

  /** Keeps each request within the frame limit, also if it has a batch of the maximum size. */
  private void writeBatches(
      ByteBuf batches, OptionalLong endOffset, Consumer<Result<Empty>> callback) {
    int startIndex = batches.readerIndex();
    var batch = new BatchView();
    while (batches.isReadable()
        && batches.readerIndex() - startIndex < 2 * context.resources().getChunkBytes()) {
      Frames.readBatch(batches, batch);
    }
    ByteBuf attachment = batches.slice(startIndex, batches.readerIndex() - startIndex);
    var request =
        WriteCompactedRequest.newBuilder()
            .setSegment(segmentId.toKey())
            .setBaseOffset(firstInput.getBaseOffset());
    if (!batches.isReadable()) {
      endOffset.ifPresent(request::setEndOffset);
    }
    FanOut.<Member, Empty>collectResults(
        replicas,
        (replica, done) ->
            context
                .loop()
                .rpc()
                .getPooledChannel(Endpoint.ofRange(replica.info(), segmentId.rangeId()))
                .call(
                    ReplicaMethods.WRITE_COMPACTED,
                    request.setStorageId(replica.identity().getStorageId()).build(),
                    attachment.slice(),
                    CompactionContext.TIMEOUT_NANOS,
                    (result, _) -> {
                      if (result.isFailure()) {
                        context.avoidBroker(replica.getBrokerId());
                      }
                      done.accept(result);
                    }),
        Result.forwardFailure(
            callback,
            _ -> {
              if (batches.isReadable()) {
                writeBatches(batches, endOffset, callback);
              } else {
                callback.accept(Result.DONE);
              }
            }));
  }
}
