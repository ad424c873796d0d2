package io.seglog.runtime.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.nio.ByteBuffer;

/**
 * Bytes that a frame may include by reference, on any thread and for as long as its peer takes to
 * read them. Whoever adds a component guarantees that its bytes never change, and that the rest of
 * its allocation is either no larger than the component or part of a bounded pool.
 */
public final class SharedBuffer extends CompositeByteBuf {
  /** Fewer bytes are cheaper to copy. A frame of 4 MiB then stays below {@code IOV_MAX} parts. */
  public static final int MIN_REFERENCED_BYTES = 8 << 10;

  public SharedBuffer(ByteBufAllocator allocator) {
    super(allocator, /* direct= */ true, /* maxNumComponents= */ Integer.MAX_VALUE);
  }

  /** Returns whether a frame should include {@code buffer} by reference. */
  public static boolean isReferenceable(ByteBuf buffer) {
    return buffer instanceof SharedBuffer && buffer.readableBytes() >= MIN_REFERENCED_BYTES;
  }

  /**
   * Takes ownership of {@code frame}, and returns a frame that continues with the readable bytes of
   * {@code source}. It neither changes nor releases {@code source}.
   */
  public static ByteBuf appendToFrame(ByteBuf frame, ByteBuf source) {
    return isReferenceable(source)
        ? new SharedBuffer(frame.alloc()).addPart(frame).addPart(source.retain())
        : frame.writeBytes(source, source.readerIndex(), source.readableBytes());
  }

  /** Takes ownership of {@code part}, and appends its readable bytes. */
  public SharedBuffer addPart(ByteBuf part) {
    addFlattenedComponents(/* increaseWriterIndex= */ true, part);
    return this;
  }

  /** Unlike the superclass, supports several components, which a checksum of a batch needs. */
  @Override
  public ByteBuffer internalNioBuffer(int index, int length) {
    return nioBuffer(index, length);
  }
}
