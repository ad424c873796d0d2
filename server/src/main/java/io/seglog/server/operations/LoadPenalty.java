package io.seglog.server.operations;

import io.seglog.protocol.message.BrokerLoad;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The part of its fair share that a broker declines, because its writes wait much longer than its
 * peers'. It rises in steps and decays over minutes: a broker that has shed load looks healthy, and
 * would otherwise take the load back. An overload of most brokers gives none a penalty.
 */
final class LoadPenalty {
  // A broker is slow if its delay exceeds the median by both the factor and the margin.
  private static final int SLOW_FACTOR = 3;
  private static final long SLOW_MARGIN_MICROS = 10_000;

  private static final double STEP = 0.3;

  private static final double MAX_FRACTION = 0.9;

  /** Lets the moves of one step show in the delay before the next. */
  private static final long STEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A broker must be slow for this long at {@code SEVERE_DELAY_MICROS}, and longer at a lower
   * delay.
   */
  private static final long MIN_SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SEVERE_DELAY_MICROS = 100_000;
  private static final double DECAY_PER_SECOND = STEP / 120;

  /** Below this mean load, less traffic only makes frames smaller, and saves no CPU time. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private double fraction;
  private long slowNanos;

  /** Returns the penalty in leader bytes per second, given the loads of the usable peers. */
  long addSample(long delayMicros, List<BrokerLoad> peerLoads, long elapsedNanos) {
    double meanBytesPerSecond =
        peerLoads.stream().mapToLong(BrokerLoad::getLeaderBytesPerSecond).average().orElse(0);
    boolean slow = meanBytesPerSecond >= MIN_BYTES_PER_SECOND && isSlow(delayMicros, peerLoads);
    slowNanos =
        slow
            ? slowNanos
                + elapsedNanos * Math.min(delayMicros, SEVERE_DELAY_MICROS) / SEVERE_DELAY_MICROS
            : Math.min(0, slowNanos + elapsedNanos);
    fraction = Math.max(0, fraction - DECAY_PER_SECOND * (double) elapsedNanos / 1e9);
    if (slowNanos >= MIN_SLOW_NANOS) {
      slowNanos = MIN_SLOW_NANOS - STEP_INTERVAL_NANOS;
      fraction = Math.min(MAX_FRACTION, fraction + STEP);
    }
    return (long) (fraction * meanBytesPerSecond);
  }

  private static boolean isSlow(long delayMicros, List<BrokerLoad> peerLoads) {
    long medianMicros =
        peerLoads.stream()
            .mapToLong(BrokerLoad::getWriteDelayMicros)
            .sorted()
            .toArray()[peerLoads.size() / 2];
    return delayMicros > Math.max(SLOW_FACTOR * medianMicros, medianMicros + SLOW_MARGIN_MICROS);
  }
}
