package io.seglog.server.balancing;

import io.seglog.runtime.Clock;
import java.util.function.LongSupplier;

/**
 * A token bucket of optional rolls. A roll costs as much CPU time as about 100 appends, so tokens
 * accrue with the bytes that the broker leads, and moves never dominate its work.
 */
final class RollBudget {
  /** About 440 batches of one record. */
  private static final double BYTES_PER_ROLL = 256 << 10;

  private static final double MIN_ROLLS_PER_SECOND = 0.25;
  private static final double MAX_ROLLS_PER_SECOND = 100;
  static final int MAX_ROLL_COUNT = 128;

  private final Clock clock;
  private final LongSupplier leaderBytesPerSecond;
  private double rollCount = MAX_ROLL_COUNT;
  private long refillNanos;

  RollBudget(Clock clock, LongSupplier leaderBytesPerSecond) {
    this.clock = clock;
    this.leaderBytesPerSecond = leaderBytesPerSecond;
    refillNanos = clock.getNanoTime();
  }

  double getRollsPerSecond() {
    return Math.clamp(
        (double) leaderBytesPerSecond.getAsLong() / BYTES_PER_ROLL,
        MIN_ROLLS_PER_SECOND,
        MAX_ROLLS_PER_SECOND);
  }

  int getRollCount() {
    long nowNanos = clock.getNanoTime();
    rollCount =
        Math.min(
            MAX_ROLL_COUNT,
            rollCount + getRollsPerSecond() * (double) (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
    return (int) Math.max(0, rollCount);
  }

  void consumeRoll() {
    rollCount--;
  }
}
