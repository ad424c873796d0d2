package io.seglog.replication.follower;

import io.seglog.replication.peer.Ticker;

/**
 * The silence after which a leader counts as failed. It grows, up to threefold, when this loop or
 * leaders that are alive come close to it, as they do on oversubscribed hosts, and then decays.
 */
final class AdaptiveTimeout {
  private static final int MAX_FACTOR = 3;
  private static final int DECAY_INTERVAL_TICKS = Ticker.TICKS_PER_SECOND;

  private final long baseTicks;
  private long timeoutTicks;
  private int ticksSinceChange;

  AdaptiveTimeout(long baseTicks) {
    this.baseTicks = baseTicks;
    timeoutTicks = baseTicks;
  }

  long getTicks() {
    return timeoutTicks;
  }

  /** Records that a leader sent a frame after {@code silentTicks} of silence. */
  void recordSilence(long silentTicks) {
    long maxTicks = MAX_FACTOR * baseTicks;
    // A longer silence was an outage, which no permitted timeout would have tolerated.
    if (2 * silentTicks > timeoutTicks && silentTicks < maxTicks) {
      timeoutTicks = Math.min(2 * silentTicks, maxTicks);
      ticksSinceChange = 0;
    }
  }

  /** This loop's own pause counts too, because it shows the shortage before any false failover. */
  void onTick(long tickDuration) {
    recordSilence(tickDuration);
    if (timeoutTicks > baseTicks && ++ticksSinceChange >= DECAY_INTERVAL_TICKS) {
      timeoutTicks--;
      ticksSinceChange = 0;
    }
  }
}
