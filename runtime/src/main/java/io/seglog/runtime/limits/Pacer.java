package io.seglog.runtime.limits;

import io.seglog.runtime.Clock;

/**
 * Spaces the rounds in which a loop sends its frames, so that frames grow with the load and with
 * the round trip instead of multiplying. The interval after a round is proportional to its frame
 * count, which bounds the frames per second, or is an eighth of a round trip if that is longer,
 * which slows senders when the network or the receiver queues. A round after a longer pause is not
 * delayed. journal/link-pacing.md has the measurements. Confined to one loop.
 */
public final class Pacer {
  private static final int ROUNDS_PER_ROUND_TRIP = 8;
  private static final int AVERAGED_ROUND_TRIP_COUNT = 16;

  private final Clock clock;
  private final long nanosPerFrame;
  private final long maxIntervalNanos;
  private long averageRoundTripNanos;
  private long nextRoundNanos;

  public Pacer(Clock clock, long nanosPerFrame, long maxIntervalNanos) {
    this.clock = clock;
    this.nanosPerFrame = nanosPerFrame;
    this.maxIntervalNanos = maxIntervalNanos;
    nextRoundNanos = clock.getNanoTime();
  }

  /** Returns the time until the next round may start. */
  public long getDelayNanos() {
    return Math.clamp(nextRoundNanos - clock.getNanoTime(), 0, maxIntervalNanos);
  }

  public void recordRound(int frameCount) {
    if (frameCount > 0) {
      long intervalNanos =
          Math.max(frameCount * nanosPerFrame, averageRoundTripNanos / ROUNDS_PER_ROUND_TRIP);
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
