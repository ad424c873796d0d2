package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.protocol.record.SparseBatchWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps transactions away from native consumers, which know nothing of them. They get the batches
 * of a range with transactions only by subscription, from a replica that knows the outcomes.
 */
public final class NativeBatches {
  private NativeBatches() {}

  /**
   * Returns {@code batches} as a subscriber at {@code offset} accepts them: an empty batch covers
   * the offsets of each control batch and of what it replaces. The result is {@code batches}, or on
   * the heap.
   */
  public static Result<ByteBuf> convertBatches(ByteBuf batches, long offset) {
    ByteBuf output = null;
    long nextOffset = offset;
    var batch = new BatchView();
    try {
      for (ByteBuf remaining = batches.slice();
          remaining.isReadable();
          nextOffset = batch.getEndOffset()) {
        Frames.readBatch(remaining, batch);
        ByteBuf replacement = createReplacement(batch, nextOffset);
        if (replacement != null) {
          if (output == null) {
            output = Unpooled.buffer().writeBytes(remaining, 0, batch.getStartIndex());
          }
          output.writeBytes(replacement);
        } else if (output != null) {
          batch.copyBytesTo(output);
        }
      }
    } catch (MalformedDataException | CodecUnavailableException e) {
      return Result.ofFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage()));
    }
    return Result.ofValue(output == null ? batches : output);
  }

  /**
   * Returns the {@code batches} that precede the first transactional one, and fails if there are
   * none. The consumer then subscribes again.
   */
  static Result<ByteBuf> takePlainPrefix(ByteBuf batches) {
    var batch = new BatchView();
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += batch.getSizeBytes()) {
      batch.wrapBuffer(batches, index);
      if (batch.isTransactional()) {
        return index > batches.readerIndex()
            ? Result.ofValue(batches.slice(batches.readerIndex(), index - batches.readerIndex()))
            : Result.ofFailure(
                ErrorCode.REPLICA_UNAVAILABLE,
                "only a subscription serves the transactional batch at baseOffset="
                    + batch.getBaseOffset());
      }
    }
    return Result.ofValue(batches);
  }

  private static @Nullable ByteBuf createReplacement(BatchView batch, long nextOffset) {
    if (batch.isControl()) {
      return SparseBatchWriter.createEmptyBatches(
          nextOffset, batch.getEndOffset(), batch.getLeaderEpoch());
    }
    // Compaction may have merged the batches that were pushed with later ones.
    boolean mayBeMerged =
        batch.getBaseOffset() < nextOffset && batch.getProducerId() == BatchView.NO_PRODUCER_ID;
    if (!mayBeMerged || !batch.hasValidChecksum()) {
      return null;
    }
    var writer =
        new SparseBatchWriter(nextOffset, batch.getLeaderEpoch(), BatchView.MAX_SIZE_BYTES);
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (cursor.getOffset() >= nextOffset) {
          writer.copyRecord(batch, cursor);
        }
      }
    }
    writer.closeBatches(batch.getEndOffset());
    return writer.takeBatches();
  }
}
