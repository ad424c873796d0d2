package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.TopicAssignment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * The ranges that a KIP-848 member has been assigned since it last joined.
 *
 * <p>A Kafka consumer joins again in the background under the same id, and then sends commits for
 * the ranges that it lost with its new epoch. The state machine accepts any commit with that epoch.
 */
final class AssignmentHistory {
  private final GroupStateMachine stateMachine;
  private final Map<Uuid, BitSet> rangesByTopicId = new TreeMap<>();

  /** The id under which each topic was last assigned. */
  private final Map<String, Uuid> topicIdsByName = new TreeMap<>();

  AssignmentHistory(GroupStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  /** Returns the part of {@code assignment} that the history lacks. */
  List<TopicAssignment> selectNewRanges(ConsumerGroupHeartbeatResponseData.Assignment assignment) {
    return assignment.topicPartitions().stream()
        .map(topic -> {
          BitSet known = rangesByTopicId.getOrDefault(topic.topicId(), new BitSet());
          return GroupDescriptions.createAssignment(
              stateMachine.findTopicName(topic.topicId()).orElse(""),
              topic.topicId(),
              topic.partitions().stream().filter(index -> !known.get(index)).toList());
        })
        .filter(topic -> topic.getRangeIndexesCount() > 0)
        .toList();
  }

  void addAssignment(ConsumerGroupHeartbeatResponseData.Assignment assignment) {
    for (var topic : assignment.topicPartitions()) {
      addRanges(
          topic.topicId(),
          stateMachine.findTopicName(topic.topicId()).orElse(""),
          topic.partitions());
    }
  }

  /** Forgets the deleted and unassignable topics that the member has given up. */
  void removeReleasedTopics(List<ConsumerGroupHeartbeatRequestData.TopicPartitions> ownedRanges) {
    Set<Uuid> ownedIds =
        ownedRanges.stream().map(topic -> topic.topicId()).collect(Collectors.toSet());
    rangesByTopicId
        .keySet()
        .removeIf(topicId ->
            !ownedIds.contains(topicId) && stateMachine.findTopicName(topicId).isEmpty());
    topicIdsByName.values().retainAll(rangesByTopicId.keySet());
  }

  MemberSnapshot.History takeSnapshot() {
    var history = MemberSnapshot.History.newBuilder();
    var namesByTopicId = new HashMap<Uuid, String>();
    topicIdsByName.forEach((name, topicId) -> namesByTopicId.put(topicId, name));
    rangesByTopicId.forEach((topicId, ranges) ->
        history.addTopics(
            GroupDescriptions.createAssignment(
                namesByTopicId.getOrDefault(topicId, ""),
                topicId,
                ranges.stream().boxed().toList())));
    return history.build();
  }

  void restoreSnapshot(MemberSnapshot.History history) {
    for (TopicAssignment topic : history.getTopicsList()) {
      addRanges(
          TopicUuids.toUuid(topic.getTopicId()), topic.getTopic(), topic.getRangeIndexesList());
    }
  }

  private void addRanges(Uuid topicId, String name, List<Integer> rangeIndexes) {
    topicIdsByName.put(name, topicId);
    rangeIndexes.forEach(rangesByTopicId.computeIfAbsent(topicId, _ -> new BitSet())::set);
  }

  /** Returns whether the member may still hold a position in a topic named {@code name}. */
  boolean containsTopic(String name) {
    return topicIdsByName.containsKey(name);
  }

  /** Returns a view of the names for which {@link #containsTopic} holds. */
  Set<String> getTopicNames() {
    return topicIdsByName.keySet();
  }

  /** Returns whether the member was last assigned a predecessor of {@code topic}. */
  boolean containsPredecessor(AssignableTopic topic) {
    return !topicIdsByName.getOrDefault(topic.name(), topic.id()).equals(topic.id());
  }

  void checkAssigned(AssignableTopic topic, List<CommittedOffset> offsets) {
    BitSet ranges = rangesByTopicId.get(topic.id());
    for (CommittedOffset offset : offsets) {
      int index = offset.getRangeIndex();
      if (ranges == null || index < 0 || !ranges.get(index)) {
        throw Errors.STALE_MEMBER_EPOCH.exception(
            "range %s/%d has not been assigned to the member since it joined"
                .formatted(topic.name(), index));
      }
    }
  }
}
