package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.TopicId;
import org.jspecify.annotations.Nullable;

/**
 * One range of a topic, which Kafka calls a partition. Indexes start at 0.
 *
 * @param topicId tells the topic from a deleted one of the same name. The ranges that a group
 *     consumer returns have it. Only {@code GroupConsumer.commit} checks it.
 */
public record TopicRange(String topic, int index, @Nullable TopicId topicId) {
  public TopicRange {
    requireNonNull(topic, "topic");
    Arguments.checkInterval("index", index, 0, Integer.MAX_VALUE);
  }

  public TopicRange(String topic, int index) {
    this(topic, index, null);
  }

  /**
   * Compares the ids only if both ranges have one. A range without an id thus finds a record's
   * range in a map, but the offsets of a deleted topic and of its successor never share an entry.
   */
  @Override
  public boolean equals(Object other) {
    return other instanceof TopicRange range
        && topic.equals(range.topic)
        && index == range.index
        && (topicId == null || range.topicId == null || topicId.equals(range.topicId));
  }

  @Override
  public int hashCode() {
    return 31 * topic.hashCode() + index;
  }

  @Override
  public String toString() {
    return topic + "/" + index;
  }
}
