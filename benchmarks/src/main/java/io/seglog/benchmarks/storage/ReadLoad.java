package io.seglog.benchmarks.storage;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.storage.StoredSegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Reads and verifies whole segments of one store, several at a time, as catch-up and repair do. */
final class ReadLoad {
  private static final int READ_BYTES = 1 << 20;

  private final Deque<StoredSegment> segments;
  private final Consumer<Long> callback;
  private final BatchView batch = new BatchView();
  private int runningReaderCount;
  private long readBytes;

  /** {@code callback} gets the total size of {@code segments}, none of which may be empty. */
  ReadLoad(List<StoredSegment> segments, Consumer<Long> callback) {
    this.segments = new ArrayDeque<>(segments);
    this.callback = callback;
  }

  void startLoad(int readerCount) {
    runningReaderCount = readerCount;
    for (int i = 0; i < readerCount; i++) {
      readNextSegment();
    }
  }

  private void readNextSegment() {
    StoredSegment segment = segments.poll();
    if (segment != null) {
      readFromOffset(segment, segment.getBaseOffset());
    } else if (--runningReaderCount == 0) {
      callback.accept(readBytes);
    }
  }

  private void readFromOffset(StoredSegment segment, long offset) {
    if (offset == segment.getEndOffset()) {
      readNextSegment();
    } else {
      segment.readBatches(
          offset,
          segment.getEndOffset(),
          READ_BYTES,
          result -> readFromOffset(segment, verifyBatches(result.getValue(), offset)));
    }
  }

  private long verifyBatches(ByteBuf batches, long offset) {
    readBytes += batches.readableBytes();
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += batch.getSizeBytes()) {
      batch.wrapBuffer(batches, index);
      if (batch.getBaseOffset() != offset || !batch.hasValidChecksum()) {
        throw new AssertionError("the batch at offset=" + offset + " is incorrect");
      }
      offset = batch.getEndOffset();
    }
    return offset;
  }
}
