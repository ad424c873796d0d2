package io.seglog.storage.context;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.seglog.runtime.disk.Disk;
import io.seglog.storage.format.Frame;
import java.nio.ByteBuffer;

/** Reusable memory for direct I/O, allocated on demand. Used by one thread at a time. */
public final class AlignedBuffer implements AutoCloseable {
  private static final int MAX_HEADROOM_BYTES = 256 << 10;

  private final ByteBufAllocator allocator;
  private final int alignmentBytes;
  private ByteBuf allocation = Unpooled.EMPTY_BUFFER;
  private ByteBuffer alignedView = ByteBuffer.allocate(0);

  public AlignedBuffer(ByteBufAllocator allocator) {
    this(allocator, Disk.BLOCK_SIZE_BYTES);
  }

  /** {@code alignmentBytes} is a power of two, and at least the block size. */
  public AlignedBuffer(ByteBufAllocator allocator, int alignmentBytes) {
    this.allocator = allocator;
    this.alignmentBytes = alignmentBytes;
  }

  /** Returns {@code sizeBytes}, rounded up to whole blocks, and invalidates earlier results. */
  public ByteBuffer reserveBytes(int sizeBytes) {
    int alignedBytes = Frame.alignToBlock(sizeBytes);
    if (alignedView.capacity() < alignedBytes) {
      close();
      int usableBytes = alignedBytes + Math.min(alignedBytes, MAX_HEADROOM_BYTES);
      int capacity = (Math.ceilDiv(usableBytes, alignmentBytes) + 1) * alignmentBytes;
      allocation = allocator.buffer(capacity, capacity);
      ByteBuffer view = allocation.nioBuffer(0, capacity);
      // The JDK copies a heap buffer to aligned memory by itself.
      alignedView = view.isDirect() ? view.alignedSlice(alignmentBytes) : view.slice();
    }
    return alignedView.slice(0, alignedBytes);
  }

  /** Frees the memory. The buffer stays usable. */
  @Override
  public void close() {
    allocation.release();
    allocation = Unpooled.EMPTY_BUFFER;
    alignedView = ByteBuffer.allocate(0);
  }
}
