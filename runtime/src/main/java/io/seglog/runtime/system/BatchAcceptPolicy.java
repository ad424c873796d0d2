package io.seglog.runtime.system;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets a listener accept many connections in one loop iteration. By default, epoll accepts one,
 * because it compares the new descriptor with a byte count to decide whether more are waiting. A
 * busy loop then accepts more slowly than clients time out and reconnect.
 *
 * <p>The batch shrinks while iterations are long. A loop that serves a batch sends no heartbeat, so
 * its followers would take over, and all of its new clients would connect once more.
 */
final class BatchAcceptPolicy extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MIN_BATCH_SIZE = 32;
  private static final int MAX_BATCH_SIZE = 512;
  private static final double MAX_GROWTH_FACTOR = 1.5;

  /**
   * A fifth of the default failure timeout. The work of a batch spreads over several iterations.
   */
  private static final long TARGET_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoTime;
  private long batchStartNanos;

  BatchAcceptPolicy(LongSupplier nanoTime) {
    super(MIN_BATCH_SIZE);
    this.nanoTime = nanoTime;
    batchStartNanos = nanoTime.getAsLong() - 2 * TARGET_ITERATION_NANOS;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public void reset(ChannelConfig config) {
        resizeBatch();
        super.reset(config);
      }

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

  /** A pause between two connections counts as a long iteration, so each burst starts slowly. */
  private void resizeBatch() {
    long nowNanos = nanoTime.getAsLong();
    double factor = (double) TARGET_ITERATION_NANOS / Math.max(1, nowNanos - batchStartNanos);
    batchStartNanos = nowNanos;
    long batchSize = Math.round(maxMessagesPerRead() * Math.min(factor, MAX_GROWTH_FACTOR));
    maxMessagesPerRead(Math.clamp(batchSize, MIN_BATCH_SIZE, MAX_BATCH_SIZE));
  }
}
