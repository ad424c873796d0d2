package io.seglog.metadata.leader;

import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.shard.Command;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps the last part of a shard's capacity for name prefixes with few ranges, so that a tenant
 * that fills the shard does not block the first topics of others. It lowers the limit of a command
 * and leaves the refusal to the state, which records it for later attempts.
 */
final class RangeReserve {
  /** Also bounds the topics that one check visits. */
  static final int MAX_SMALL_PREFIX_RANGE_COUNT = 256;

  /** What a proposed command adds. {@code maxRangeCount} is present if the reserve limits it. */
  record Growth(String prefix, long rangeCount, long topicBytes, OptionalLong maxRangeCount) {}

  private static final Growth NO_GROWTH = new Growth("", 0, 0, OptionalLong.empty());

  private final ShardCapacity capacity;
  private final TopicTable topics;
  private final Map<String, Long> proposedRangeCountsByPrefix = new HashMap<>();
  private long proposedRangeCount;
  private long proposedTopicBytes;

  RangeReserve(ShardCapacity capacity, TopicTable topics) {
    this.capacity = capacity;
    this.topics = topics;
  }

  /** Counts {@code command} as applied until the result is passed to {@link #removeProposal}. */
  Growth addProposal(Command command) {
    Operation operation = command.getOperation();
    if (operation.hasCreateTopic()) {
      CreateTopic create = operation.getCreateTopic();
      return addGrowth(
          create.getName(),
          create.getRangeCount(),
          Topic.estimateHeapBytes(create.getName(), command.getConfigChangesList()));
    }
    if (operation.hasAlterTopic()) {
      AlterTopic alter = operation.getAlterTopic();
      Result<Topic> topic = topics.resolveTopic(alter.getTopicId());
      if (topic.isSuccess() && alter.getRangeCount() > topic.getValue().getRangeCount()) {
        return addGrowth(
            topic.getValue().getName(),
            alter.getRangeCount() - topic.getValue().getRangeCount(),
            /* topicBytes= */ 0);
      }
    }
    return NO_GROWTH;
  }

  void removeProposal(Growth growth) {
    countGrowth(growth, -1);
  }

  private Growth addGrowth(String topicName, int rangeCount, long topicBytes) {
    String prefix = TopicPrefixes.getGroupPrefix(topicName, 0);
    long reservedCount = capacity.computeReservedRangeCount();
    long maxRangeCount =
        Math.max(0, capacity.computeMaxRangeCount(topics, proposedTopicBytes) - reservedCount);
    boolean isLimited =
        topics.getRangeCount() + proposedRangeCount + rangeCount > maxRangeCount
            && !prefix.equals(topicName)
            && topics.hasRanges(
                prefix,
                Math.min(reservedCount, MAX_SMALL_PREFIX_RANGE_COUNT)
                    - proposedRangeCountsByPrefix.getOrDefault(prefix, 0L));
    var growth =
        new Growth(
            prefix,
            rangeCount,
            topicBytes,
            isLimited ? OptionalLong.of(maxRangeCount) : OptionalLong.empty());
    countGrowth(growth, 1);
    return growth;
  }

  /** Omits a limited command, which the state is expected to refuse. */
  private void countGrowth(Growth growth, int sign) {
    if (growth.rangeCount() > 0 && growth.maxRangeCount().isEmpty()) {
      proposedRangeCount += sign * growth.rangeCount();
      proposedTopicBytes += sign * growth.topicBytes();
      proposedRangeCountsByPrefix.merge(growth.prefix(), sign * growth.rangeCount(), Long::sum);
      proposedRangeCountsByPrefix.remove(growth.prefix(), 0L);
    }
  }
}
