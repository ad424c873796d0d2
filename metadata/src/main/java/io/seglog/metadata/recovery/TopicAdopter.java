package io.seglog.metadata.recovery;

import io.seglog.metadata.state.RecoveredState;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.ObservedTopicName;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardRecoveryReport;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds the topics that have data replicas, and that the source of a recovery lacks. */
record TopicAdopter(
    ShardState state,
    ShardInventory inventory,
    RecoveredState recovered,
    ShardRecoveryReport.Builder report) {
  static final int MAX_REPORTED_NAME_COUNT = 100;

  /**
   * A name goes to its last topic. The epochs of a topic exceed all those of the earlier ones of
   * its name, so a higher epoch also proves that the source's topic of that name was deleted.
   */
  void addUnknownTopics(Set<TopicId> foundIds, Map<TopicId, ObservedTopicName> namesByTopic) {
    List<TopicId> unknownIds = foundIds.stream().filter(this::isUnknown).toList();
    var assignedNames = new HashSet<String>();
    namesByTopic.entrySet().stream()
        .filter(entry -> foundIds.contains(entry.getKey()))
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().getEpoch()))
        .filter(entry -> isUnknown(entry.getKey()) && assignedNames.add(entry.getValue().getName()))
        .forEachOrdered(entry -> addNamedTopic(entry.getKey(), entry.getValue()));
    unknownIds.stream().filter(this::isUnknown).forEachOrdered(this::addUnnamedTopic);
  }

  /** The source also remembers the topics that were deleted recently. */
  static boolean isUnknown(ShardState state, TopicId topicId) {
    var create = CreateTopic.newBuilder().setTopicId(topicId.toKey());
    return !state.isChangeDecided(Operation.newBuilder().setCreateTopic(create).build());
  }

  private boolean isUnknown(TopicId topicId) {
    return isUnknown(state, topicId);
  }

  private void addNamedTopic(TopicId topicId, ObservedTopicName observed) {
    Topic namesake = state.getTopics().findTopic(observed.getName());
    if (namesake != null) {
      if (observed.getEpoch() <= findMaxEpoch(namesake)) {
        return;
      }
      recovered.removeTopic(namesake, inventory.getMaxTimeMillis());
    }
    recovered.addTopic(observed.getName(), topicId, observed.getTopicFirstEpoch());
    report.setAddedTopicCount(report.getAddedTopicCount() + 1);
    if (report.getAddedTopicNamesCount() < MAX_REPORTED_NAME_COUNT) {
      report.addAddedTopicNames(observed.getName());
    }
  }

  /**
   * A recovery that has restored a deleted topic raises its epochs above those of its successor.
   */
  private int findMaxEpoch(Topic topic) {
    return IntStream.range(0, topic.getRangeCount())
        .map(index -> topic.getRange(index).getEpoch())
        .reduce(Math.max(topic.getFirstEpoch(), inventory.findMaxEpoch(topic.getId())), Math::max);
  }

  private void addUnnamedTopic(TopicId topicId) {
    String name =
        Stream.iterate(TopicNames.formatRecoveredName(topicId), candidate -> candidate + "0")
            .filter(candidate -> state.getTopics().findTopic(candidate) == null)
            .findFirst()
            .orElseThrow();
    recovered.addTopic(name, topicId, /* firstEpoch= */ 0);
    report.setUnnamedTopicCount(report.getUnnamedTopicCount() + 1);
    if (report.getUnnamedTopicNamesCount() < MAX_REPORTED_NAME_COUNT) {
      report.addUnnamedTopicNames(name);
    }
  }
}
