package io.seglog.groups;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.GroupListing;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import java.util.function.BiFunction;

/** Serves {@link GroupMethods} to native clients. */
public final class GroupHandler {
  private GroupHandler() {}

  /** {@code listingFilter} removes the groups that the peer of a channel may not describe. */
  public static void registerMethods(
      RpcNode rpc,
      GroupService groups,
      BiFunction<RpcChannel, GroupListing, GroupListing> listingFilter) {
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
    rpc.registerMethod(
        GroupMethods.LIST_GROUPS,
        call ->
            groups.listGroups(result ->
                call.sendResult(
                    result.map(listing -> listingFilter.apply(call.getChannel(), listing)))));
  }
}
