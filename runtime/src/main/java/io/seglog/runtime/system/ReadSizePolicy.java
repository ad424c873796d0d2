package io.seglog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.BooleanSupplier;

/**
 * Sizes the reads of one connection. A paused connection retains its last read, so reads are small
 * while {@link ConnectionMemory} is under pressure.
 */
@SuppressWarnings("deprecation") // Netty's newHandle returns the deprecated Handle.
final class ReadSizePolicy extends AdaptiveRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int MAX_READ_BYTES_UNDER_PRESSURE = 8 << 10;

  private final BooleanSupplier isUnderMemoryPressure;

  ReadSizePolicy(BooleanSupplier isUnderMemoryPressure) {
    super(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES);
    this.isUnderMemoryPressure = isUnderMemoryPressure;
  }

  @Override
  public Handle newHandle() {
    return new LimitedHandle(super.newHandle());
  }

  private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
    LimitedHandle(Handle adaptiveHandle) {
      super(adaptiveHandle);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return guess() > MAX_READ_BYTES_UNDER_PRESSURE && isUnderMemoryPressure.getAsBoolean()
          ? allocator.ioBuffer(MAX_READ_BYTES_UNDER_PRESSURE)
          : super.allocate(allocator);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMoreData);
    }
  }
}
