package io.seglog.client.group;

import io.seglog.client.common.ClientContext;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicOffsets;
import java.util.function.Consumer;

/**
 * Commits from outside a group. A commit without offsets first gets a send time, which lets the
 * coordinator refuse a delayed copy of the real commit after a later reset.
 */
final class OffsetReset {
  private final ClientContext context;
  private final GroupCommitRequest request;
  private final Consumer<Result<Empty>> callback;
  private final long deadlineNanos;
  private boolean outcomeUnknown;

  OffsetReset(ClientContext context, GroupCommitRequest request, Consumer<Result<Empty>> callback) {
    this.context = context;
    this.request = request;
    this.callback = callback;
    deadlineNanos = getNanoTime() + context.getConfig().timeout().toNanos();
  }

  void startAttempt() {
    GroupCommitRequest.Builder sendTimeRequest = request.toBuilder();
    sendTimeRequest.getTopicsBuilderList().forEach(TopicOffsets.Builder::clearOffsets);
    sendCommit(
        sendTimeRequest.build(),
        Result.forwardFailure(
            this::reportResult,
            response ->
                sendCommit(
                    request.toBuilder().setSendTime(response.getSendTime()).build(),
                    this::handleCommitResult)));
  }

  private void handleCommitResult(Result<GroupOffsetsResponse> result) {
    if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
      // Another topic, or an attempt at an earlier coordinator, may have taken effect.
      outcomeUnknown = true;
      startAttempt();
    } else {
      reportResult(result.flatMap(_ -> Result.DONE));
    }
  }

  private void reportResult(Result<Empty> result) {
    callback.accept(
        outcomeUnknown && result.isFailure()
            ? Result.ofFailure(ErrorCode.TIMEOUT, result.getFailure().getMessage())
            : result);
  }

  private void sendCommit(
      GroupCommitRequest commit, Consumer<Result<GroupOffsetsResponse>> listener) {
    context
        .getControlClient()
        .call(
            GroupMethods.COMMIT_OFFSETS,
            commit,
            deadlineNanos - getNanoTime(),
            GroupOffsetMessages::checkTopics,
            listener);
  }

  private long getNanoTime() {
    return context.getEnvironment().clock().getNanoTime();
  }
}
