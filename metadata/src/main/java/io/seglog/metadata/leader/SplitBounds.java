package io.seglog.metadata.leader;

import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.state.RangeMemory;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides whether a shard has outgrown its bounds, and a split would divide its state. */
final class SplitBounds {
  /** Without this share of the state in each half, one large topic would cause endless splits. */
  private static final int MIN_HALF_DIVISOR = 8;

  private static final double MAX_EQUAL_HALF_SHARE = 9.0 / 16;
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
    if (!exceedsRangeBound() && !exceedsByteBound()) {
      return false;
    }
    if (scannedEpoch != shard.getIntervalEpoch() || clock.getNanoTime() - nextScanNanos >= 0) {
      scannedEpoch = shard.getIntervalEpoch();
      nextScanNanos = clock.getNanoTime() + SCAN_INTERVAL_NANOS;
      isDivisible = checkHalves(ShardIntervals.computeMiddleHash(shard));
    }
    return isDivisible;
  }

  private boolean exceedsRangeBound() {
    return state.getTopics().getRangeCount() > capacity.getSplitRangeCount();
  }

  private boolean exceedsByteBound() {
    return estimateSizeBytes() > capacity.getSplitBytes();
  }

  private long estimateSizeBytes() {
    return ShardCapacity.estimateStateBytes(state.getTopics()) + state.getOffsetBytes();
  }

  /** Returns whether a split divides what exceeds a bound, and leaves room for the offsets. */
  private boolean checkHalves(int middleHash) {
    long lowerOffsetBytes = state.sumOffsetBytes(nameHash -> nameHash <= middleHash);
    long lowerBytes = lowerOffsetBytes;
    long lowerRangeCount = 0;
    for (Topic topic : state.getTopics().listTopics()) {
      if (topic.getId().getNameHash() <= middleHash) {
        lowerRangeCount += topic.getRangeCount();
        lowerBytes += topic.estimateHeapBytes(List.of());
        for (int index = 0; index < topic.getRangeCount(); index++) {
          lowerBytes +=
              ShardCapacity.RANGE_SIZE_BYTES + RangeMemory.computeRangeBytes(topic.getRange(index));
        }
      }
    }
    boolean dividesExcess =
        (exceedsRangeBound() && isDivided(lowerRangeCount, state.getTopics().getRangeCount()))
            || (exceedsByteBound() && isDivided(lowerBytes, estimateSizeBytes()));
    return dividesExcess && hasRoomForOffsets(lowerOffsetBytes);
  }

  private static boolean isDivided(long lowerSize, long totalSize) {
    return Math.min(lowerSize, totalSize - lowerSize) * MIN_HALF_DIVISOR >= totalSize;
  }

  /**
   * A half above its limit refuses groups and evicts stored members. Nearly equal halves are about
   * as full as the shard is, which can gain capacity only by a split.
   */
  private boolean hasRoomForOffsets(long lowerOffsetBytes) {
    long largerBytes = Math.max(lowerOffsetBytes, state.getOffsetBytes() - lowerOffsetBytes);
    return largerBytes <= capacity.computeMaxOffsetBytesAfterSplit()
        || largerBytes <= MAX_EQUAL_HALF_SHARE * (double) state.getOffsetBytes();
  }
}
