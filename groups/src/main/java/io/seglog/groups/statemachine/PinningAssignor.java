package io.seglog.groups.statemachine;

import java.util.LinkedHashMap;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberAssignment;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.modern.MemberAssignmentImpl;

/**
 * Gives no range of the topics in {@code pinnedIds} a new owner. That member could not fetch its
 * offset, and Java's consumer then throws from {@code poll}.
 */
record PinningAssignor(ConsumerGroupPartitionAssignor delegate, Set<Uuid> pinnedIds)
    implements ConsumerGroupPartitionAssignor {
  @Override
  public String name() {
    return delegate.name();
  }

  @Override
  public GroupAssignment assign(GroupSpec group, SubscribedTopicDescriber topics) {
    GroupAssignment proposed = delegate.assign(group, topics);
    if (pinnedIds.isEmpty()) {
      return proposed;
    }
    var assignmentsByMemberId = new LinkedHashMap<String, MemberAssignment>();
    proposed
        .members()
        .forEach((memberId, assignment) -> {
          var indexesByTopicId = new LinkedHashMap<>(assignment.partitions());
          indexesByTopicId.keySet().removeAll(pinnedIds);
          Set<Uuid> subscribedIds = group.memberSubscription(memberId).subscribedTopicIds();
          group
              .memberAssignment(memberId)
              .partitions()
              .forEach((topicId, indexes) -> {
                if (pinnedIds.contains(topicId) && subscribedIds.contains(topicId)) {
                  indexesByTopicId.put(topicId, indexes);
                }
              });
          assignmentsByMemberId.put(memberId, new MemberAssignmentImpl(indexesByTopicId));
        });
    return new GroupAssignment(assignmentsByMemberId);
  }
}
