package io.seglog.metadata.leader;

import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** Decides whether a shard has outgrown its bounds, and a split would divide its state. */
final class SplitBounds {
  /** Without this share of the state in each half, one large topic would cause endless splits. */
  private static final int MIN_HALF_DIVISOR = 8;

  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ShardCapacity capacity;
  private final ShardState state;
  private final Clock clock;
  private long nextScanNanos;
  private int scannedEpoch = -1;
  private boolean isDivisible;

  SplitBounds(ShardContext context, ShardState state) {
    this.state = state;
    capacity = context.capacity();
    clock = context.rpc().getEnvironment().clock();
  }

  boolean isExceeded(ShardInfo shard) {
    TopicTable topics = state.getTopics();
    if (!capacity.exceedsSplitBound(
        topics.getRangeCount(),
        ShardCapacity.estimateStateBytes(topics) + state.getOffsetBytes())) {
      return false;
    }
    if (scannedEpoch != shard.getIntervalEpoch() || clock.getNanoTime() - nextScanNanos >= 0) {
      scannedEpoch = shard.getIntervalEpoch();
      nextScanNanos = clock.getNanoTime() + SCAN_INTERVAL_NANOS;
      isDivisible = computeSmallerShare(shard) * MIN_HALF_DIVISOR >= 1;
    }
    return isDivisible;
  }

  /** Returns the share of the ranges and segments in the smaller half. */
  private double computeSmallerShare(ShardInfo shard) {
    long lowerCount = 0;
    long upperCount = 0;
    int middleHash = ShardIntervals.computeMiddleHash(shard);
    for (Topic topic : state.getTopics().listTopics()) {
      long count = topic.getRangeCount();
      for (int index = 0; index < topic.getRangeCount(); index++) {
        count += topic.getRange(index).getSealedSegmentCount();
      }
      if (topic.getId().getNameHash() <= middleHash) {
        lowerCount += count;
      } else {
        upperCount += count;
      }
    }
    return (double) Math.min(lowerCount, upperCount) / Math.max(1, lowerCount + upperCount);
  }
}
