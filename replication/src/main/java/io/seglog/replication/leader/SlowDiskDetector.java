package io.seglog.replication.leader;

import io.seglog.replication.peer.Ticker;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the local disk keeps storing batches long after both followers. A comparison, unlike
 * a latency limit, does not match a cluster whose disks are all slow or all saturated.
 */
final class SlowDiskDetector {
  private static final int MIN_LAG_TICKS = 4;
  private static final int REQUIRED_TOTAL_LAG_TICKS = 2 * Ticker.TICKS_PER_SECOND;

  private @Nullable PendingAppend sample;
  private int sampleLagTicks;

  /** The sum over consecutive samples with at least {@code MIN_LAG_TICKS}. */
  private int totalLagTicks;

  boolean isDiskSlow() {
    return totalLagTicks + sampleLagTicks >= REQUIRED_TOTAL_LAG_TICKS;
  }

  void onTick(@Nullable PendingAppend newestUnsynced, long durableSequence) {
    if (sample == null) {
      totalLagTicks = Math.max(0, totalLagTicks - 1);
      sample = newestUnsynced;
    } else if (sample.writeSequence <= durableSequence) {
      totalLagTicks =
          sampleLagTicks < MIN_LAG_TICKS
              ? 0
              : Math.min(totalLagTicks + sampleLagTicks, 2 * REQUIRED_TOTAL_LAG_TICKS);
      sampleLagTicks = 0;
      sample = newestUnsynced;
    } else if (sample.segment.getCommitOffset() > sample.baseOffset) {
      sampleLagTicks++;
    }
  }
}
