package io.seglog.metadata.recovery;

import io.seglog.protocol.Segments;
import io.seglog.protocol.message.StoredReplica;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The gaps that recoveries after the source have left in one range, and into which the replicas of
 * returned disks reach. The rest of such a gap would otherwise look like deleted or lost records.
 */
final class RecoveryGaps {
  private static final long GAP_SIZE = Segments.MAX_RECORD_COUNT;

  /** A recovery measures its margin from the epochs that it saw, which a returned disk exceeds. */
  private static final int MIN_EPOCH_INCREASE = ShardRebuilder.EPOCH_MARGIN / 2;

  private final NavigableMap<Long, Long> endOffsetsByStart = new TreeMap<>();

  RecoveryGaps(int sourceEpoch, List<StoredReplica> replicas) {
    if (replicas.stream().noneMatch(replica -> followsRecovery(replica, sourceEpoch))) {
      return;
    }
    List<StoredReplica> sorted =
        replicas.stream().sorted(Comparator.comparingLong(StoredReplica::getBaseOffset)).toList();
    StoredReplica previous = sorted.getFirst();
    for (StoredReplica replica : sorted) {
      long skippedCount = replica.getBaseOffset() - previous.getEndOffset();
      // A smaller remainder is more probably a lost segment.
      if (skippedCount % GAP_SIZE > GAP_SIZE / 2 && followsRecovery(replica, previous.getEpoch())) {
        endOffsetsByStart.put(
            replica.getBaseOffset() - GAP_SIZE * Math.ceilDiv(skippedCount, GAP_SIZE),
            replica.getBaseOffset());
      }
      if (replica.getEndOffset() >= previous.getEndOffset()) {
        previous = replica;
      }
    }
  }

  /** Returns {@code endOffset}, or the start of the gap that the interval overlaps. */
  long limitEndOffset(long baseOffset, long endOffset) {
    var gap = endOffsetsByStart.lowerEntry(endOffset);
    return gap != null && baseOffset < gap.getValue() ? gap.getKey() : endOffset;
  }

  private static boolean followsRecovery(StoredReplica replica, int earlierEpoch) {
    return Math.abs(replica.getEpoch()) - Math.abs(earlierEpoch) > MIN_EPOCH_INCREASE;
  }
}
