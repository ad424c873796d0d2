package io.seglog.groups.coordinator;

import io.seglog.protocol.message.TopicAssignment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;

/**
 * Decides whether the members of a classic group must not be told of a rebalance yet. An eager
 * owner drops its positions in it. In an unavailable topic with neither an offset nor a start,
 * {@code auto.offset.reset=latest} would then apply only after the outage, and skip its records.
 */
final class RebalanceDeferral {
  private final HostedGroup group;

  /** Whether the join of a member id waits for the rebalance. */
  private final Predicate<String> isJoining;

  /** The topics of the joins since the last completed one, which no subscription has yet. */
  private final Set<String> joinTopics = new HashSet<>();

  RebalanceDeferral(HostedGroup group, Predicate<String> isJoining) {
    this.group = group;
    this.isJoining = isJoining;
  }

  void recordJoin(Set<String> topics) {
    if (group.getTopics().hasUnknownPosition()) {
      topics.forEach(group.getTopics()::trackTopic);
      joinTopics.addAll(topics);
    }
  }

  void recordCompletedJoin() {
    joinTopics.clear();
  }

  /** Runs {@code callback} once {@link #isDeferred} reflects an outage that has just begun. */
  void awaitLookups(Runnable callback) {
    if (group.getStateMachine().isPreparingClassicRebalance()) {
      group
          .getTopics()
          .awaitLookups(listTopicsAtRisk().stream().map(TrackedTopic::getName).toList(), callback);
    } else {
      callback.run();
    }
  }

  /**
   * Returns true while an eager member still has such a position, unless the next owner of a
   * healthy range would skip records instead.
   */
  boolean isDeferred() {
    if (!group.getStateMachine().isPreparingClassicRebalance()) {
      return false;
    }
    List<String> unavailableNames =
        listTopicsAtRisk().stream()
            .filter(TrackedTopic::isShardUnavailable)
            .map(TrackedTopic::getName)
            .toList();
    if (unavailableNames.isEmpty()
        || !group
            .getTopics()
            .defersRevocation(unavailableNames, /* toleratesUnavailableRanges= */ false)) {
      return false;
    }
    Map<String, BitSet> eagerRangesByTopic = collectOwnedRanges(member -> !member.isCooperative);
    Map<String, BitSet> ownedRangesByTopic = collectOwnedRanges(_ -> true);
    var subscribedNames = new HashSet<>(group.getMembers().listSubscribedTopics());
    subscribedNames.addAll(joinTopics);
    return unavailableNames.stream().anyMatch(eagerRangesByTopic::containsKey)
        && subscribedNames.stream()
            .flatMap(name -> group.getTopics().findTopic(name).stream())
            .noneMatch(topic ->
                topic.getState() instanceof TopicState.Open(OpenTopic open)
                    && !open.session().hasAllPositions(open.getRangeCount())
                    && ownedRangesByTopic.getOrDefault(topic.getName(), new BitSet()).cardinality()
                        < open.getRangeCount());
  }

  private List<TrackedTopic> listTopicsAtRisk() {
    if (!group.getTopics().hasUnknownPosition()) {
      return List.of();
    }
    return group.getMembers().listSubscribedTopics().stream()
        .sorted()
        .flatMap(name -> group.getTopics().findTopic(name).stream())
        .filter(TrackedTopic::hasUnknownPosition)
        .toList();
  }

  /** Omits the members that have left or joined again, or have been told to. */
  private Map<String, BitSet> collectOwnedRanges(Predicate<GroupMembers.MemberState> filter) {
    var rangesByTopic = new HashMap<String, BitSet>();
    Map<String, byte[]> assignmentsByMemberId = group.getStateMachine().collectClassicAssignments();
    for (String memberId : group.getStateMachine().listClassicMemberIds()) {
      byte[] assignment = assignmentsByMemberId.get(memberId);
      GroupMembers.MemberState member = group.getMembers().findMember(memberId).orElse(null);
      if (assignment == null
          || member == null
          || !filter.test(member)
          || member.mayRejoin
          || isJoining.test(memberId)) {
        continue;
      }
      for (TopicAssignment topic :
          ClassicPayloads.readAssignment(ConsumerProtocol.PROTOCOL_TYPE, assignment)) {
        int rangeCount =
            group
                .getTopics()
                .findTopic(topic.getTopic())
                .map(TrackedTopic::getRangeCount)
                .orElse(0);
        for (int index : topic.getRangeIndexesList()) {
          if (index >= 0
              && index < rangeCount
              && !member.unassignableTopics.contains(topic.getTopic())) {
            rangesByTopic.computeIfAbsent(topic.getTopic(), _ -> new BitSet()).set(index);
          }
        }
      }
    }
    return rangesByTopic;
  }
}
