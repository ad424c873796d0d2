package io.seglog.groups;

import io.seglog.protocol.GroupMethods;
import io.seglog.runtime.rpc.RpcNode;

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
    rpc.registerMethod(
        GroupMethods.DELETE_GROUP,
        call -> groups.deleteGroup(call.getRequest().getGroup(), call::sendResult));
    rpc.registerMethod(GroupMethods.LIST_GROUPS, call -> groups.listGroups(call::sendResult));
  }
}
