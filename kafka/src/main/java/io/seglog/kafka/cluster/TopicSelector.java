package io.seglog.kafka.cluster;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.TopicId;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A topic as a request names it: by name or, in newer versions, by id with an empty name. It is
 * comparable so that a hash map stays fast when a client chooses colliding names or ids.
 */
public record TopicSelector(String name, Uuid id) implements Comparable<TopicSelector> {
  public static TopicSelector ofName(String name) {
    return new TopicSelector(name, Uuid.ZERO_UUID);
  }

  /** Prefers the name if a request has both. */
  public static TopicSelector of(@Nullable String name, Uuid id) {
    return name == null || name.isEmpty() ? new TopicSelector("", id) : ofName(name);
  }

  @Override
  public int compareTo(TopicSelector other) {
    return name.equals(other.name) ? id.compareTo(other.id) : name.compareTo(other.name);
  }

  public boolean hasId() {
    return !id.equals(Uuid.ZERO_UUID);
  }

  /** Returns null for a topic that is selected by its id. */
  public @Nullable String findName() {
    return hasId() ? null : name;
  }

  public TopicId getTopicId() {
    return TopicUuids.toTopicId(id);
  }
}
