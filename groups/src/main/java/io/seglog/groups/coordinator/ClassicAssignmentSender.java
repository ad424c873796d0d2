package io.seglog.groups.coordinator;

import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers a classic member's successful sync, once the lookups of its topics have ended. It removes
 * the unassignable topics from the member's part, or makes the member join again.
 */
final class ClassicAssignmentSender {
  /** A Streams leader refreshes its metadata within seconds after a shard has returned. */
  private static final int MAX_MISSING_INPUT_COUNT = 5;

  /** A member joins again without a backoff. */
  private static final long MISSING_INPUT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final HostedGroup group;
  private final AbsentRangeFilter absentRangeFilter;

  ClassicAssignmentSender(
      EventLoop eventLoop, HostedGroup group, AbsentRangeFilter absentRangeFilter) {
    this.eventLoop = eventLoop;
    this.group = group;
    this.absentRangeFilter = absentRangeFilter;
  }

  void sendAssignment(
      String memberId,
      String groupType,
      SyncGroupResponseData response,
      Consumer<SyncGroupResponseData> callback) {
    group
        .getTopics()
        .awaitLookups(
            group.getMembers().getSubscription(memberId).topics(),
            () -> {
              if (group.isDiscarded()) {
                callback.accept(
                    new SyncGroupResponseData().setErrorCode(Errors.NOT_COORDINATOR.code()));
              } else if (group
                  .getTopics()
                  .isAnyOversized(group.getMembers().getSubscription(memberId).topics())) {
                callback.accept(
                    new SyncGroupResponseData().setErrorCode(Errors.GROUP_MAX_SIZE_REACHED.code()));
              } else if (!groupType.equals(group.getGroupType())) {
                // A conversion drops topics that were still loading, so others may own their ranges
                // now.
                callback.accept(
                    new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
              } else if (isStreamsInputWronglyMissing(memberId, response.assignment())) {
                eventLoop.schedule(
                    MISSING_INPUT_DELAY_NANOS,
                    () ->
                        callback.accept(
                            new SyncGroupResponseData()
                                .setErrorCode(Errors.REBALANCE_IN_PROGRESS.code())));
              } else {
                GroupMembers.MemberState member = group.getMembers().getMember(memberId);
                var unassignableTopics = new TreeSet<>(group.selectUnassignableTopics(memberId));
                if (member.isCooperative) {
                  // A new owner's fetch of offsets would cost the others their positions.
                  group.getMembers().getSubscription(memberId).topics().stream()
                      .filter(group.getTopics()::keepsOwners)
                      .forEach(unassignableTopics::add);
                }
                unassignableTopics.removeIf(name ->
                    member.retainedRanges.containsKey(name) && group.getTopics().keepsOwners(name));
                releaseDeletedTopics(member, unassignableTopics);
                member.unassignableTopics = unassignableTopics;
                response.setAssignment(
                    absentRangeFilter.filterAssignment(
                        memberId,
                        ClassicPayloads.removeTopics(
                            response.assignment(),
                            unassignableTopics,
                            member.needsUnmodifiedAssignment)));
                if (!group.getMembers().getSubscription(memberId).topics().isEmpty()) {
                  group
                      .getTopics()
                      .recordAssignment(
                          ClassicPayloads.readAssignment(
                              ConsumerProtocol.PROTOCOL_TYPE, response.assignment()));
                }
                member.hasClassicAssignment = true;
                member.retainedRanges = Map.of();
                member.hasFetchedOffsets = false;
                member.mayRejoin = false;
                callback.accept(response);
              }
            });
  }

  /**
   * A Streams leader takes an unavailable input without route hints as deleted, and its assignment
   * would stop the job permanently. Counts the cases in which every topic is available.
   */
  private boolean isStreamsInputWronglyMissing(String memberId, byte[] assignment) {
    GroupMembers.MemberState member = group.getMembers().getMember(memberId);
    if (!member.needsUnmodifiedAssignment || !ClassicPayloads.hasMissingStreamsInput(assignment)) {
      member.missingInputCount = 0;
      return false;
    }
    List<TrackedTopic> topics =
        group.getMembers().getSubscription(memberId).topics().stream()
            .map(group.getTopics()::trackTopic)
            .toList();
    if (topics.stream().anyMatch(TrackedTopic::isShardUnavailable)) {
      member.missingInputCount = 0;
      return true;
    }
    return topics.stream().noneMatch(TrackedTopic::isAbsent)
        && ++member.missingInputCount <= MAX_MISSING_INPUT_COUNT;
  }

  /**
   * A cooperative member keeps its position unless one assignment omits the range, so this adds the
   * deleted topics to {@code unassignableTopics}. A member that would fail on that assignment stays
   * fenced until it has joined without those topics.
   */
  private static void releaseDeletedTopics(
      GroupMembers.MemberState member, Set<String> unassignableTopics) {
    if (!member.needsUnmodifiedAssignment) {
      unassignableTopics.addAll(member.deletedTopics);
    } else if (member.ownedTopics != null) {
      member.deletedTopics.retainAll(member.ownedTopics);
    }
    member.deletedTopics.removeAll(unassignableTopics);
    member.ownedTopics = null;
  }
}
