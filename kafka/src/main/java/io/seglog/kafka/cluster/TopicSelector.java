package io.seglog.kafka.cluster;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.TopicKey;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A topic as a request names it: by name or, in newer versions, by id with an empty name. */
public record TopicSelector(String name, Uuid id) {
  public static TopicSelector ofName(String name) {
    return new TopicSelector(name, Uuid.ZERO_UUID);
  }

  /** Prefers the name if a request has both. */
  public static TopicSelector of(@Nullable String name, Uuid id) {
    return name == null || name.isEmpty() ? new TopicSelector("", id) : ofName(name);
  }

  public static Uuid toUuid(TopicKey topicId) {
    return new Uuid(topicId.getHigh(), topicId.getLow());
  }

  public boolean hasId() {
    return !id.equals(Uuid.ZERO_UUID);
  }

  public TopicId getTopicId() {
    return new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }
}
