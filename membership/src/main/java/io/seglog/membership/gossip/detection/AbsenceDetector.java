package io.seglog.membership.gossip.detection;

import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** Reports the first datagram after a period without any, as after a pause or a partition. */
public final class AbsenceDetector {
  private static final int MIN_ABSENCE_TICKS = 20;

  private final Clock clock;
  private final long minAbsenceNanos;
  private final Runnable listener;
  private boolean hasDatagram;
  private long lastNanos;
  private long lastEpochMillis;

  public AbsenceDetector(Clock clock, long tickIntervalNanos, Runnable listener) {
    this.clock = clock;
    this.listener = listener;
    minAbsenceNanos = MIN_ABSENCE_TICKS * tickIntervalNanos;
  }

  public void recordDatagram() {
    long nowNanos = clock.getNanoTime();
    long epochMillis = clock.getEpochMillis();
    // The monotonic clock stops while a machine is suspended.
    long elapsedNanos =
        Math.max(
            nowNanos - lastNanos, TimeUnit.MILLISECONDS.toNanos(epochMillis - lastEpochMillis));
    if (hasDatagram && elapsedNanos >= minAbsenceNanos) {
      listener.run();
    }
    hasDatagram = true;
    lastNanos = nowNanos;
    lastEpochMillis = epochMillis;
  }
}
