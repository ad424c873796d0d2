package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.GatewayConnection;
import java.util.Objects;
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
  boolean admitCommit(CommitSendTime sendTime, long nowNanos) {
    GatewayConnection connection = sendTime.getGatewayConnection();
    boolean isForwarded = sendTime.hasGatewayConnection();
    if (isForwarded
        && commitConnection != null
        && connection.getGatewayIncarnation() == commitConnection.getGatewayIncarnation()) {
      if (connection.getStartNanos() - commitConnection.getStartNanos() < 0) {
        return false;
      }
    } else {
      boolean isFirstCommit = isForwarded && commitConnection == null;
      if (!(isFirstCommit || isAfterTakeover(sendTime)) || !recordSendTime(sendTime)) {
        return false;
      }
    }
    if (isForwarded && !Objects.equals(connection, commitConnection)) {
      // A converted send time is too early by any delay, so it would not fence an older connection.
      latestSendTimeNanos = nowNanos;
    }
    if (storesConnection(sendTime) || commitConnection != null) {
      commitConnection = connection;
    }
    return true;
  }

  /**
   * Returns whether the commit sets {@link #commitConnection}. A direct one sets the default
   * instance if its library may also use a gateway, as sarama does when a request precedes its
   * name.
   */
  static boolean storesConnection(CommitSendTime sendTime) {
    return sendTime.hasGatewayConnection() || sendTime.hasFirstCommitNanos();
  }

  private boolean isAfterTakeover(CommitSendTime sendTime) {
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
