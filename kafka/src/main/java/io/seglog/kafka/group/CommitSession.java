package io.seglog.kafka.group;

import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitTicket;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicOffsets;
import java.util.function.Consumer;

/**
 * Gives tickets to the commits and deletions that one connection sends. A client that times out
 * opens a new connection, so its later commits have later tickets. Confined to the control loop.
 */
final class CommitSession {
  private final GroupCoordinator coordinator;

  private final Runnable connectionCloser;
  private CommitTicket ticket;
  private boolean isTicketRenewed;

  /** {@code ticket} is of the time at which the connection opened. */
  CommitSession(GroupCoordinator coordinator, CommitTicket ticket, Runnable connectionCloser) {
    this.coordinator = coordinator;
    this.ticket = ticket;
    this.connectionCloser = connectionCloser;
  }

  void commitOffsets(
      GroupCommitRequest.Builder commit, Consumer<Result<GroupOffsetsResponse>> callback) {
    coordinator.commitOffsets(
        commit.setTicket(ticket).build(),
        result -> {
          if (result.isSuccess() && result.getValue().hasTicket()) {
            handleResponse(result.getValue());
          } else if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
            connectionCloser.run();
          }
          callback.accept(result);
        });
  }

  CommitTicket getTicket() {
    return ticket;
  }

  /** Makes the client continue on a new connection, which has a later ticket. */
  void closeConnection() {
    connectionCloser.run();
  }

  private void handleResponse(GroupOffsetsResponse response) {
    if (response.getTopicsList().stream()
        .anyMatch(topic -> topic.getFailure().getCode() == ErrorCode.STALE_EPOCH)) {
      // Only a client that still waits for the commit repeats it, on a new connection.
      connectionCloser.run();
    } else if (ticket.getUsesShardClock()
        && !isTicketRenewed
        && response.getTopicsList().stream().noneMatch(TopicOffsets::hasFailure)) {
      // The connection may live for days, and its start would lose against every other client.
      ticket = ticket.toBuilder().setNanos(response.getTicket().getNanos()).build();
      isTicketRenewed = true;
    }
  }
}
