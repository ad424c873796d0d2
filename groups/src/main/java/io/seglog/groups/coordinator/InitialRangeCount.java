package io.seglog.groups.coordinator;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.LatestStart.InitialRanges;
import io.seglog.protocol.message.TopicKey;
import java.util.OptionalInt;

/**
 * The fewest ranges that one topic had at the start of a native {@code LATEST} member. The shard
 * stores the count, so that a later member skips nothing in a range or topic created since.
 */
final class InitialRangeCount {
  private TopicId reportedTopicId = new TopicId(0, 0);
  private int reportedCount = Integer.MAX_VALUE;
  private int storedCount = Integer.MAX_VALUE;

  /** Of two topic ids, one is of a deleted topic, so the current topic has no initial range. */
  void addReport(InitialRanges ranges) {
    TopicId topicId = TopicId.fromKey(ranges.getTopicId());
    boolean isSameTopic = reportedCount == Integer.MAX_VALUE || reportedTopicId.equals(topicId);
    reportedCount = isSameTopic ? Math.clamp(ranges.getRangeCount(), 0, reportedCount) : 0;
    reportedTopicId = topicId;
  }

  void clearReports() {
    reportedCount = Integer.MAX_VALUE;
    beginSession();
  }

  void beginSession() {
    storedCount = Integer.MAX_VALUE;
  }

  /** Returns the count for {@code topicId} if it is below each earlier result of this session. */
  OptionalInt takeLoweredCount(TopicKey topicId) {
    int count =
        reportedCount == Integer.MAX_VALUE || reportedTopicId.toKey().equals(topicId)
            ? reportedCount
            : 0;
    if (count >= storedCount) {
      return OptionalInt.empty();
    }
    storedCount = count;
    return OptionalInt.of(count);
  }
}
