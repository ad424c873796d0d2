package io.seglog.client.group;

import io.seglog.client.common.ClientContext;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import java.util.function.Consumer;

/** Deletes a group under a send time, so that a delayed copy cannot delete later commits. */
final class GroupDeletion {
  private final ClientContext context;
  private final String group;
  private final Consumer<Result<Empty>> callback;
  private final long deadlineNanos;

  GroupDeletion(ClientContext context, String group, Consumer<Result<Empty>> callback) {
    this.context = context;
    this.group = group;
    this.callback = callback;
    deadlineNanos = getNanoTime() + context.getConfig().timeout().toNanos();
  }

  void startAttempt() {
    context
        .getControlClient()
        .call(
            GroupMethods.COMMIT_OFFSETS,
            GroupCommitRequest.newBuilder().setGroup(group).build(),
            deadlineNanos - getNanoTime(),
            this::sendDeletion);
  }

  private void sendDeletion(Result<GroupOffsetsResponse> sendTimeResult) {
    var request = GroupName.newBuilder().setGroup(group);
    if (sendTimeResult.isSuccess()) {
      request.setSendTime(sendTimeResult.getValue().getSendTime());
    } else if (!sendTimeResult.hasErrorCode(ErrorCode.NOT_AUTHORIZED)) {
      // Only a principal that may not commit depends on the send time of its connection.
      callback.accept(Result.ofFailure(sendTimeResult.getFailure()));
      return;
    }
    context
        .getControlClient()
        .call(
            GroupMethods.DELETE_GROUP,
            request.build(),
            deadlineNanos - getNanoTime(),
            this::handleResult);
  }

  private void handleResult(Result<Empty> result) {
    if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
      startAttempt();
    } else {
      callback.accept(result);
    }
  }

  private long getNanoTime() {
    return context.getEnvironment().clock().getNanoTime();
  }
}
