package io.seglog.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Derives a {@link LoopLoad} from a thread's cumulative times. It samples them on demand, so an
 * idle loop has no timer for it. Confined to that thread.
 */
public final class LoadMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LongSupplier nanoTime;
  private final Supplier<ThreadTimes> timesSource;
  private ThreadTimes times = new ThreadTimes(0, 0);
  private LoopLoad load = LoopLoad.IDLE;
  private long sampleNanos;

  /** The times of {@code timesSource} must start at 0 now. */
  public LoadMeter(LongSupplier nanoTime, Supplier<ThreadTimes> timesSource) {
    this.nanoTime = nanoTime;
    this.timesSource = timesSource;
    sampleNanos = nanoTime.getAsLong();
  }

  public LoopLoad getLoad() {
    long elapsedNanos = nanoTime.getAsLong() - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      ThreadTimes newTimes = timesSource.get();
      load =
          new LoopLoad(
              updateShare(load.cpuShare(), newTimes.cpuNanos() - times.cpuNanos(), elapsedNanos),
              updateShare(
                  load.runQueueShare(),
                  newTimes.runQueueNanos() - times.runQueueNanos(),
                  elapsedNanos));
      times = newTimes;
      sampleNanos += elapsedNanos;
    }
    return load;
  }

  private static double updateShare(double share, long spentNanos, long elapsedNanos) {
    double weight = Math.min(1, (double) elapsedNanos / AVERAGING_NANOS);
    return share + weight * (Math.clamp((double) spentNanos / elapsedNanos, 0, 1) - share);
  }
}
