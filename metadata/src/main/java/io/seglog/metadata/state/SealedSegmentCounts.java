package io.seglog.metadata.state;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Counts sealed segments by replica set, so that a scan decodes and classifies each set only once.
 */
public final class SealedSegmentCounts {
  /** The top bit of a packed replica set is free. */
  private static final long RECENT_FLAG = Long.MIN_VALUE;

  /** The recent segments of a replica set, or its other ones. */
  public record Count(ReplicaSet replicaSet, boolean recent, long segmentCount) {}

  private final StorageTable storages;
  private final LongPredicate isRecent;
  private final Map<Long, Long> countsByKey = new HashMap<>();

  /** {@code isRecent} tests a seal time in epoch milliseconds. */
  public SealedSegmentCounts(TopicTable topics, LongPredicate isRecent) {
    storages = topics.getStorages();
    this.isRecent = isRecent;
  }

  public void addTopic(Topic topic) {
    for (int rangeIndex = 0; rangeIndex < topic.getRangeCount(); rangeIndex++) {
      SegmentChain chain = topic.getRange(rangeIndex).getChain();
      for (int index = 0; chain != null && index < chain.getSegmentCount(); index++) {
        long flag = isRecent.test(chain.getSealedAtMillis(index)) ? RECENT_FLAG : 0;
        countsByKey.merge(chain.getPackedReplicaSet(index) | flag, 1L, Long::sum);
      }
    }
  }

  /** Returns the first replica set of the sealed segments of {@code range} that is a candidate. */
  public Optional<ReplicaSet> findReplicaSet(Range range, Set<ReplicaSet> candidates) {
    SegmentChain chain = range.getChain();
    return chain == null
        ? Optional.empty()
        : IntStream.range(0, chain.getSegmentCount())
            .mapToLong(chain::getPackedReplicaSet)
            .mapToObj(storages::unpackReplicaSet)
            .filter(candidates::contains)
            .findFirst();
  }

  public Iterator<Count> iterateCounts() {
    return countsByKey.entrySet().stream()
        .map(entry ->
            new Count(
                storages.unpackReplicaSet(entry.getKey()),
                (entry.getKey() & RECENT_FLAG) != 0,
                entry.getValue()))
        .iterator();
  }
}
