package io.seglog.metadata.state;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.SegmentInfo;
import java.util.function.Consumer;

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

  void reportRangeExpiry(Topic topic, int rangeIndex) {
    listener.onExpirySet(
        topic.getId(), topic.getRange(rangeIndex).computeExpiryMillis(topic.getConfig()));
    if (topic.isCompacted()) {
      listener.onCompactedRangeChanged(topic.getId().getRangeId(rangeIndex));
    }
  }
}
