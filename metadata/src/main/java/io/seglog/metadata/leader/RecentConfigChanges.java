package io.seglog.metadata.leader;

import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.Clock;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The topics whose config this replica of a shard has recently changed. A new leader repeats their
 * notices, which the previous one may not have delivered.
 */
final class RecentConfigChanges {
  private static final int MAX_TOPIC_COUNT = 2048;
  private static final int ENTRY_SIZE_BYTES = 96;
  private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Clock clock;
  private final SequencedMap<TopicKey, Long> changeNanosByTopic = new LinkedHashMap<>();

  RecentConfigChanges(Clock clock) {
    this.clock = clock;
  }

  long getSizeBytes() {
    return (long) changeNanosByTopic.size() * ENTRY_SIZE_BYTES;
  }

  /** Keeps only existing topics, so that churn leaves no entries. */
  void recordOperation(Operation operation, boolean hasSucceeded) {
    if (operation.hasDeleteTopic()) {
      changeNanosByTopic.remove(operation.getDeleteTopic().getTopicId());
    } else if (operation.hasAlterTopic() && hasSucceeded) {
      changeNanosByTopic.putLast(operation.getAlterTopic().getTopicId(), clock.getNanoTime());
      if (changeNanosByTopic.size() > MAX_TOPIC_COUNT) {
        changeNanosByTopic.pollFirstEntry();
      }
    }
  }

  void repeatNotices(TopicTable topics, ShardListener listener) {
    changeNanosByTopic.values().removeIf(nanos -> clock.getNanoTime() - nanos > MAX_AGE_NANOS);
    for (TopicKey topicId : changeNanosByTopic.keySet()) {
      Result<Topic> result = topics.resolveTopic(topicId);
      if (result.isSuccess()) {
        Topic topic = result.getValue();
        for (int index = 0; index < topic.getRangeCount(); index++) {
          listener.onRangeChanged(
              topic.getId().getRangeId(index), topic.getRange(index).getLeaderId());
        }
      }
    }
  }
}
