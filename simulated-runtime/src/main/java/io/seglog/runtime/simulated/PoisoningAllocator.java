package io.seglog.runtime.simulated;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/**
 * Overwrites released memory, which exposes a use after release. All buffers are on the heap, so
 * the garbage collector reclaims those of a killed process.
 */
final class PoisoningAllocator extends AbstractByteBufAllocator {
  static final PoisoningAllocator INSTANCE = new PoisoningAllocator();

  private static final byte POISON = (byte) 0xdb;

  private long usedBytes;

  /** Returns the capacity of the buffers that are not released. */
  long getUsedBytes() {
    return usedBytes;
  }

  static void poisonBytes(byte[] bytes) {
    Arrays.fill(bytes, POISON);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected byte[] allocateArray(int sizeBytes) {
        usedBytes += sizeBytes;
        return new byte[sizeBytes];
      }

      @Override
      protected void freeArray(byte[] array) {
        usedBytes -= array.length;
        poisonBytes(array);
      }
    };
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }
}
