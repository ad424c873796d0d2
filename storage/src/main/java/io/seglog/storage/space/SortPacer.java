package io.seglog.storage.space;

import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.log.SharedLog;
import io.seglog.storage.log.TailCache;
import java.util.function.IntConsumer;

/**
 * Chooses the time and the size of each step of a pass that only sorts. Group commits queue behind
 * those steps in the device.
 *
 * <p>A pass from the tail cache runs little faster than the appends, and in small writes, one at a
 * time. A slow device thus delays the pass instead of the commits. Its writes grow only if the next
 * pass could otherwise not start from the cache, which would cost an index and a read as well.
 * journal/sort-pacing.md has the measurements.
 */
final class SortPacer {
  // The rates of passes, as multiples of the append rate.
  private static final double CACHED_RATE_FACTOR = 1.25;
  private static final double UNCACHED_RATE_FACTOR = 2;

  private static final long MIN_BYTES_PER_TICK = (32 << 20) / StoreLimits.TICKS_PER_SECOND;

  /** The padding of a frame of this size takes 1.6%. */
  private static final int MIN_STEP_BYTES = 128 << 10;

  /** Each step is a round trip to the worker, so high rates get larger steps, not more of them. */
  private static final long MIN_STEP_INTERVAL_NANOS = 2_500_000;

  private static final long MAX_STEP_NANOS = 5_000_000;
  private static final int AVERAGED_STEP_COUNT = 8;

  /** Later steps make up for this much delay of earlier ones. */
  private static final long MAX_LATENESS_NANOS = 20_000_000;

  /** This part of the cache is left for the appends between two passes. */
  private static final int CACHE_MARGIN_DIVISOR = 8;

  /** From this duration of commits on, a pass idles even if it then falls behind. */
  private static final long OVERLOADED_COMMIT_NANOS = 10_000_000;

  private static final int IDLE_FACTOR = 1;

  /** Fair shares keep commits short although appends wait, so a pass must not take the slack. */
  private static final int LIMITED_IDLE_FACTOR = 15;

  private final StoreContext context;
  private final SharedLog log;
  private final TailCache cache;
  private final DiskSpace space;
  private long averageBytesPerTick;
  private long averageStepNanos;

  /** The shortest step of the pass, which is the part that smaller steps cannot avoid. */
  private long minStepNanos;

  private long nextStepNanos;
  private int maxStepBytes = ExtentWriter.FRAME_BYTES;

  SortPacer(StoreContext context, SharedLog log, TailCache cache, DiskSpace space) {
    this.context = context;
    this.log = log;
    this.cache = cache;
    this.space = space;
    nextStepNanos = context.getNanoTime();
  }

  /** {@code appendedBytes} is the payload that the log took since the previous tick. */
  void handleTick(long appendedBytes) {
    averageBytesPerTick = (averageBytesPerTick + appendedBytes) / 2;
  }

  /** Starts a pass, and returns the size of its first step. */
  int startPass() {
    minStepNanos = Long.MAX_VALUE;
    return averageBytesPerTick == 0 ? maxStepBytes : MIN_STEP_BYTES;
  }

  /**
   * Passes the size of the next step to {@code callback}, possibly inline, when that step is due.
   *
   * @param isCached whether {@code writer} copies from the tail cache
   * @param startNanos the start of the step that has just ended
   */
  void awaitNextStep(PackWriter writer, boolean isCached, long startNanos, IntConsumer callback) {
    recordStep(context.getNanoTime() - startNanos);
    long bytesPerTick = scaleAppendRate(isCached ? CACHED_RATE_FACTOR : UNCACHED_RATE_FACTOR);
    int stepBytes = isCached && isPaced() ? computeStepBytes(writer, bytesPerTick) : maxStepBytes;
    long intervalNanos = StoreLimits.TICK_NANOS * stepBytes / bytesPerTick;
    Runnable awaitInterval =
        () -> awaitInterval(startNanos, intervalNanos, () -> callback.accept(stepBytes));
    if (context.environment().eventLoop().getPacing().hasWaitingSender(context.getNanoTime())) {
      space.awaitNextStep(startNanos, LIMITED_IDLE_FACTOR, awaitInterval);
    } else if (isCached && log.getRecentCommitNanos() < OVERLOADED_COMMIT_NANOS) {
      awaitInterval.run();
    } else {
      space.awaitNextStep(startNanos, IDLE_FACTOR, awaitInterval);
    }
  }

  /**
   * A device with little bandwidth gets a lower limit on the size of a step. If commits take as
   * long as steps, the size is not the cause.
   */
  private void recordStep(long stepNanos) {
    minStepNanos = Math.min(minStepNanos, stepNanos);
    averageStepNanos += (stepNanos - averageStepNanos) / AVERAGED_STEP_COUNT;
    long commitNanos = log.getRecentCommitNanos();
    if (commitNanos > 0 && stepNanos > Math.max(MAX_STEP_NANOS, 2 * commitNanos)) {
      maxStepBytes = Math.max(MIN_STEP_BYTES, maxStepBytes / 2);
    } else if (commitNanos == 0 || stepNanos < Math.max(MAX_STEP_NANOS / 2, commitNanos)) {
      maxStepBytes = Math.min(ExtentWriter.FRAME_BYTES, 2 * maxStepBytes);
    }
  }

  private boolean isPaced() {
    return averageBytesPerTick > 0 && !space.isGarbageUrgent();
  }

  private long scaleAppendRate(double factor) {
    return Math.max((long) (factor * (double) averageBytesPerTick), MIN_BYTES_PER_TICK);
  }

  private int computeStepBytes(PackWriter writer, long bytesPerTick) {
    long intervalNanos =
        Math.max(MIN_STEP_INTERVAL_NANOS, hasSlack(writer) ? minStepNanos : averageStepNanos);
    return Math.clamp(
        (long) ((double) bytesPerTick * (double) intervalNanos / StoreLimits.TICK_NANOS),
        MIN_STEP_BYTES,
        maxStepBytes);
  }

  /** Returns whether the pass, at the append rate, ends while the later files are still cached. */
  private boolean hasSlack(PackWriter writer) {
    long headroomBytes =
        cache.estimateBytesUntilEviction(writer.sources.getLast().lastCacheAddress);
    return headroomBytes - context.limits().cacheBytes() / CACHE_MARGIN_DIVISOR
        > writer.estimateRemainingBytes();
  }

  private void awaitInterval(long startNanos, long intervalNanos, Runnable callback) {
    long nowNanos = context.getNanoTime();
    nextStepNanos =
        isPaced()
            ? Math.max(nextStepNanos, startNanos - MAX_LATENESS_NANOS) + intervalNanos
            : nowNanos;
    if (nextStepNanos > nowNanos) {
      context.environment().eventLoop().schedule(nextStepNanos - nowNanos, callback);
    } else {
      callback.run();
    }
  }
}
