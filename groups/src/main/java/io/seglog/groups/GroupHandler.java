package io.seglog.groups;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupName;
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
    rpc.registerMethod(
        GroupMethods.COMMIT_OFFSETS,
        call -> groups.commitOffsets(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        GroupMethods.FETCH_OFFSETS,
        call -> groups.fetchOffsets(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        GroupMethods.DESCRIBE_GROUP,
        call -> groups.describeGroup(call.getRequest().getGroup(), call::sendResult));
    rpc.registerMethod(GroupMethods.DELETE_GROUP, call -> deleteGroup(groups, call));
    rpc.registerMethod(GroupMethods.LIST_GROUPS, call -> groups.listGroups(call::sendResult));
  }

  /** Clients before release 0.3 send no ticket. They repeat the request after a disconnect. */
  private static void deleteGroup(GroupService groups, RpcCall<GroupName, Empty> call) {
    GroupName request = call.getRequest();
    if (request.hasTicket()) {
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
    groups.fetchTicket(
        request.getGroup(),
        call.getChannel().getStartNanos(),
        Result.forwardFailure(
            respond,
            ticket -> groups.deleteGroup(request.toBuilder().setTicket(ticket).build(), respond)));
  }
}
