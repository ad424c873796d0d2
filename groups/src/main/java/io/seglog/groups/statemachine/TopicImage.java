package io.seglog.groups.statemachine;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.jspecify.annotations.Nullable;

/** The assignable topics of one group, in the form in which the library looks them up. */
final class TopicImage implements CoordinatorMetadataImage {
  /** {@code image} resolves the deleted ids. */
  private record Delta(
      Collection<Uuid> createdTopicIds, Set<Uuid> deletedTopicIds, CoordinatorMetadataImage image)
      implements CoordinatorMetadataDelta {
    @Override
    public Collection<Uuid> changedTopicIds() {
      return createdTopicIds;
    }
  }

  private final Map<String, TopicMetadata> topicsByName = new TreeMap<>();
  private final Map<Uuid, TopicMetadata> topicsById = new TreeMap<>();
  private long version;

  TopicImage(long version) {
    this.version = version;
  }

  /** Adds or replaces a topic, or removes it if {@code topic} is null, and returns the change. */
  CoordinatorMetadataDelta setTopic(String name, @Nullable TopicMetadata topic) {
    var removedTopics = new TopicImage(0);
    TopicMetadata previous = topicsByName.remove(name);
    if (previous != null) {
      topicsById.remove(previous.id());
      removedTopics.addTopic(previous);
    }
    if (topic != null) {
      addTopic(topic);
    }
    version++;
    return new Delta(
        topic == null ? List.of() : List.of(topic.id()), removedTopics.topicIds(), removedTopics);
  }

  private void addTopic(TopicMetadata topic) {
    topicsByName.put(topic.name(), topic);
    topicsById.put(topic.id(), topic);
  }

  @Override
  public Set<Uuid> topicIds() {
    return topicsById.keySet();
  }

  @Override
  public Set<String> topicNames() {
    return topicsByName.keySet();
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(String topicName) {
    return Optional.ofNullable(topicsByName.get(topicName));
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(Uuid topicId) {
    return Optional.ofNullable(topicsById.get(topicId));
  }

  @Override
  public CoordinatorMetadataDelta emptyDelta() {
    return CoordinatorMetadataDelta.EMPTY;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public boolean isEmpty() {
    return topicsByName.isEmpty();
  }
}
