package io.seglog.groups;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.function.Consumer;

/** Serves {@link GroupMethods} to native clients. */
public final class GroupHandler {
  private GroupHandler() {}

  public static void registerMethods(RpcNode rpc, GroupService groups) {
    rpc.registerMethod(
        GroupMethods.HEARTBEAT,
        call -> {
          String clientHost = call.getChannel().getRemoteAddress().host();
          groups.sendHeartbeat(
              call.getRequest().toBuilder().setClientHost(clientHost).build(), call::sendResult);
        });
    rpc.registerMethod(GroupMethods.COMMIT_OFFSETS, call -> commitOffsets(groups, call));
    rpc.registerMethod(
        GroupMethods.FETCH_OFFSETS,
        call -> groups.fetchOffsets(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        GroupMethods.DESCRIBE_GROUP,
        call -> groups.describeGroup(call.getRequest().getGroup(), call::sendResult));
    rpc.registerMethod(GroupMethods.DELETE_GROUP, call -> deleteGroup(groups, call));
    rpc.registerMethod(GroupMethods.LIST_GROUPS, call -> groups.listGroups(call::sendResult));
  }

  /**
   * A coordinator that has loaded a member lacks its last sequence. The member has one commit in
   * flight, so one that it still awaits after the coordinator has issued a send time is its latest.
   */
  private static void commitOffsets(
      GroupService groups, RpcCall<GroupCommitRequest, GroupOffsetsResponse> call) {
    GroupCommitRequest request = call.getRequest();
    if (request.hasTransaction()) {
      call.sendFailure(
          ErrorCode.UNSUPPORTED, "only Kafka producers commit offsets in transactions");
      return;
    }
    Consumer<Result<GroupOffsetsResponse>> respond = call::sendResult;
    Consumer<CommitSendTime> confirmAndCommit =
        sendTime ->
            call.runIfAwaited(() ->
                groups.commitOffsets(
                    request.toBuilder().setSendTime(sendTime).build(),
                    result ->
                        respond.accept(
                            result.hasErrorCode(ErrorCode.STALE_EPOCH)
                                ? Result.ofFailure(
                                    ErrorCode.NOT_COORDINATOR, "the group has moved again")
                                : result)));
    groups.commitOffsets(
        request,
        result -> {
          if (request.hasMember() && result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
            groups.fetchSendTime(
                request.getGroup(), Result.forwardFailure(respond, confirmAndCommit));
          } else {
            respond.accept(result);
          }
        });
  }

  /** Clients before release 0.3 send no send time. They repeat the request after a disconnect. */
  private static void deleteGroup(GroupService groups, RpcCall<GroupName, Empty> call) {
    GroupName request = call.getRequest();
    if (request.hasSendTime()) {
      groups.deleteGroup(request, call::sendResult);
      return;
    }
    Consumer<Result<Empty>> respond =
        result -> {
          if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
            call.getChannel().close();
          }
          call.sendResult(result);
        };
    groups.fetchSendTime(
        request.getGroup(),
        call.getChannel().getStartNanos(),
        Result.forwardFailure(
            respond,
            sendTime ->
                groups.deleteGroup(request.toBuilder().setSendTime(sendTime).build(), respond)));
  }
}
