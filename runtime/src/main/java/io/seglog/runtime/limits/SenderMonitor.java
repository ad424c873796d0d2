package io.seglog.runtime.limits;

import io.seglog.runtime.Environment;
import io.seglog.runtime.PacingPolicy;
import java.util.concurrent.TimeUnit;

/**
 * Tells the {@link PacingPolicy} whether one connection's rate of appends is bound by their
 * latency. That is so if its requests follow each other closely, never overlap and have one batch
 * each, or if its batches are full, so that its window of requests cannot carry more. It also
 * reports the connection's peak count of unanswered batches. Confined to one loop.
 */
public final class SenderMonitor {
  /** Half of the Java producer's default {@code batch.size}. */
  public static final int FULL_BATCH_BYTES = 8 << 10;

  /** A sender that pauses this long between requests is not waiting for this broker. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Requests at independent times overlap at least once in this many, unless the loop is idle. */
  private static final int REMEMBERED_REQUEST_COUNT = 128;

  private final Environment environment;
  private long lastRequestNanos;
  private int requestsSinceOverlap = REMEMBERED_REQUEST_COUNT;
  private long windowStartNanos;
  private int peakBatchCount;

  public SenderMonitor(Environment environment) {
    this.environment = environment;
    lastRequestNanos = environment.clock().getNanoTime();
  }

  /**
   * Records a request whose largest batch has {@code maxBatchBytes}. It {@code overlaps} if an
   * earlier one was unanswered at its arrival. It {@code combinesBatches} if its sender has queued
   * several for it. {@code unansweredBatchCount} includes its own batches.
   */
  public void recordRequest(
      boolean overlaps, boolean combinesBatches, int maxBatchBytes, int unansweredBatchCount) {
    long nowNanos = environment.clock().getNanoTime();
    boolean paused = nowNanos - lastRequestNanos >= MIN_PAUSE_NANOS;
    lastRequestNanos = nowNanos;
    requestsSinceOverlap =
        overlaps ? 0 : Math.min(requestsSinceOverlap + 1, REMEMBERED_REQUEST_COUNT);
    boolean hasSmallBatches = maxBatchBytes < FULL_BATCH_BYTES;
    PacingPolicy pacing = environment.eventLoop().getPacing();
    pacing.recordAppend(
        paused
            || (hasSmallBatches
                && (combinesBatches || requestsSinceOverlap < REMEMBERED_REQUEST_COUNT)));
    if (windowStartNanos != pacing.getWindowStartNanos()) {
      windowStartNanos = pacing.getWindowStartNanos();
      peakBatchCount = 0;
    }
    if (unansweredBatchCount > peakBatchCount) {
      pacing.addConcurrency(unansweredBatchCount - peakBatchCount);
      peakBatchCount = unansweredBatchCount;
    }
  }
}
