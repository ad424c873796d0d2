package io.seglog.metadata.leader;

import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Admits a few topics of small prefixes while a voter has reached {@code state.bytes}, so that the
 * tenant that has filled it does not stop the others. A prefix may take as much as remains free.
 */
final class FullVoterReserve {
  private final ShardCapacity capacity;
  private final TopicTable topics;
  private final Map<String, Long> usedBytesByPrefix = new HashMap<>();
  private long usedBytes;

  FullVoterReserve(ShardCapacity capacity, TopicTable topics) {
    this.capacity = capacity;
    this.topics = topics;
  }

  /** Returns whether the topic may be created. Its heap then counts as used. */
  boolean tryAdmitTopic(CreateTopic create, List<ConfigEntry> config) {
    String topicName = create.getName();
    long addedBytes =
        Topic.estimateHeapBytes(topicName, config)
            + create.getRangeCount() * ShardCapacity.RANGE_SIZE_BYTES;
    String prefix = TopicPrefixes.getGroupPrefix(topicName, 0);
    long prefixBytes = usedBytesByPrefix.getOrDefault(prefix, 0L) + addedBytes;
    if (prefix.equals(topicName)
        || prefixBytes > capacity.computeFullVoterReserveBytes() - usedBytes - addedBytes
        || topics.hasRanges(prefix, RangeReserve.MAX_SMALL_PREFIX_RANGE_COUNT)) {
      return false;
    }
    usedBytesByPrefix.put(prefix, prefixBytes);
    usedBytes += addedBytes;
    return true;
  }

  /** Call this when no voter is full. */
  void clear() {
    usedBytesByPrefix.clear();
    usedBytes = 0;
  }
}
