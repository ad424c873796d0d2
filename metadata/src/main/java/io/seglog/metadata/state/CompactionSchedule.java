package io.seglog.metadata.state;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CompactionConfig;
import io.seglog.protocol.message.CompactionOrder;
import io.seglog.protocol.message.CompactionState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides when a range of a compacted topic needs a pass, and how far that pass may go. */
public final class CompactionSchedule {
  private final CompactionConfig config;
  private final CompactionState state;
  private final SegmentChain chain;

  /** An output has no producer ids, so no input may have a batch of an open transaction. */
  private final long firstOpenOffset;

  CompactionSchedule(CompactionConfig config, Range range, SegmentChain chain) {
    this.config = config;
    state = range.getCompaction();
    firstOpenOffset = range.getTransactions().getFirstOpenOffset();
    this.chain = chain;
  }

  /** Returns nothing unless the topic is compacted and the range has ever sealed a segment. */
  public static Optional<CompactionSchedule> findSchedule(Topic topic, int rangeIndex) {
    Range range = topic.getRange(rangeIndex);
    return Optional.ofNullable(range.getChain())
        .filter(_ -> topic.isCompacted() && !topic.isDeleting() && !topic.isCleanupSuspended())
        .map(chain -> new CompactionSchedule(topic.getConfig().getCompaction(), range, chain));
  }

  /** Returns when a broker must be told to start a pass, or to replace one that may have failed. */
  public long computeOrderMillis() {
    return state.hasCompactor() ? Expiry.IMMEDIATELY : computeDueMillis(Long.MAX_VALUE);
  }

  /** Returns the replicas of the oldest dirty segment, whose brokers can read it locally. */
  public List<BrokerIdentity> listDirtyReplicas() {
    int index = findFirstDirtyIndex();
    return index < chain.getSegmentCount() ? chain.getSegment(index).getReplicasList() : List.of();
  }

  public CompactionOrder createOrder(RangeId rangeId, long nowMillis) {
    int count = chain.getSegmentCount();
    var order =
        CompactionOrder.newBuilder()
            .setRange(rangeId.toKey())
            .setSealedEndOffset(chain.getBaseOffset(count))
            .setHasPendingOutput(state.hasCompactor());
    if (count > 0) {
      order.setSealAgeMillis(Math.max(0, nowMillis - chain.getSealedAtMillis(count - 1)));
      if (chain.getEpoch(count - 1) >= 0) {
        order.setSealedEpoch(chain.getEpoch(count - 1));
      }
    }
    return order.build();
  }

  /**
   * Returns the offset after the last sealed record, which the gap of an unclean seal may follow.
   */
  long findRecordEndOffset() {
    return findRecordEndOffset(chain.getSegmentCount());
  }

  private long findRecordEndOffset(int segmentCount) {
    int index = segmentCount;
    while (index > 0 && chain.isEmpty(index - 1)) {
      index--;
    }
    return index == 0 ? chain.getBaseOffset(0) : chain.getEndOffset(index - 1);
  }

  /** Returns when the segments that end at or below {@code maxEndOffset} justify a pass. */
  long computeDueMillis(long maxEndOffset) {
    long dueMillis = computeTombstoneExpiryMillis();
    int firstDirtyIndex = findFirstDirtyIndex();
    long cleanBytes = IntStream.range(0, firstDirtyIndex).mapToLong(chain::getSizeBytes).sum();
    long dirtyBytes = 0;
    long cleanableMillis = Expiry.IMMEDIATELY;
    for (int index = firstDirtyIndex;
        isWithin(index, maxEndOffset) && cleanableMillis < dueMillis;
        index++) {
      dirtyBytes += chain.getSizeBytes(index);
      cleanableMillis = Math.max(cleanableMillis, computeCleanableMillis(index));
      boolean reachesMinDirtyRatio =
          (double) dirtyBytes >= config.getMinDirtyRatio() * (double) (cleanBytes + dirtyBytes);
      long lagLimitMillis =
          Expiry.computeExpiryMillis(chain.getOpenedAtMillis(index), config.getMaxLagMillis());
      dueMillis =
          Math.min(
              dueMillis,
              reachesMinDirtyRatio ? cleanableMillis : Math.max(cleanableMillis, lagLimitMillis));
    }
    return dueMillis;
  }

  /** Returns the end of the segments that are clean, or old enough to be compacted. */
  long findEndOffset(long maxEndOffset, long nowMillis) {
    int index = findFirstDirtyIndex();
    while (isWithin(index, maxEndOffset) && computeCleanableMillis(index) <= nowMillis) {
      index++;
    }
    return Math.max(state.getCleanOffset(), findRecordEndOffset(index));
  }

  long computeTombstoneExpiryMillis() {
    boolean isLastRecord =
        state.getAwaitsLaterRecord() && findRecordEndOffset() <= state.getTombstoneOffset();
    long endOffset =
        state.getHasLaterTombstones() ? state.getCleanOffset() : state.getTombstoneOffset();
    return endOffset > chain.getBaseOffset(0) && !isLastRecord
        ? Expiry.computeExpiryMillis(
            state.getTombstoneMillis() + Segments.TOMBSTONE_MARGIN_MILLIS,
            config.getTombstoneRetentionMillis())
        : Expiry.NEVER;
  }

  private int findFirstDirtyIndex() {
    int index = chain.findIndexByOffset(state.getCleanOffset());
    while (index < chain.getSegmentCount() && chain.isEmpty(index)) {
      index++;
    }
    return index;
  }

  private boolean isWithin(int index, long maxEndOffset) {
    return index < chain.getSegmentCount()
        && chain.getEndOffset(index) <= Math.min(maxEndOffset, firstOpenOffset);
  }

  private long computeCleanableMillis(int index) {
    return config.getMinLagMillis() == 0
        ? Expiry.IMMEDIATELY
        : Expiry.computeExpiryMillis(chain.getSealedAtMillis(index), config.getMinLagMillis());
  }
}
