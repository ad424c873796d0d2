package io.seglog.runtime.system;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Lets a listener accept many connections in one loop iteration. By default, epoll accepts one,
 * because it compares the new descriptor with a byte count to decide whether more are waiting. A
 * busy loop then accepts more slowly than clients time out and reconnect.
 */
final class BatchAcceptPolicy extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MAX_ACCEPTS_PER_ITERATION = 128;

  BatchAcceptPolicy() {
    super(MAX_ACCEPTS_PER_ITERATION);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return 0;
      }

      @Override
      public boolean continueReading(
          UncheckedBooleanSupplier
              mayHaveMoreData) { // The base class stops unless bytes were read, and the NIO
        // listener reports none.
        lastBytesRead(1);
        return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
      }
    };
  }
}
