package io.seglog.kafka.group;

import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicOffsets;
import java.util.function.Consumer;

/**
 * Gives send times to the commits and deletions that one connection sends. A client that times out
 * opens a new connection, so its later commits have later send times. Confined to the control loop.
 */
final class CommitSession {
  private static final Failure REPETITION_REQUIRED =
      Failures.create(
          ErrorCode.SHARD_UNAVAILABLE, "the commit may precede one on an earlier coordinator");

  private final GroupCoordinator coordinator;

  private final Runnable connectionCloser;
  private CommitSendTime sendTime;
  private boolean isSendTimeRenewed;
  private boolean hasRequestedRepetition;

  /** {@code sendTime} is of the time at which the connection opened. */
  CommitSession(GroupCoordinator coordinator, CommitSendTime sendTime, Runnable connectionCloser) {
    this.coordinator = coordinator;
    this.sendTime = sendTime;
    this.connectionCloser = connectionCloser;
  }

  void commitOffsets(
      GroupCommitRequest.Builder commit, Consumer<Result<GroupOffsetsResponse>> callback) {
    coordinator.commitOffsets(
        commit.setSendTime(sendTime).build(),
        result -> {
          if (result.hasErrorCode(ErrorCode.STALE_EPOCH) && tryRequestRepetition()) {
            callback.accept(Result.ofFailure(REPETITION_REQUIRED));
            return;
          }
          if (result.isSuccess() && result.getValue().hasSendTime()) {
            handleResponse(result.getValue());
          } else if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
            connectionCloser.run();
          }
          callback.accept(result);
        });
  }

  CommitSendTime getSendTime() {
    return sendTime;
  }

  /** Makes the client continue on a new connection, which has a later send time. */
  void closeConnection() {
    connectionCloser.run();
  }

  /**
   * A close would also interrupt the connection's fetches. Only a client that still uses the
   * connection repeats a refused commit, so the repetition was sent after now.
   */
  private boolean tryRequestRepetition() {
    if (hasRequestedRepetition || !sendTime.hasFirstCommitNanos()) {
      return false;
    }
    hasRequestedRepetition = true;
    long nowNanos = coordinator.createCurrentSendTime().getNanos();
    sendTime = sendTime.toBuilder().setFirstCommitNanos(nowNanos).build();
    return true;
  }

  private void handleResponse(GroupOffsetsResponse response) {
    if (response.getTopicsList().stream()
        .anyMatch(topic -> topic.getFailure().getCode() == ErrorCode.STALE_EPOCH)) {
      // Only a client that still waits for the commit repeats it, on a new connection.
      connectionCloser.run();
    } else if (sendTime.getUsesShardClock()
        && !isSendTimeRenewed
        && response.getTopicsList().stream().noneMatch(TopicOffsets::hasFailure)) {
      // The connection may live for days, and its start would lose against every other client.
      sendTime = sendTime.toBuilder().setNanos(response.getSendTime().getNanos()).build();
      isSendTimeRenewed = true;
    }
  }
}
