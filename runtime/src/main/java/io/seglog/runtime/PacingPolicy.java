package io.seglog.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how much one event loop batches. The loop polls its sockets once per round, and all work
 * that a poll causes shares its frames and its group commit, so a record waits once per broker. The
 * round is proportional to the loop's busy share, which includes its wait for a CPU. There are no
 * rounds unless most appends come from senders whose rate a delay does not lower, and those have
 * enough unanswered batches to combine. journal/load-pacing.md has the measurements. Confined to
 * its loop.
 */
public final class PacingPolicy {
  private static final long SENDER_WAIT_LIFETIME_NANOS = 100_000_000;

  /** The round is this many frame intervals, times the busy share. */
  private static final int FRAME_INTERVALS_PER_ROUND = 12;

  /** A busier loop batches by itself, and a longer delay would only add to its queueing time. */
  private static final double MAX_APPEND_SCALE = 0.5;

  /** The lowest limit on a crowded host, where each further wakeup also waits for a CPU. */
  private static final long CONTENDED_ROUND_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  // The limit rises to that value between these values of LoopLoad.getContention.
  private static final double MIN_CONTENTION = 0.35;
  private static final double FULL_CONTENTION = 0.75;

  /** A shorter delay saves less than its timer costs. */
  public static final long MIN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A poll that reads this much is followed by no delay, so rounds do not limit the bandwidth. */
  private static final int FULL_ROUND_BYTES = 2 << 20;

  /**
   * With so few unanswered batches a round has little to combine, and they may all belong to
   * threads that await them. The pauses rise from 0 at this concurrency to their full length at the
   * next.
   */
  private static final int MIN_CONCURRENCY = 8;

  private static final int FULL_CONCURRENCY = 40;
  private static final long CONCURRENCY_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A limit above this one is that of a loop that shares its core. A few hundred unbatched records
   * per second then use up its share, so its pauses also rise between the next two contentions.
   */
  private static final long DEFAULT_ROUND_LIMIT_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

  private static final double MIN_SHARED_CONTENTION = 0.1;
  private static final double FULL_SHARED_CONTENTION = 0.3;

  private static final int AVERAGED_APPEND_COUNT = 64;
  private static final long APPEND_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoTime;
  private final Supplier<LoopLoad> loadSource;
  private long frameIntervalNanos;
  private long roundLimitNanos;
  private double deferrableShare;
  private long lastAppendNanos;
  private @Nullable Long senderWaitNanos;
  private long windowStartNanos;

  /** The sum of the connections' peak counts of unanswered batches in the current window. */
  private long concurrency;

  private long previousConcurrency;
  private long roundStartNanos;
  private long roundBytes;

  public PacingPolicy(LongSupplier nanoTime, Supplier<LoopLoad> loadSource) {
    this.nanoTime = nanoTime;
    this.loadSource = loadSource;
    windowStartNanos = nanoTime.getAsLong();
  }

  /** Sets {@code network.frame.interval}. With the default of 0, the loop has no rounds. */
  public void setFrameIntervalNanos(long frameIntervalNanos) {
    this.frameIntervalNanos = frameIntervalNanos;
  }

  /** Sets {@code network.round.limit}, the longest round while the loop does not wait for a CPU. */
  public void setRoundLimitNanos(long roundLimitNanos) {
    this.roundLimitNanos = roundLimitNanos;
  }

  /** Records a request with appends, and whether its sender keeps its rate if it is delayed. */
  public void recordAppend(boolean deferrable) {
    lastAppendNanos = nanoTime.getAsLong();
    deferrableShare += ((deferrable ? 1 : 0) - deferrableShare) / AVERAGED_APPEND_COUNT;
    if (lastAppendNanos - windowStartNanos >= CONCURRENCY_WINDOW_NANOS) {
      windowStartNanos = lastAppendNanos;
      previousConcurrency = concurrency;
      concurrency = 0;
    }
  }

  /** Records that a sender is paused until earlier appends commit, so any delay lowers its rate. */
  public void recordWaitingSender(long nowNanos) {
    deferrableShare = 0;
    senderWaitNanos = nowNanos;
  }

  /** Returns whether a sender has just been paused, so that appends could use more of the disk. */
  public boolean hasWaitingSender(long nowNanos) {
    return senderWaitNanos != null && nowNanos - senderWaitNanos < SENDER_WAIT_LIFETIME_NANOS;
  }

  /** Identifies the window to which {@link #addConcurrency} adds. */
  public long getWindowStartNanos() {
    return windowStartNanos;
  }

  /** Records that a connection's peak count of unanswered batches has risen by {@code count}. */
  public void addConcurrency(int count) {
    concurrency += count;
  }

  /** Returns the factor from 0 to 1 for a pause for which no append waits. */
  public double getReadScale() {
    return loadSource.get().getBusyShare();
  }

  /** Returns the factor from 0 to 0.5 for a pause for which appends wait. */
  public double getAppendScale() {
    if (deferrableShare <= 0.5 || nanoTime.getAsLong() - lastAppendNanos > APPEND_LIFETIME_NANOS) {
      return 0;
    }
    double concurrencyFactor =
        (double) (Math.max(concurrency, previousConcurrency) - MIN_CONCURRENCY)
            / (FULL_CONCURRENCY - MIN_CONCURRENCY);
    return (2 * deferrableShare - 1)
        * Math.clamp(Math.max(concurrencyFactor, computeSharedCoreFactor()), 0, 1)
        * Math.min(getReadScale(), MAX_APPEND_SCALE);
  }

  /** The loop calls this before it polls its sockets. */
  public void beginPoll() {
    roundBytes = 0;
  }

  /** The loop calls this for received bytes. The first ones after a poll start a round. */
  public void recordInput(int sizeBytes) {
    if (roundBytes == 0) {
      roundStartNanos = nanoTime.getAsLong();
    }
    roundBytes += sizeBytes;
  }

  /** Returns the time until the loop should poll its sockets again. */
  public long getPollDelayNanos() {
    // A client's loop has no rounds, and must not open the file from which its load is read.
    double scale = roundBytes == 0 ? 0 : getAppendScale();
    if (scale == 0) {
      return 0;
    }
    double nominalNanos = FRAME_INTERVALS_PER_ROUND * (double) frameIntervalNanos;
    double roundNanos =
        Math.min(scale * nominalNanos, computeMaxRoundNanos())
            * (1 - (double) roundBytes / FULL_ROUND_BYTES);
    long delayNanos = roundStartNanos + (long) roundNanos - nanoTime.getAsLong();
    return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
  }

  private double computeSharedCoreFactor() {
    return roundLimitNanos <= DEFAULT_ROUND_LIMIT_NANOS
        ? 0
        : (loadSource.get().getContention() - MIN_SHARED_CONTENTION)
            / (FULL_SHARED_CONTENTION - MIN_SHARED_CONTENTION);
  }

  private double computeMaxRoundNanos() {
    double weight =
        (loadSource.get().getContention() - MIN_CONTENTION) / (FULL_CONTENTION - MIN_CONTENTION);
    return roundLimitNanos
        + Math.clamp(weight, 0, 1) * Math.max(0, CONTENDED_ROUND_LIMIT_NANOS - roundLimitNanos);
  }
}
