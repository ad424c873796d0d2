package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.TopicAssignment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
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

  AssignmentHistory(GroupStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  void addAssignment(ConsumerGroupHeartbeatResponseData.Assignment assignment) {
    rangesByTopicId.keySet().removeIf(topicId -> stateMachine.findTopicName(topicId).isEmpty());
    for (var topic : assignment.topicPartitions()) {
      addRanges(topic.topicId(), topic.partitions());
    }
  }

  MemberSnapshot.History takeSnapshot() {
    var history = MemberSnapshot.History.newBuilder();
    rangesByTopicId.forEach((topicId, ranges) ->
        history.addTopics(
            GroupDescriptions.createAssignment("", topicId, ranges.stream().boxed().toList())));
    return history.build();
  }

  void restoreSnapshot(MemberSnapshot.History history) {
    for (TopicAssignment topic : history.getTopicsList()) {
      addRanges(TopicUuids.toUuid(topic.getTopicId()), topic.getRangeIndexesList());
    }
  }

  private void addRanges(Uuid topicId, List<Integer> rangeIndexes) {
    rangeIndexes.forEach(rangesByTopicId.computeIfAbsent(topicId, _ -> new BitSet())::set);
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
