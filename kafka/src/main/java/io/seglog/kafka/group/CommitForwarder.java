package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes the commits of one connection's KafkaJS members to their coordinator. KafkaJS finds a new
 * one only by joining again, so it keeps using the broker on which it joined.
 *
 * <p>That broker orders the member's connections, and sends one commit at a time. Each has a new
 * ticket of the coordinator, which orders the copies that are delayed between the two brokers.
 * Confined to the control loop.
 */
final class CommitForwarder {
  /** No other known library sends this OffsetCommit version without a software name. */
  private static final short KAFKAJS_VERSION = 5;

  private final GroupService groups;
  private final long connectionStartNanos;
  private final Runnable connectionCloser;
  private final ConcurrencyLimiter commitQueue;
  private boolean hasReceivedCommit;

  CommitForwarder(GroupService groups, long connectionStartNanos, Runnable connectionCloser) {
    this.groups = groups;
    this.connectionStartNanos = connectionStartNanos;
    this.connectionCloser = connectionCloser;
    commitQueue = new ConcurrencyLimiter(groups.getEventLoop(), 1);
  }

  static boolean matchesRequest(ClientProfile profile, short version) {
    return profile.mayKeepMetadataUntilDisconnect() && version == KAFKAJS_VERSION;
  }

  /** Returns whether a commit has identified the connection as one of KafkaJS. */
  boolean hasReceivedCommit() {
    return hasReceivedCommit;
  }

  void commitOffsets(GroupCommitRequest commit, Consumer<Result<GroupOffsetsResponse>> callback) {
    hasReceivedCommit = true;
    commitQueue.submitTask(
        new CoordinatorRetries<GroupOffsetsResponse>(
                groups.getEventLoop(),
                done -> sendCommit(commit, done),
                CommitForwarder::isMisrouted)
            ::sendRequest,
        callback);
  }

  private void sendCommit(
      GroupCommitRequest commit, Consumer<Result<GroupOffsetsResponse>> callback) {
    Member broker = groups.getLocator().membership().getLocalMember();
    if (broker.state() == BrokerState.DECOMMISSIONING
        && !groups.getLocalCoordinator().holdsGroup(commit.getGroup())) {
      // The member would dial this broker until its retries end.
      callback.accept(
          Result.ofFailure(ErrorCode.REBALANCE_IN_PROGRESS, "the broker is leaving the cluster"));
      return;
    }
    admitConnection(commit); // Fences the older connections before this one takes a ticket.
    groups.commitOffsets(
        GroupCommitRequest.newBuilder().setGroup(commit.getGroup()).build(),
        Result.forwardFailure(
            callback,
            response -> {
              if (admitConnection(commit)) {
                var ticket = response.getTicket().toBuilder().setReceiverId(broker.getBrokerId());
                groups.commitOffsets(commit.toBuilder().setTicket(ticket).build(), callback);
              } else {
                connectionCloser.run();
                callback.accept(
                    Result.ofFailure(ErrorCode.STALE_EPOCH, "the member has a newer connection"));
              }
            }));
  }

  private boolean admitConnection(GroupCommitRequest commit) {
    return groups
        .getLocalCoordinator()
        .getMemberConnections()
        .admitConnection(
            commit.getGroup(), List.of(commit.getMember().getMemberId()), connectionStartNanos);
  }

  private static boolean isMisrouted(Result<GroupOffsetsResponse> result) {
    return result.hasErrorCode(ErrorCode.NOT_COORDINATOR)
        || (result.isSuccess()
            && result.getValue().getTopicsList().stream()
                .anyMatch(topic -> topic.getFailure().getCode() == ErrorCode.NOT_COORDINATOR));
  }
}
