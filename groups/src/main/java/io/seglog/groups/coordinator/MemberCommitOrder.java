package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommitTicket;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a Kafka member's delayed commit from overwriting its later one. The client abandons a
 * connection before it opens the next, so the connection with the later ticket is the current one.
 */
final class MemberCommitOrder {
  private static final long AGE_WITHOUT_COMMIT_NANOS = Long.MAX_VALUE / 4;

  private @Nullable Long latestTicketNanos;
  private @Nullable Long lastCommitNanos;

  /** A time after the member's last commit on an earlier coordinator. */
  private @Nullable Long takeoverNanos;

  /** Records a commit, or returns false if the member may have committed after it was sent. */
  boolean admitCommit(CommitTicket ticket, long nowNanos) {
    long firstUseNanos =
        ticket.hasFirstCommitNanos() ? ticket.getFirstCommitNanos() : ticket.getNanos();
    if ((takeoverNanos != null && firstUseNanos - takeoverNanos < 0) || !recordTicket(ticket)) {
      return false;
    }
    lastCommitNanos = nowNanos;
    return true;
  }

  /** Returns false if the member has used a later ticket. */
  boolean recordTicket(CommitTicket ticket) {
    if (latestTicketNanos != null && ticket.getNanos() - latestTicketNanos < 0) {
      return false;
    }
    latestTicketNanos = ticket.getNanos();
    return true;
  }

  long computeCommitAgeNanos(long nowNanos) {
    return lastCommitNanos == null
        ? AGE_WITHOUT_COMMIT_NANOS
        : Math.min(AGE_WITHOUT_COMMIT_NANOS, nowNanos - lastCommitNanos);
  }

  void restoreCommitAge(long ageNanos, long nowNanos) {
    takeoverNanos = nowNanos - ageNanos;
    lastCommitNanos = takeoverNanos;
  }
}
