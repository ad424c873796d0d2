package io.seglog.kafka.group;

import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitTicket;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives tickets to the commits that one connection sends from outside a group. A client that times
 * out opens a new connection, so its later commits have later tickets. Confined to the control
 * loop.
 */
final class CommitSession {
  private final GroupCoordinator coordinator;
  private final OptionalLong startNanos;
  private final Runnable connectionCloser;
  private @Nullable CommitTicket ticket;

  /**
   * Without {@code startNanos}, the first commit is exempt, and supplies the ticket of the others.
   */
  CommitSession(GroupCoordinator coordinator, OptionalLong startNanos, Runnable connectionCloser) {
    this.coordinator = coordinator;
    this.startNanos = startNanos;
    this.connectionCloser = connectionCloser;
  }

  void commitOffsets(
      GroupCommitRequest.Builder commit, Consumer<Result<GroupOffsetsResponse>> callback) {
    if (ticket == null && startNanos.isPresent()) {
      ticket = coordinator.createTicket(startNanos.getAsLong());
    }
    if (ticket != null) {
      commit.setTicket(ticket);
    }
    coordinator.commitOffsets(
        commit.build(),
        result -> {
          if (result.isSuccess() && result.getValue().hasTicket()) {
            handleResponse(result.getValue(), commit.hasTicket());
          }
          callback.accept(result);
        });
  }

  private void handleResponse(GroupOffsetsResponse response, boolean hadTicket) {
    if (!hadTicket) {
      ticket = response.getTicket();
    } else if (response.getTopicsList().stream()
        .anyMatch(topic -> topic.getFailure().getCode() == ErrorCode.STALE_EPOCH)) {
      // Only a client that still waits for the commit repeats it, on a new connection.
      connectionCloser.run();
    }
  }
}
