package io.seglog.groups.coordinator;

import io.seglog.protocol.message.TopicAssignment;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.SyncGroupRequestData;

/**
 * Leaves the {@linkplain GroupMembers.MemberState#retainedRanges retained ranges} with their
 * cooperative owners, whatever the leader has assigned. Only these have the positions, so the other
 * ranges can be rebalanced during a shard outage without a skip.
 */
record RetainedRangePinner(HostedGroup group) {
  /** Changes the assignments of {@code request}, which only a leader sends. */
  void pinRanges(SyncGroupRequestData request) {
    var ownerIdsByRange = new HashMap<TopicPartition, String>();
    var pinnedRangesByMemberId = new HashMap<String, Map<String, Set<Integer>>>();
    Map<String, byte[]> previousAssignments = null;
    for (var part : request.assignments()) {
      Map<String, Set<Integer>> retainedRanges = findRetainedRanges(part.memberId());
      if (retainedRanges.isEmpty()) {
        continue;
      }
      if (previousAssignments == null) {
        previousAssignments = group.getStateMachine().collectClassicAssignments();
      }
      // A member that has missed a generation may still claim a range of another.
      for (TopicAssignment topic :
          ClassicPayloads.readAssignment(
              ConsumerProtocol.PROTOCOL_TYPE,
              previousAssignments.getOrDefault(part.memberId(), new byte[0]))) {
        for (int index : topic.getRangeIndexesList()) {
          if (retainedRanges.getOrDefault(topic.getTopic(), Set.of()).contains(index)) {
            ownerIdsByRange.put(new TopicPartition(topic.getTopic(), index), part.memberId());
            pinnedRangesByMemberId
                .computeIfAbsent(part.memberId(), _ -> new TreeMap<>())
                .computeIfAbsent(topic.getTopic(), _ -> new TreeSet<>())
                .add(index);
          }
        }
      }
    }
    if (ownerIdsByRange.isEmpty()) {
      return;
    }
    for (var part : request.assignments()) {
      byte[] unpinned =
          ClassicPayloads.removeAssignedRanges(
              part.assignment(),
              (name, index) -> ownerIdsByRange.containsKey(new TopicPartition(name, index)));
      part.setAssignment(
          ClassicPayloads.addAssignedRanges(
              unpinned, pinnedRangesByMemberId.getOrDefault(part.memberId(), Map.of())));
    }
  }

  private Map<String, Set<Integer>> findRetainedRanges(String memberId) {
    var rangesByTopic = new HashMap<String, Set<Integer>>();
    group
        .getMembers()
        .findMember(memberId)
        .filter(member -> member.isCooperative)
        .ifPresent(member -> rangesByTopic.putAll(member.retainedRanges));
    rangesByTopic.keySet().retainAll(group.getMembers().getSubscription(memberId).topics());
    return rangesByTopic;
  }
}
