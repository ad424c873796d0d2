package io.seglog.runtime.limits;

import io.seglog.runtime.Clock;
import java.time.Duration;

/** Counts recent events. The weight of an event halves with each half-life. Not thread-safe. */
public final class DecayingCounter {
  private final Clock clock;
  private final double halfLifeNanos;
  private double count;
  private long countNanos;

  public DecayingCounter(Clock clock, Duration halfLife) {
    this.clock = clock;
    halfLifeNanos = (double) halfLife.toNanos();
    countNanos = clock.getNanoTime();
  }

  public void addEvent() {
    addWeight(1);
  }

  public void addWeight(double weight) {
    count = getCount() + weight;
    countNanos = clock.getNanoTime();
  }

  public double getCount() {
    return count == 0
        ? 0
        : count * StrictMath.pow(0.5, (double) (clock.getNanoTime() - countNanos) / halfLifeNanos);
  }
}
