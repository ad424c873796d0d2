package io.seglog.metadata.state;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.MembershipVersion;
import org.jspecify.annotations.Nullable;

/** Keeps a coordinator with outdated members from taking over a group's offsets in a topic. */
final class MembershipFence {
  static final Failure OUTDATED =
      Failures.create(ErrorCode.STALE_EPOCH, "the group's members have changed since their load");

  private MembershipFence() {}

  /** {@code current} has set the entry's epoch, and is null if there is no entry. */
  static boolean admitsAdvance(@Nullable AdvanceGroupEpoch current, AdvanceGroupEpoch advance) {
    MembershipVersion requested = advance.getMembership();
    if (current == null
        || current.getMembership().getMembershipId() != requested.getMembershipId()) {
      return !advance.hasRestoredOutageCount();
    }
    MembershipVersion stored = current.getMembership();
    if (stored.getClaimEpoch() >= requested.getClaimEpoch()) {
      return stored.getClaimEpoch() == requested.getClaimEpoch();
    }
    return !advance.hasRestoredOutageCount()
        || stored.getOutageCount() <= advance.getRestoredOutageCount();
  }
}
