package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommitSendTime;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a Kafka member's delayed commit from overwriting its later one. The client abandons a
 * connection before it opens the next, so the connection with the later send time is the current
 * one.
 */
final class MemberCommitOrder {
  private @Nullable Long latestSendTimeNanos;

  /** A time after the member's last commit on an earlier coordinator. */
  private @Nullable Long takeoverNanos;

  /** Records a commit, or returns false if the member may have committed after it was sent. */
  boolean admitCommit(CommitSendTime sendTime) {
    long firstUseNanos =
        sendTime.hasFirstCommitNanos() ? sendTime.getFirstCommitNanos() : sendTime.getNanos();
    return (takeoverNanos == null || firstUseNanos - takeoverNanos >= 0)
        && recordSendTime(sendTime);
  }

  /** Returns false if the member has used a later send time. */
  boolean recordSendTime(CommitSendTime sendTime) {
    if (latestSendTimeNanos != null && sendTime.getNanos() - latestSendTimeNanos < 0) {
      return false;
    }
    latestSendTimeNanos = sendTime.getNanos();
    return true;
  }

  /** Returns whether the sequence of a native member's last commit is unknown. */
  boolean needsSendTime() {
    return takeoverNanos != null && latestSendTimeNanos == null;
  }

  void recordTakeover(long nanoTime) {
    takeoverNanos = nanoTime;
  }
}
