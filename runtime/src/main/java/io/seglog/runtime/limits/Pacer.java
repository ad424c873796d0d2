package io.seglog.runtime.limits;

import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.PacingPolicy;
import java.util.function.DoubleSupplier;

/**
 * Spaces the rounds in which a loop sends to many receivers, so that frames grow with the load
 * instead of multiplying. The interval after a round is proportional to its frame count and to a
 * scale from the loop's {@link PacingPolicy}. It is an eighth of a round trip if that is longer,
 * which slows senders when the network or the receiver queues. A round after a longer pause is not
 * delayed. journal/load-pacing.md has the measurements. Confined to one loop.
 */
public final class Pacer {
  private static final int ROUNDS_PER_ROUND_TRIP = 8;
  private static final int AVERAGED_ROUND_TRIP_COUNT = 16;

  private final Clock clock;
  private final long nanosPerFrame;
  private final long maxIntervalNanos;
  private final DoubleSupplier scaleSource;
  private long averageRoundTripNanos;
  private long nextRoundNanos;

  Pacer(Clock clock, long nanosPerFrame, long maxIntervalNanos, DoubleSupplier scaleSource) {
    this.clock = clock;
    this.nanosPerFrame = nanosPerFrame;
    this.maxIntervalNanos = maxIntervalNanos;
    this.scaleSource = scaleSource;
    nextRoundNanos = clock.getNanoTime();
  }

  /** Creates a pacer for work for which appends wait. */
  public static Pacer createForAppends(
      Environment environment, long nanosPerFrame, long maxIntervalNanos) {
    return new Pacer(
        environment.clock(),
        nanosPerFrame,
        maxIntervalNanos,
        environment.eventLoop().getPacing()::getAppendScale);
  }

  /** Creates a pacer for frames to consumers. */
  public static Pacer createForReads(
      Environment environment, long nanosPerFrame, long maxIntervalNanos) {
    return new Pacer(
        environment.clock(),
        nanosPerFrame,
        maxIntervalNanos,
        environment.eventLoop().getPacing()::getReadScale);
  }

  /** Returns the time until the next round may start. */
  public long getDelayNanos() {
    long delayNanos = Math.min(nextRoundNanos - clock.getNanoTime(), maxIntervalNanos);
    return delayNanos < PacingPolicy.MIN_DELAY_NANOS ? 0 : delayNanos;
  }

  public void recordRound(int frameCount) {
    if (frameCount > 0) {
      long scaledNanos =
          (long)
              (scaleSource.getAsDouble()
                  * (double) Math.min(frameCount * nanosPerFrame, maxIntervalNanos));
      long intervalNanos = Math.max(scaledNanos, averageRoundTripNanos / ROUNDS_PER_ROUND_TRIP);
      nextRoundNanos = clock.getNanoTime() + Math.min(intervalNanos, maxIntervalNanos);
    }
  }

  /** Records the answer to a frame that was sent at {@code sendNanos}. */
  public void recordRoundTrip(long sendNanos) {
    // The limit lets the average recover within a few rounds after a stall.
    long roundTripNanos =
        Math.min(clock.getNanoTime() - sendNanos, maxIntervalNanos * ROUNDS_PER_ROUND_TRIP);
    averageRoundTripNanos += (roundTripNanos - averageRoundTripNanos) / AVERAGED_ROUND_TRIP_COUNT;
  }
}
