package io.seglog.groups.coordinator;

import io.seglog.protocol.message.ClassicHeartbeatRequest;
import io.seglog.protocol.message.ClassicHeartbeatResponse;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Detects at a classic member's heartbeat that its assignment is outdated: it has a topic that is
 * deleted or unassignable, or lacks a topic or range that the leader did not know.
 */
final class ClassicAssignmentMonitor {
  /** A report can be lost, but an assignor may also omit a topic on purpose. */
  private static final int MAX_OMISSION_REPORT_COUNT = 3;

  private final HostedGroup group;
  private final AbsentRangeFilter absentRangeFilter;

  /** The member that sent the last assignment to this coordinator, or empty. */
  private String lastLeaderId = "";

  ClassicAssignmentMonitor(HostedGroup group, AbsentRangeFilter absentRangeFilter) {
    this.group = group;
    this.absentRangeFilter = absentRangeFilter;
  }

  /**
   * A leader may never assign the topics of other members, for example if it may not describe them.
   * A report can cause a rebalance, so theirs are counted across generations.
   */
  void recordUnassignedTopics(SyncGroupRequestData request, GroupMembers.MemberState member) {
    Set<String> topics = findUnassignedTopics(request);
    if (!topics.equals(member.unassignedTopics)
        || !Collections.disjoint(
            topics, group.getMembers().getSubscription(request.memberId()).topics())) {
      member.omissionReportCount = 0;
    }
    member.unassignedTopics = topics;
  }

  /** A new leader may know an earlier range count than its predecessor. */
  void recordLeader(SyncGroupRequestData request) {
    if (!request.assignments().isEmpty() && !request.memberId().equals(lastLeaderId)) {
      lastLeaderId = request.memberId();
      group
          .listSubscribedTopics()
          .forEach(name -> group.getTopics().trackTopic(name).getGate().requestGrowthCheck());
    }
  }

  void checkAssignment(
      String memberId,
      boolean toleratesUnavailableRanges,
      ClassicHeartbeatResponse.Builder response) {
    GroupMembers.MemberState member = group.getMembers().getMember(memberId);
    Set<String> unassignableTopics = group.selectUnassignableTopics(memberId);
    if (!member.deletedTopics.isEmpty()) {
      // A Streams thread may be revoking an absent topic, and fails if it is fenced meanwhile.
      Errors error =
          Collections.disjoint(member.deletedTopics, unassignableTopics)
              ? member.refuseDeletedTopic()
              : Errors.REBALANCE_IN_PROGRESS;
      response.setKafkaErrorCode(error.code());
    } else if ((!unassignableTopics.equals(member.unassignableTopics)
            && !defersRevocation(member, unassignableTopics, toleratesUnavailableRanges))
        || absentRangeFilter.hasRemovedExistingRange(member)) {
      response.setKafkaErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
    } else if (!group
            .getTopics()
            .selectUnassignableTopics(member.unassignedTopics)
            .containsAll(member.unassignedTopics)
        && member.omissionReportCount < MAX_OMISSION_REPORT_COUNT) {
      member.omissionReportCount++;
      response.setHasOmittedTopic(true);
    }
  }

  /**
   * Only Java and librdkafka, which set {@code toleratesUnavailableRanges}, are known to act on
   * each report. KafkaJS can drop any number of errors, so another library gets one report per
   * generation, and then {@code REBALANCE_IN_PROGRESS} until it joins.
   */
  void reportOutdatedRangeCount(
      ClassicHeartbeatRequest request, ClassicHeartbeatResponse.Builder response) {
    GroupMembers.MemberState leader =
        group.getMembers().getMember(request.getMember().getMemberId());
    Integer generation = request.getMember().getEpoch();
    boolean mustRejoin = response.getKafkaErrorCode() != Errors.NONE.code();
    if (generation.equals(leader.outdatedGeneration)) {
      if (!mustRejoin) {
        response.setKafkaErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
      }
    } else if (checkAddedRanges(leader, mustRejoin)) {
      response.setHasOmittedRange(true);
      if (!request.getToleratesUnavailableRanges()) {
        leader.outdatedGeneration = generation;
      }
    }
  }

  /** A leader may assign the topics of an unavailable shard as if they had no partitions. */
  private Set<String> findUnassignedTopics(SyncGroupRequestData request) {
    if (request.assignments().isEmpty()) {
      return Set.of();
    }
    var topics = new TreeSet<>(group.listSubscribedTopics());
    request.assignments().stream()
        .flatMap(member ->
            ClassicPayloads.readAssignment(ConsumerProtocol.PROTOCOL_TYPE, member.assignment())
                .stream())
        .filter(topic -> topic.getRangeIndexesCount() > 0)
        .forEach(topic -> topics.remove(topic.getTopic()));
    return topics;
  }

  private boolean defersRevocation(
      GroupMembers.MemberState member,
      Set<String> unassignableTopics,
      boolean toleratesUnavailableRanges) {
    return unassignableTopics.containsAll(member.unassignableTopics)
        && group
            .getTopics()
            .defersRevocation(
                unassignableTopics.stream()
                    .filter(name -> !member.unassignableTopics.contains(name))
                    .toList(),
                toleratesUnavailableRanges);
  }

  /**
   * Returns whether the assignment lacks a range that was added to a subscribed topic, or has one
   * that a recreated topic lacks. The check of a topic stays pending while it is unassigned, or
   * while the leader {@code mustRejoin}.
   */
  private boolean checkAddedRanges(GroupMembers.MemberState leader, boolean mustRejoin) {
    List<TrackedTopic> grownTopics =
        group.getTopics().listGrownTopics().stream()
            .filter(topic -> !leader.unassignedTopics.contains(topic.getName()))
            .toList();
    if (grownTopics.isEmpty()) {
      return false;
    }
    var classicGroup = group.getStateMachine().describeClassicGroup();
    if (!classicGroup.groupState().equals(GroupState.STABLE.toString())) {
      return false;
    }
    var rangeCountsByTopic = new HashMap<String, Integer>();
    for (var member : classicGroup.members()) {
      for (var topic :
          ClassicPayloads.readAssignment(classicGroup.protocolType(), member.memberAssignment())) {
        topic
            .getRangeIndexesList()
            .forEach(index -> rangeCountsByTopic.merge(topic.getTopic(), index + 1, Math::max));
      }
    }
    // A static leader that has skipped the assignment has no unassignedTopics.
    group.listSubscribedTopics().forEach(name -> rangeCountsByTopic.putIfAbsent(name, 0));
    boolean hasOmittedRange = false;
    for (TrackedTopic topic : grownTopics) {
      int assignedCount = rangeCountsByTopic.getOrDefault(topic.getName(), topic.getRangeCount());
      boolean isCountCurrent = assignedCount == topic.getRangeCount();
      if (!isCountCurrent || !mustRejoin) {
        hasOmittedRange |= topic.getGate().recordGrowthCheck(isCountCurrent);
      }
    }
    return hasOmittedRange;
  }
}
