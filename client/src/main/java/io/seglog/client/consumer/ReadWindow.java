package io.seglog.client.consumer;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes of a consumer's unanswered catch-up reads to what its network delivers well
 * within their timeout. The response to a read that has timed out still uses the network, and is
 * then discarded, so a longer queue would end with every response being late. A read counts with
 * its {@code maxBytes} throughout.
 *
 * <p>No window makes a response smaller than one batch, so the timeout adapts too.
 */
final class ReadWindow {
  private static final int MIN_WINDOW_BYTES = 16 << 10;
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The window grows up to the bytes that arrive in this time. */
  private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A slower response shrinks the window. Slow disks and long round trips stay below this. */
  private static final long MAX_LATENCY_NANOS = MIN_TIMEOUT_NANOS / 2;

  /** An unanswered read, with the time and the state of the window when it was sent. */
  record Read(
      int maxBytes,
      long sendNanos,
      long initialAnsweredBytes,
      long timeoutNanos,
      boolean followsTimeout) {}

  private final Clock clock;
  private final long maxWindowBytes;
  private long windowBytes;
  private long inFlightBytes;
  private long answeredBytes;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private boolean timedOutSinceResponse;

  ReadWindow(Clock clock, int bufferBytes) {
    this.clock = clock;
    // Until a read is late, only bufferBytes limits the reads.
    maxWindowBytes = 2L * Math.max(bufferBytes, MIN_WINDOW_BYTES);
    windowBytes = maxWindowBytes;
  }

  boolean isFull() {
    return inFlightBytes >= windowBytes;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /** Shortens a read that repeats or continues another one, and so does not wait for the window. */
  int limitReadBytes(int maxBytes) {
    return (int) Math.min(maxBytes, Math.max(MIN_WINDOW_BYTES, windowBytes - inFlightBytes));
  }

  Read beginRead(int maxBytes) {
    inFlightBytes += maxBytes;
    return new Read(
        maxBytes, clock.getNanoTime(), answeredBytes, timeoutNanos, timedOutSinceResponse);
  }

  void endRead(Read read, Result<?> result) {
    if (result.isSuccess()) {
      answeredBytes += read.maxBytes();
      adaptToLatency(read);
    } else if (Failures.isOutcomeUnknown(result.getFailure())) {
      // The read timed out or lost its connection, which a slow response also causes.
      setWindowBytes(Math.min(windowBytes, inFlightBytes) / 2);
    }
    inFlightBytes -= read.maxBytes();
    adaptTimeout(read, result.isSuccess());
  }

  /** One timeout may be the replica's fault, so only that of a later read doubles the limit. */
  private void adaptTimeout(Read read, boolean answered) {
    long latencyNanos = clock.getNanoTime() - read.sendNanos();
    if (answered) {
      timedOutSinceResponse = false;
      timeoutNanos =
          Math.clamp(4 * latencyNanos, Math.max(MIN_TIMEOUT_NANOS, timeoutNanos / 2), timeoutNanos);
    } else if (latencyNanos >= read.timeoutNanos()) {
      timedOutSinceResponse = true;
      if (read.followsTimeout() && answeredBytes == read.initialAnsweredBytes()) {
        timeoutNanos = Math.clamp(2 * read.timeoutNanos(), timeoutNanos, MAX_TIMEOUT_NANOS);
      }
    }
  }

  private void adaptToLatency(Read read) {
    long latencyNanos = Math.max(1, clock.getNanoTime() - read.sendNanos());
    double bytesPerNano = (double) (answeredBytes - read.initialAnsweredBytes()) / latencyNanos;
    long targetBytes = (long) (bytesPerNano * TARGET_LATENCY_NANOS);
    if (targetBytes > windowBytes) {
      setWindowBytes(Math.min(targetBytes, windowBytes + read.maxBytes()));
    } else if (latencyNanos > MAX_LATENCY_NANOS) {
      setWindowBytes(targetBytes);
    }
  }

  private void setWindowBytes(long sizeBytes) {
    windowBytes = Math.clamp(sizeBytes, MIN_WINDOW_BYTES, maxWindowBytes);
  }
}
