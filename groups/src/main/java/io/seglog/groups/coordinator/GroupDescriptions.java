package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupMember;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.protocol.message.TopicAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.Uuid;

/** Describes groups of both types in one form. */
final class GroupDescriptions {
  private GroupDescriptions() {}

  static Set<String> listMemberIds(GroupStateMachine stateMachine) {
    var memberIds = new HashSet<String>();
    stateMachine
        .describeClassicGroup()
        .members()
        .forEach(member -> memberIds.add(member.memberId()));
    stateMachine
        .describeConsumerGroup()
        .members()
        .forEach(member -> memberIds.add(member.memberId()));
    return memberIds;
  }

  /** Returns nothing if no member has joined on this coordinator. */
  static Optional<GroupSummary> summarizeGroup(HostedGroup group) {
    return group
        .getStateMachine()
        .findListing()
        .map(listing ->
            GroupSummary.newBuilder()
                .setGroup(listing.groupId())
                .setState(listing.groupState())
                .setType(listing.groupType())
                .setProtocolType(listing.protocolType())
                .setMemberCount(listMemberIds(group.getStateMachine()).size())
                .build());
  }

  static GroupDescription describeGroup(HostedGroup group) {
    var members = new ArrayList<GroupMember>();
    var classicGroup = group.getStateMachine().describeClassicGroup();
    for (var member : classicGroup.members()) {
      members.add(
          createMember(
              member.memberId(),
              member.clientId(),
              member.clientHost(),
              ClassicPayloads.readAssignment(
                  classicGroup.protocolType(), member.memberAssignment())));
    }
    for (var member : group.getStateMachine().describeConsumerGroup().members()) {
      members.add(
          createMember(
              member.memberId(),
              member.clientId(),
              member.clientHost(),
              member.assignment().topicPartitions().stream()
                  .map(topic ->
                      createAssignment(topic.topicName(), topic.topicId(), topic.partitions()))
                  .toList()));
    }
    members.sort(Comparator.comparing(GroupMember::getMemberId));
    var description = GroupDescription.newBuilder().addAllMembers(members);
    summarizeGroup(group).ifPresent(description::setSummary);
    return description.build();
  }

  static TopicAssignment createAssignment(String topic, Uuid topicId, List<Integer> rangeIndexes) {
    return TopicAssignment.newBuilder()
        .setTopic(topic)
        .setTopicId(TopicUuids.toTopicId(topicId).toKey())
        .addAllRangeIndexes(new TreeSet<>(rangeIndexes))
        .build();
  }

  /** {@code address} is in the form of {@link java.net.InetAddress#toString}. */
  private static GroupMember createMember(
      String memberId, String clientId, String address, List<TopicAssignment> assignment) {
    return GroupMember.newBuilder()
        .setMemberId(memberId)
        .setClientId(clientId)
        .setClientHost(address.substring(address.indexOf('/') + 1))
        .addAllAssignment(assignment)
        .build();
  }
}
