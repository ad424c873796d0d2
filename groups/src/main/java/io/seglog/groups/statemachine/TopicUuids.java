package io.seglog.groups.statemachine;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.TopicKey;
import org.apache.kafka.common.Uuid;

/** Converts topic ids to and from Kafka's type, which holds the same 128 bits. */
public final class TopicUuids {
  private TopicUuids() {}

  public static Uuid toUuid(TopicKey topicId) {
    return new Uuid(topicId.getHigh(), topicId.getLow());
  }

  public static TopicId toTopicId(Uuid id) {
    return new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }
}
