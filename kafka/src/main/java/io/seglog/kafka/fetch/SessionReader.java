package io.seglog.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.replication.read.UncachedReadQueue;
import java.util.Collections;
import java.util.List;

/** Reads for one fetch session on one data loop, and bounds the session's uncached reads there. */
final class SessionReader {
  private static final int EXPECTED_READ_BYTES = 2 << 10;

  private final AdapterContext context;
  private final RangeServices loop;
  private final UncachedReadQueue<RangeCursor> uncachedReads = new UncachedReadQueue<>();
  private ByteBuf cachedReadBuffer = Unpooled.EMPTY_BUFFER;

  SessionReader(AdapterContext context, RangeServices loop) {
    this.context = context;
    this.loop = loop;
  }

  /** Called on the connection's loop, where {@code callback} runs once the reads have results. */
  void submitReads(List<PartitionRead> reads, int maxBytes, Runnable callback) {
    context.runOnLoop(
        loop,
        () -> {
          performReads(reads, maxBytes);
          notifySession(callback);
        });
  }

  /** Called on the connection's loop. */
  void closeCursor(RangeCursor cursor) {
    context.runOnLoop(
        loop,
        () -> {
          uncachedReads.removeReader(cursor);
          cursor.close();
          wakeWaitingCursors();
        });
  }

  /** Called on the connection's loop. */
  void checkLeadership(RangeCursor cursor) {
    context.runOnLoop(loop, cursor::checkLeadership);
  }

  RangeServices getLoop() {
    return loop;
  }

  /** Returns the buffer to which all cached reads of the running task append. */
  ByteBuf getCachedReadBuffer() {
    return cachedReadBuffer;
  }

  void notifySession(Runnable listener) {
    context.returnFromLoop(loop, listener);
  }

  UncachedReadQueue<RangeCursor> getUncachedReads() {
    return uncachedReads;
  }

  void wakeWaitingCursors() {
    uncachedReads.wakeReaders(() -> true, RangeCursor::notifyChange);
  }

  private void performReads(List<PartitionRead> reads, int maxBytes) {
    int remainingBytes = maxBytes;
    int servedCount = 0;
    cachedReadBuffer =
        loop.context()
            .environment()
            .allocator()
            .buffer(Math.min(maxBytes / EXPECTED_READ_BYTES, reads.size()) * EXPECTED_READ_BYTES);
    for (PartitionRead read : reads) {
      servedCount += remainingBytes > 0 ? 1 : 0;
      read.cursor.performRead(read, Math.min(read.maxBytes, remainingBytes));
      remainingBytes -= read.batches.readableBytes();
    }
    cachedReadBuffer.release();
    cachedReadBuffer = Unpooled.EMPTY_BUFFER;
    // Partitions become ready again in this order, so those beyond maxBytes are served first.
    Collections.rotate(reads, -servedCount);
    wakeWaitingCursors();
  }
}
