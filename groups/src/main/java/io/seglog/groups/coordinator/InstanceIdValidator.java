package io.seglog.groups.coordinator;

import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an outdated group from answering {@code FENCED_INSTANCE_ID} or {@code
 * UNRELEASED_INSTANCE_ID}, which are fatal to a client. While this broker was unavailable, a static
 * member may have received a later member id from another coordinator. Only an offset session from
 * before that time can rule this out, and an absent or recreated topic has none.
 */
final class InstanceIdValidator {
  private final HostedGroup group;
  private long lastConflictNanos;

  InstanceIdValidator(HostedGroup group) {
    this.group = group;
    lastConflictNanos = group.getNanoTime();
  }

  /** Records that another broker may hold the group too. */
  void recordConflict() {
    lastConflictNanos = group.getNanoTime();
  }

  /**
   * Discards the group and throws {@code UNKNOWN_MEMBER_ID} if {@code instanceId} belongs to a
   * member that may be older than {@code memberId}.
   */
  void checkMember(String memberId, @Nullable String instanceId) {
    if (instanceId == null
        || memberId.isEmpty()
        || group.getMembers().findMember(memberId).isPresent()) {
      return;
    }
    if (mayHaveOutdatedMember(instanceId)) {
      group.resetGroup();
      throw Errors.UNKNOWN_MEMBER_ID.exception("the member may have joined another coordinator");
    }
  }

  /**
   * Returns whether another coordinator may have removed or replaced {@code instanceId}'s member.
   */
  boolean mayHaveOutdatedMember(String instanceId) {
    long nowNanos = group.getNanoTime();
    long exclusiveSinceNanos =
        nowNanos - Math.min(group.getAvailableNanos(), nowNanos - lastConflictNanos);
    boolean hasEarlierMember =
        group
            .getStateMachine()
            .findStaticMemberId(instanceId)
            .flatMap(group.getMembers()::findMember)
            .filter(member -> exclusiveSinceNanos - member.createdAtNanos > 0)
            .isPresent();
    return hasEarlierMember && !group.getTopics().wasAnySessionValidAt(exclusiveSinceNanos);
  }
}
