package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import org.jspecify.annotations.Nullable;

/**
 * Writes the append time of a batch into each of its records, for the consumers of release 0.1,
 * which ignore the batch's attribute. Every other reader sees the same records as before.
 */
public final class AppendTimeEncoder {
  /** A read ends with the batch that takes its records, uncompressed, to this size. */
  private static final int MAX_READ_RECORD_BYTES = 1 << 20;

  /** The memory of a response is reserved by its stored size. */
  private static final int MAX_GROWTH_FACTOR = 4;

  private final ByteBuf output = Unpooled.buffer();
  private long recordBytes;

  private AppendTimeEncoder() {}

  /** Every later release sends a client key. */
  public static boolean isNeededBy(Hello hello) {
    return hello.getClientKey() == 0 && !hello.hasBroker();
  }

  /** Returns {@code batches} if none has an append time, and otherwise a copy of one or more. */
  public static Result<ByteBuf> encodeBatches(ByteBuf batches) {
    try {
      return hasAppendTime(batches)
          ? new AppendTimeEncoder().copyBatches(batches.slice())
          : Result.ofValue(batches);
    } catch (MalformedDataException | CodecUnavailableException e) {
      return Result.ofFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage()));
    }
  }

  public static boolean hasAppendTime(ByteBuf batches) {
    var batch = new BatchView();
    for (ByteBuf remaining = batches.slice(); remaining.isReadable(); ) {
      Frames.readBatch(remaining, batch);
      if (batch.hasAppendTime()) {
        return true;
      }
    }
    return false;
  }

  private Result<ByteBuf> copyBatches(ByteBuf batches) {
    var batch = new BatchView();
    while (batches.isReadable() && recordBytes < MAX_READ_RECORD_BYTES) {
      // The copy gets a new checksum, which must not hide damage.
      Frames.readVerifiedBatch(batches, batch);
      BatchView copy = batch.hasAppendTime() ? encodeBatch(batch) : batch;
      if (copy == null) {
        break;
      }
      copy.copyBytesTo(output);
    }
    return output.isReadable()
        ? Result.ofValue(output)
        : Result.ofFailure(
            ErrorCode.UNSUPPORTED,
            "the LogAppendTime batch at baseOffset=%d needs a client of release 0.2 or later"
                .formatted(batch.getBaseOffset()));
  }

  /** Returns null if the copy would take too much memory. */
  private @Nullable BatchView encodeBatch(BatchView batch) {
    var builder = new BatchBuilder(batch.getSizeBytes());
    try (var cursor = new RecordCursor()) {
      for (cursor.openBatch(batch); cursor.nextRecord(); ) {
        if (builder.getSizeBytes() + cursor.getEncodedContentBytes() > BatchView.MAX_SIZE_BYTES) {
          return null;
        }
        builder.copyRecord(
            cursor, cursor.getTimestamp(), (int) (cursor.getOffset() - batch.getBaseOffset()));
      }
    }
    recordBytes += builder.getSizeBytes();
    builder.compressRecords(Compression.fromAttributes(batch.getAttributes()));
    if (builder.getSizeBytes() > MAX_GROWTH_FACTOR * batch.getSizeBytes()) {
      return null;
    }
    var copy = new BatchView();
    copy.wrapBuffer(
        builder.buildBatch(
            batch.getProducerId(),
            batch.getProducerEpoch(),
            batch.getBaseSequence(),
            batch.getOffsetCount()),
        0);
    copy.assignOffset(batch.getBaseOffset(), batch.getLeaderEpoch());
    copy.setAppendTime(batch.getMaxTimestamp());
    return copy;
  }
}
