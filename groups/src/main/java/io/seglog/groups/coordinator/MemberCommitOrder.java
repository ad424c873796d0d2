package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.GatewayConnection;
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

  /**
   * The connection of the last commit, which is stored with the member. A gateway follows a move of
   * the group, so a connection that the client has abandoned also reaches the next coordinator.
   */
  @Nullable GatewayConnection commitConnection;

  /** Records a commit, or returns false if the member may have committed after it was sent. */
  boolean admitCommit(CommitSendTime sendTime) {
    if (!isAfterStoredCommits(sendTime) || !recordSendTime(sendTime)) {
      return false;
    }
    if (sendTime.hasGatewayConnection() || commitConnection != null) {
      commitConnection = sendTime.getGatewayConnection();
    }
    return true;
  }

  private boolean isAfterStoredCommits(CommitSendTime sendTime) {
    if (sendTime.hasGatewayConnection()) {
      GatewayConnection connection = sendTime.getGatewayConnection();
      if (commitConnection == null) {
        return true;
      }
      if (connection.getGatewayIncarnation() == commitConnection.getGatewayIncarnation()) {
        return connection.getStartNanos() - commitConnection.getStartNanos() >= 0;
      }
    }
    long firstUseNanos =
        sendTime.hasFirstCommitNanos() ? sendTime.getFirstCommitNanos() : sendTime.getNanos();
    return takeoverNanos == null || firstUseNanos - takeoverNanos >= 0;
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
