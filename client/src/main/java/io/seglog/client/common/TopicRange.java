package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

/**
 * One range of a topic, which Kafka calls a partition. Indexes start at 0.
 *
 * @param recreationCount 0, except in the ranges of a group consumer whose topic was deleted and
 *     created again while it ran. It keeps the offsets of those topics apart in a map. Only {@code
 *     GroupConsumer.commit} checks it.
 */
public record TopicRange(String topic, int index, int recreationCount) {
  public TopicRange {
    requireNonNull(topic, "topic");
    Arguments.checkInterval("index", index, 0, Integer.MAX_VALUE);
    Arguments.checkInterval("recreationCount", recreationCount, 0, Integer.MAX_VALUE);
  }

  public TopicRange(String topic, int index) {
    this(topic, index, 0);
  }

  /** Returns this range with another {@code recreationCount}. */
  public TopicRange withRecreationCount(int count) {
    return new TopicRange(topic, index, count);
  }

  @Override
  public String toString() {
    return topic + "/" + index;
  }
}
