package io.seglog.groups.coordinator;

import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.StickyAssignor;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Removes the ranges that a recreated topic lacks from the payloads of classic members, whose
 * metadata may be that of the deleted topic. The range count of an unavailable shard may be
 * outdated, so it is not applied. A cooperative member that keeps such a topic gets no further
 * range of it.
 */
record AbsentRangeFilter(HostedGroup group) {
  /** Java's sticky assignors count an absent owned range toward a quota, and then throw. */
  void filterJoinResponse(
      JoinGroupResponseData response, Consumer<JoinGroupResponseData> callback) {
    boolean isEager = StickyAssignor.STICKY_ASSIGNOR_NAME.equals(response.protocolName());
    if (!isForStickyLeader(response)) {
      callback.accept(response);
      return;
    }
    group
        .getTopics()
        .awaitLookups(
            group.listSubscribedTopics(),
            () ->
                callback.accept(
                    group.isDiscarded()
                        ? new JoinGroupResponseData().setErrorCode(Errors.NOT_COORDINATOR.code())
                        : removeOwnedRanges(response, isEager)));
  }

  static boolean isForStickyLeader(JoinGroupResponseData response) {
    return !response.members().isEmpty()
        && (StickyAssignor.STICKY_ASSIGNOR_NAME.equals(response.protocolName())
            || CooperativeStickyAssignor.COOPERATIVE_STICKY_ASSIGNOR_NAME.equals(
                response.protocolName()));
  }

  /** Records the removed ranges in {@code memberId}'s state. */
  byte[] filterAssignment(String memberId, byte[] assignment) {
    GroupMembers.MemberState member = group.getMembers().getMember(memberId);
    member.absentIndexesByTopic.clear();
    if (member.needsUnmodifiedAssignment) {
      return assignment;
    }
    return ClassicPayloads.removeAssignedRanges(
        assignment,
        (name, index) -> {
          boolean isAbsent =
              isAbsentRange(memberId, name, index) || isNewUnavailableRange(member, name, index);
          if (isAbsent) {
            member.absentIndexesByTopic.merge(name, index, Math::min);
          }
          return isAbsent;
        });
  }

  /** Once a removed range exists, the leader's assignment looks complete. */
  boolean hasRemovedExistingRange(GroupMembers.MemberState member) {
    return member.absentIndexesByTopic.entrySet().stream()
        .anyMatch(entry ->
            group
                .getTopics()
                .findTopic(entry.getKey())
                .filter(topic ->
                    topic.getGate().isAssignable() && entry.getValue() < topic.getRangeCount())
                .isPresent());
  }

  private JoinGroupResponseData removeOwnedRanges(JoinGroupResponseData response, boolean isEager) {
    for (var member : response.members()) {
      member.setMetadata(
          ClassicPayloads.removeOwnedRanges(
              member.metadata(),
              isEager,
              (name, index) -> isAbsentRange(member.memberId(), name, index)));
    }
    return response;
  }

  /** The member would wait for the range's offset. */
  private boolean isNewUnavailableRange(GroupMembers.MemberState member, String name, int index) {
    Set<Integer> retainedIndexes = member.retainedRanges.get(name);
    return retainedIndexes != null
        && !retainedIndexes.contains(index)
        && group.getTopics().keepsOwners(name);
  }

  /** Only a member of the consumer protocol type has subscribed topics. */
  private boolean isAbsentRange(String memberId, String name, int index) {
    return group.getMembers().getSubscription(memberId).topics().contains(name)
        && group
            .getTopics()
            .findTopic(name)
            .filter(topic ->
                topic.isAbsent()
                    || (topic.getState() instanceof TopicState.Open
                        && index >= topic.getRangeCount()))
            .isPresent();
  }
}
