package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

/** One range of a topic, which Kafka calls a partition. Indexes start at 0. */
public record TopicRange(String topic, int index) {
  public TopicRange {
    requireNonNull(topic, "topic");
    Arguments.checkInterval("index", index, 0, Integer.MAX_VALUE);
  }

  @Override
  public String toString() {
    return topic + "/" + index;
  }
}
