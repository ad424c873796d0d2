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

  /** Smaller results are not worth the task that reports their arrival. */
  private static final int MIN_COUNTED_TRANSFER_BYTES = 16 << 10;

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
          if (context.isLocal(loop)) {
            performReads(reads, maxBytes);
            callback.run();
          } else {
            loop.readMemory()
                .submitReads(() -> transferResults(performReads(reads, maxBytes), callback));
          }
        });
  }

  private void transferResults(int sizeBytes, Runnable callback) {
    if (sizeBytes < MIN_COUNTED_TRANSFER_BYTES) {
      notifySession(callback);
      return;
    }
    loop.readMemory().beginTransfer(sizeBytes);
    notifySession(() -> {
      callback.run();
      loop.getEventLoop().execute(() -> loop.readMemory().endTransfer(sizeBytes));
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

  boolean mayStartUncachedRead() {
    return !uncachedReads.hasReservedReads() || !loop.readMemory().isUnderPressure();
  }

  void wakeWaitingCursors() {
    uncachedReads.wakeReaders(this::mayStartUncachedRead, RangeCursor::notifyChange);
  }

  /** Returns the size of all results. */
  private int performReads(List<PartitionRead> reads, int maxBytes) {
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
    return maxBytes - remainingBytes;
  }
}
