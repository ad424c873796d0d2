package io.seglog.server.balancing;

import io.seglog.protocol.message.BrokerLoad;
import io.seglog.runtime.Clock;
import java.util.function.Supplier;

/**
 * A token bucket of optional rolls. A roll costs as much CPU time as about 100 appends, so tokens
 * accrue with the bytes that the broker leads, and moves never dominate its work.
 */
final class RollBudget {
  /** About 440 batches of one record. */
  private static final double BYTES_PER_ROLL = 256 << 10;

  /** A broker whose writes wait less than this has spare time, and gets more rolls. */
  private static final long MAX_RELAXED_DELAY_MICROS = 10_000;

  private static final int RELAXED_FACTOR = 3;

  private static final double MIN_ROLLS_PER_SECOND = 0.25;
  private static final double MAX_ROLLS_PER_SECOND = 160;
  static final int MAX_ROLL_COUNT = 128;

  private final Clock clock;
  private final Supplier<BrokerLoad> localLoad;
  private double rollCount = MAX_ROLL_COUNT;
  private long refillNanos;

  RollBudget(Clock clock, Supplier<BrokerLoad> localLoad) {
    this.clock = clock;
    this.localLoad = localLoad;
    refillNanos = clock.getNanoTime();
  }

  double getRollsPerSecond() {
    BrokerLoad load = localLoad.get();
    int factor = load.getWriteDelayMicros() < MAX_RELAXED_DELAY_MICROS ? RELAXED_FACTOR : 1;
    return Math.clamp(
        factor * (double) load.getLeaderBytesPerSecond() / BYTES_PER_ROLL,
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
