package io.seglog.replication.leader;

import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times one append after another until two replicas hold it, which costs nothing per batch. */
final class AppendLatencyProbe {
  /** A sample is reported for this long. An append that takes longer is abandoned. */
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Clock clock;
  private @Nullable PendingAppend timedAppend;
  private long startNanos;

  /** The oldest abandoned append, until it commits. */
  private @Nullable PendingAppend overdueAppend;

  private long overdueStartNanos;
  private long lastLatencyNanos;
  private long lastEndNanos;
  private long minLatencyNanos = Long.MAX_VALUE;
  private long maxLatencyNanos;
  private long maxLatencyEndNanos;

  AppendLatencyProbe(Clock clock) {
    this.clock = clock;
  }

  void onAppend(PendingAppend append) {
    if (timedAppend == null) {
      timedAppend = append;
      startNanos = clock.getNanoTime();
    }
  }

  /** Must run after each group of acknowledgements. */
  void onProgress() {
    if (timedAppend == null) {
      return;
    }
    long nowNanos = clock.getNanoTime();
    long latencyNanos = nowNanos - startNanos;
    if (timedAppend.segment.getCommitOffset() > timedAppend.baseOffset
        || latencyNanos > WINDOW_NANOS) {
      if (latencyNanos > WINDOW_NANOS && !isPending(overdueAppend)) {
        overdueAppend = timedAppend;
        overdueStartNanos = startNanos;
      }
      timedAppend = null;
      lastLatencyNanos = latencyNanos;
      lastEndNanos = nowNanos;
      minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
      if (latencyNanos >= maxLatencyNanos || nowNanos - maxLatencyEndNanos > WINDOW_NANOS) {
        maxLatencyNanos = latencyNanos;
        maxLatencyEndNanos = nowNanos;
      }
    }
  }

  /**
   * Returns the last sample unless the loop has been idle since, or the age of an abandoned append
   * that is pending. A standing queue delays each append, so the highest sample would be no
   * evidence of one.
   */
  long getLastLatencyNanos() {
    onProgress();
    // Behind a queue that is longer than the window, the next sample comes later than the window.
    long idleEndNanos = timedAppend == null ? clock.getNanoTime() : startNanos;
    long recentNanos = idleEndNanos - lastEndNanos > WINDOW_NANOS ? 0 : lastLatencyNanos;
    if (!isPending(overdueAppend)) {
      overdueAppend = null;
      return recentNanos;
    }
    return Math.max(recentNanos, clock.getNanoTime() - overdueStartNanos);
  }

  /** Returns the lowest sample since the last call, or else {@link #getLastLatencyNanos}. */
  long takeMinLatencyNanos() {
    long lastNanos = getLastLatencyNanos();
    long latencyNanos = Math.min(minLatencyNanos, lastNanos);
    minLatencyNanos = Long.MAX_VALUE;
    return latencyNanos;
  }

  private static boolean isPending(@Nullable PendingAppend append) {
    return append != null
        && !append.segment.frozen
        && append.segment.getCommitOffset() <= append.baseOffset;
  }

  /** Returns the highest recent latency, or 0 if there was no append. */
  long getRecentLatencyNanos() {
    onProgress();
    return clock.getNanoTime() - maxLatencyEndNanos > WINDOW_NANOS ? 0 : maxLatencyNanos;
  }
}
