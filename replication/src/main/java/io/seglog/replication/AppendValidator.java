package io.seglog.replication;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchValidator;
import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.RateLimiter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Validates the batches of one connection, and limits the decompression that they cause. A batch of
 * 2 KiB can expand to 64 MiB, so one frame could otherwise occupy an event loop for minutes.
 */
public final class AppendValidator {
  /** Only the bytes beyond this compression ratio count toward the rate. */
  private static final long UNMETERED_RATIO = 32;

  private static final long METERED_BYTES_PER_SECOND = 256 << 20;
  private static final int BURST_MILLIS = 250;

  private final BatchValidator validator = new BatchValidator();
  private final RateLimiter limiter;
  private boolean throttled;

  public AppendValidator(Clock clock) {
    limiter =
        new RateLimiter(
            clock, (double) METERED_BYTES_PER_SECOND, TimeUnit.MILLISECONDS.toNanos(BURST_MILLIS));
  }

  /** As {@link BatchValidator#validateBatch}, or {@code OVERLOADED} while the rate is exceeded. */
  public @Nullable Failure validateBatch(ByteBuf buffer, int startIndex, int sizeBytes) {
    if (throttled && limiter.takeTokens(0) > 0) {
      return Failures.createOverloaded(
          "batches with a compression ratio above %d exceed %d decompressed bytes per second"
              .formatted(UNMETERED_RATIO, METERED_BYTES_PER_SECOND),
          BURST_MILLIS);
    }
    long initialBytes = validator.getTotalDecompressedBytes();
    Failure failure = validator.validateBatch(buffer, startIndex, sizeBytes);
    long meteredBytes =
        validator.getTotalDecompressedBytes() - initialBytes - UNMETERED_RATIO * sizeBytes;
    throttled = meteredBytes > 0 && limiter.takeTokens(meteredBytes) > 0;
    return failure;
  }
}
