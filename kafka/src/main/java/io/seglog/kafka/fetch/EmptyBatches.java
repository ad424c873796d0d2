package io.seglog.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;

/**
 * Keeps the batches that only cover removed or lost offsets away from Kafka clients. Some do not
 * advance over one, and kafka-go cannot parse two in a row.
 */
final class EmptyBatches {
  private EmptyBatches() {}

  static boolean hasOnlyEmptyBatches(ByteBuf batches) {
    return batches.isReadable() && countEmptyBytes(batches) == batches.readableBytes();
  }

  /** Leaves {@code read} with the batches that have records or, without any, with a gap batch. */
  static void removeEmptyBatches(PartitionRead read) {
    ByteBuf source = read.batches;
    int emptyBytes = countEmptyBytes(source);
    if (emptyBytes == 0) {
      return;
    }
    int keptBytes = source.readableBytes() - emptyBytes;
    read.batches = keptBytes == 0 ? Unpooled.EMPTY_BUFFER : source.alloc().buffer(keptBytes);
    var batch = new BatchView();
    for (ByteBuf remaining = source.slice(); remaining.isReadable(); ) {
      Frames.readBatch(remaining, batch);
      if (batch.getRecordCount() > 0) {
        batch.copyBytesTo(read.batches);
        read.nextOffset = batch.getEndOffset();
      }
    }
    if (keptBytes == 0) {
      read.gapBatch = Unpooled.buffer(batch.getSizeBytes());
      batch.copyBytesTo(read.gapBatch);
    }
    read.hasMore = read.nextOffset < read.endOffset;
    source.release();
  }

  private static int countEmptyBytes(ByteBuf batches) {
    var batch = new BatchView();
    int emptyBytes = 0;
    for (ByteBuf remaining = batches.slice(); remaining.isReadable(); ) {
      Frames.readBatch(remaining, batch);
      emptyBytes += batch.getRecordCount() == 0 ? batch.getSizeBytes() : 0;
    }
    return emptyBytes;
  }
}
