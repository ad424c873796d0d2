package io.seglog.storage.context;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seglog.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of equal buffers for the results of large reads, each of which is reused once its
 * last slice is released. Netty frees a chunk as soon as it is empty, so it would allocate and zero
 * new memory for almost every such read. Thread-safe.
 */
public final class ReadBufferPool {
  private static final int IDLE_TICK_COUNT = 10 * StoreLimits.TICKS_PER_SECOND;

  /** A result that fills less than this part of a buffer is allocated as usual. */
  private static final int MIN_USED_DIVISOR = 16;

  private final ByteBufAllocator allocator;
  private final int bufferBytes;
  private final int maxBufferCount;
  private final List<ByteBuf> buffers = new ArrayList<>();
  private int ticksSinceUse;

  public ReadBufferPool(ByteBufAllocator allocator, StoreLimits limits) {
    this.allocator = allocator;
    bufferBytes = limits.getReadBufferBytes();
    maxBufferCount = limits.getMaxReadBufferCount();
  }

  /**
   * Returns an empty buffer that is aligned for direct I/O and that the caller releases, or null if
   * all are in use or {@code expectedBytes} is small. Its capacity may be below that size.
   */
  public synchronized @Nullable ByteBuf tryAcquireBuffer(int expectedBytes) {
    if (expectedBytes < bufferBytes / MIN_USED_DIVISOR) {
      return null;
    }
    ticksSinceUse = 0;
    for (ByteBuf buffer : buffers) {
      if (buffer.refCnt() == 1) {
        return sliceAligned(buffer);
      }
    }
    if (buffers.size() == maxBufferCount) {
      return null;
    }
    int capacity = bufferBytes + Disk.BLOCK_SIZE_BYTES;
    buffers.add(allocator.buffer(capacity, capacity));
    return sliceAligned(buffers.getLast());
  }

  /** Returns an empty buffer for {@code sizeBytes}, from the pool if possible. */
  public ByteBuf allocateBuffer(int sizeBytes) {
    ByteBuf buffer = sizeBytes <= bufferBytes ? tryAcquireBuffer(sizeBytes) : null;
    return buffer != null ? buffer : allocator.buffer(sizeBytes);
  }

  /** Returns an empty, unpooled buffer like {@link #tryAcquireBuffer}, for {@code sizeBytes}. */
  public ByteBuf allocateAlignedBuffer(int sizeBytes) {
    int capacity = sizeBytes + Disk.BLOCK_SIZE_BYTES;
    ByteBuf buffer = allocator.buffer(capacity, capacity);
    ByteBuf slice = sliceAligned(buffer);
    buffer.release();
    return slice;
  }

  public int getBufferBytes() {
    return bufferBytes;
  }

  public synchronized long getAllocatedBytes() {
    return (long) buffers.size() * bufferBytes;
  }

  /** Frees the unused buffers of an idle pool. The others must continue to count. */
  public synchronized void handleTick() {
    if (++ticksSinceUse >= IDLE_TICK_COUNT) {
      ticksSinceUse = 0;
      buffers.removeIf(buffer -> buffer.refCnt() == 1 && buffer.release());
    }
  }

  public synchronized void close() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }

  private static ByteBuf sliceAligned(ByteBuf buffer) {
    // The JDK copies a heap buffer to aligned memory by itself.
    int misalignment =
        buffer.isDirect()
            ? buffer.nioBuffer(0, 1).slice().alignmentOffset(0, Disk.BLOCK_SIZE_BYTES)
            : 0;
    return buffer
        .retainedSlice(
            Disk.BLOCK_SIZE_BYTES - misalignment, buffer.capacity() - Disk.BLOCK_SIZE_BYTES)
        .clear();
  }
}
