package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.replication.DataLoopContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The segments that one data loop has recently written and sealed, or recovered, in topics with a
 * storage quota.
 */
public final class RecentSeals {
  /** Exceeds the time between two measurements of the quotas. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** {@code quotaPrefix} is the longest one of the segment's topic. */
  public record Entry(
      long sealNanos, int shardId, String quotaPrefix, long sizeBytes, boolean recovered) {}

  private final DataLoopContext loop;
  private final Deque<Entry> entries = new ArrayDeque<>();

  RecentSeals(DataLoopContext loop) {
    this.loop = loop;
  }

  void recordSeal(RangeId rangeId, String topicName, long sizeBytes, boolean recovered) {
    String prefix =
        TopicPrefixes.findLongestPrefix(
            loop.membership().getClusterSettings().quotaBytesByPrefix().navigableKeySet(),
            topicName);
    if (prefix != null && sizeBytes > 0) {
      removeExpiredEntries();
      int shardId = loop.metadata().getShardId(rangeId.getTopicId().getNameHash());
      entries.add(
          new Entry(
              loop.environment().clock().getNanoTime(), shardId, prefix, sizeBytes, recovered));
    }
  }

  public List<Entry> listEntries() {
    removeExpiredEntries();
    return List.copyOf(entries);
  }

  private void removeExpiredEntries() {
    long nowNanos = loop.environment().clock().getNanoTime();
    while (!entries.isEmpty() && nowNanos - entries.element().sealNanos() > MAX_AGE_NANOS) {
      entries.remove();
    }
  }
}
