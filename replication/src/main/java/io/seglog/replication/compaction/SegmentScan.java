package io.seglog.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.replication.read.AbortFilter;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.function.Consumer;

/** Reads one sealed segment at a limited rate, and processes each chunk while it reads the next. */
final class SegmentScan {
  /**
   * What a scan does with the batches that are not aborted. Only {@link #processBatch} runs on the
   * compaction thread.
   */
  interface Handler {
    /** Returns the next offset to read from {@code offset} on. No batch is being processed. */
    long skipOffsets(long offset);

    /**
     * Returns false if the handler's memory is full. It then gets the same batch again after {@link
     * #finishChunk}.
     */
    boolean processBatch(BatchView batch);

    /** Follows the batches of each chunk, and each batch that is not completed. */
    default void finishChunk(Consumer<Result<Empty>> callback) {
      callback.accept(Result.DONE);
    }
  }

  private final CompactionContext context;
  private final SegmentKey key;
  private final SegmentInfo segment;
  private final AbortFilter aborts;
  private final Handler handler;
  private final Consumer<Result<Empty>> callback;
  private ByteBuf nextChunk = Unpooled.EMPTY_BUFFER;
  private long nextOffset;

  SegmentScan(
      CompactionContext context,
      RangeId rangeId,
      SegmentInfo segment,
      AbortFilter aborts,
      Handler handler,
      Consumer<Result<Empty>> callback) {
    this.context = context;
    this.segment = segment;
    this.aborts = aborts;
    this.handler = handler;
    this.callback = callback;
    key = new SegmentId(rangeId, segment.getEpoch()).toKey();
    nextOffset = segment.getBaseOffset();
  }

  void runStep() {
    ByteBuf chunk = nextChunk;
    nextChunk = Unpooled.EMPTY_BUFFER;
    nextOffset = handler.skipOffsets(nextOffset);
    if (!chunk.isReadable() && nextOffset >= segment.getEndOffset()) {
      callback.accept(Result.DONE);
      return;
    }
    // Both must end before a failure is reported, because the next pass may then use the thread.
    FanOut.<Consumer<Consumer<Result<Empty>>>, Result<Empty>>collectValues(
        List.of(done -> processChunk(chunk, done), this::readChunk),
        Consumer::accept,
        results ->
            results.stream()
                .filter(Result::isFailure)
                .findFirst()
                .ifPresentOrElse(callback, this::runStep));
  }

  private void processChunk(ByteBuf chunk, Consumer<Result<Empty>> done) {
    context.runTask(
        () -> {
          var batch = new BatchView();
          while (chunk.isReadable()) {
            chunk.markReaderIndex();
            Frames.readVerifiedBatch(chunk, batch);
            if (!aborts.isAborted(batch) && !handler.processBatch(batch)) {
              chunk.resetReaderIndex();
              break;
            }
          }
        },
        Result.forwardFailure(
            done,
            _ ->
                handler.finishChunk(
                    chunk.isReadable()
                        ? Result.forwardFailure(done, _ -> processChunk(chunk, done))
                        : done)));
  }

  private void readChunk(Consumer<Result<Empty>> done) {
    if (nextOffset >= segment.getEndOffset()) {
      done.accept(Result.DONE);
      return;
    }
    var request =
        ReadSegmentRequest.newBuilder()
            .setSegment(key)
            .setOffset(nextOffset)
            .setMaxBytes(context.resources().getChunkBytes());
    context
        .reader()
        .readBatches(
            request.build(),
            segment.getReplicasList(),
            Result.forwardFailure(
                done,
                batches -> {
                  nextChunk = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches));
                  context.readBytes().add(nextChunk.readableBytes());
                  Result<Empty> result = advanceOffset();
                  long delayNanos = context.resources().chargeRead(nextChunk.readableBytes());
                  if (delayNanos == 0) {
                    done.accept(result);
                  } else {
                    context.getEventLoop().schedule(delayNanos, () -> done.accept(result));
                  }
                }));
  }

  /** The checksum does not cover a batch's base offset, which the output would make permanent. */
  private Result<Empty> advanceOffset() {
    var batch = new BatchView();
    ByteBuf batches = nextChunk.slice();
    try {
      do {
        boolean isFirst = batches.readerIndex() == 0;
        Frames.readBatch(batches, batch);
        if (batch.getBaseOffset() > nextOffset
            || batch.getBaseOffset() < (isFirst ? segment.getBaseOffset() : nextOffset)
            || batch.getEndOffset() <= nextOffset
            || batch.getEndOffset() > segment.getEndOffset()) {
          throw new MalformedDataException(
              "batch has baseOffset=%d; expected %d".formatted(batch.getBaseOffset(), nextOffset));
        }
        nextOffset = batch.getEndOffset();
      } while (batches.isReadable());
      return Result.DONE;
    } catch (MalformedDataException e) {
      return Result.ofFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage()));
    }
  }
}
