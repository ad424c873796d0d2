package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommitTicket;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a Kafka member's delayed commit from overwriting its later one. The client abandons a
 * connection before it opens the next, so the connection with the later ticket is the current one.
 */
final class MemberCommitOrder {
  private @Nullable Long latestTicketNanos;

  /** A time after the member's last commit on an earlier coordinator. */
  private @Nullable Long takeoverNanos;

  /** Records a commit, or returns false if the member may have committed after it was sent. */
  boolean admitCommit(CommitTicket ticket) {
    long firstUseNanos =
        ticket.hasFirstCommitNanos() ? ticket.getFirstCommitNanos() : ticket.getNanos();
    return (takeoverNanos == null || firstUseNanos - takeoverNanos >= 0) && recordTicket(ticket);
  }

  /** Returns false if the member has used a later ticket. */
  boolean recordTicket(CommitTicket ticket) {
    if (latestTicketNanos != null && ticket.getNanos() - latestTicketNanos < 0) {
      return false;
    }
    latestTicketNanos = ticket.getNanos();
    return true;
  }

  /** Returns whether the sequence of a native member's last commit is unknown. */
  boolean needsTicket() {
    return takeoverNanos != null && latestTicketNanos == null;
  }

  void recordTakeover(long nanoTime) {
    takeoverNanos = nanoTime;
  }
}
