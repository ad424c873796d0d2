package io.seglog.metadata.state;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardGeneration;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The inputs that the commands of one batch share. */
record CommandContext(
    int version,
    long timeMillis,
    long earliestMillis,
    long maxRangeCount,
    long maxOffsetBytes,
    long maxHistoryEntryCount,
    RangeMemory rangeMemory,
    StorageTable storages,
    ShardGeneration generation,
    ShardListener listener) {
  boolean hasTopicRules() {
    return version >= ShardState.TOPIC_RULES_COMMAND_VERSION;
  }

  Consumer<SegmentInfo> createDeletionReporter(RangeId rangeId) {
    return segment -> {
      storages.toggleDigests(rangeId, segment);
      listener.onSegmentDeleted(rangeId, segment);
    };
  }

  void reportRangeChange(Topic topic, int rangeIndex) {
    listener.onRangeChanged(
        topic.getId().getRangeId(rangeIndex), topic.getRange(rangeIndex).getLeaderId());
  }

  /** Ends the suspension of retention and compaction in {@code topic}, if there is one. */
  void resumeCleanup(Topic topic) {
    if (topic.isCleanupSuspended()) {
      topic.resumeCleanup();
      IntStream.range(0, topic.getRangeCount()).forEach(index -> reportRangeExpiry(topic, index));
    }
  }

  void reportRangeExpiry(Topic topic, int rangeIndex) {
    listener.onExpirySet(
        topic.getId(), topic.getRange(rangeIndex).computeExpiryMillis(topic.getRetentionConfig()));
    if (topic.isCompacted()) {
      listener.onCompactedRangeChanged(topic.getId().getRangeId(rangeIndex));
    }
  }
}
