package io.seglog.groups.coordinator;

import io.seglog.groups.query.ShardAccess;
import io.seglog.groups.store.StoredGroup;
import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupStateRecords;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes the records of a group from its former coordinator if the group's shard has none. That
 * broker discards the group as it responds, so the records have one holder at a time.
 */
final class GroupTransfer {
  private static final RpcMethod<GroupName, GroupStateRecords> RELEASE_GROUP =
      new RpcMethod<>(MessageType.RELEASE_GROUP, GroupName.parser(), GroupStateRecords.parser());

  private final CoordinatorLocator locator;
  private final RpcNode rpc;
  private final GroupTable table;

  GroupTransfer(CoordinatorLocator locator, RpcNode rpc, GroupTable table) {
    this.locator = locator;
    this.rpc = rpc;
    this.table = table;
    rpc.registerMethod(
        RELEASE_GROUP, call -> call.sendResult(releaseGroup(call.getRequest().getGroup())));
  }

  /** Reports no records if no broker that answers has members. A failure is retryable. */
  void fetchRecords(String name, StoredGroup stored, Consumer<Result<List<Record>>> callback) {
    // Most loads are of groups without members, and need not wait for an active broker.
    requestRelease(name, locator.listFormerCoordinators(name, stored.mayLackMembers()), callback);
  }

  private void requestRelease(
      String name, List<Member> holders, Consumer<Result<List<Record>>> callback) {
    if (holders.isEmpty()) {
      callback.accept(Result.ofValue(List.of()));
      return;
    }
    rpc.call(
        Endpoint.ofControlLoop(holders.getFirst().info()),
        RELEASE_GROUP,
        GroupName.newBuilder().setGroup(name).build(),
        ShardAccess.TIMEOUT_NANOS,
        result -> {
          if (result.hasErrorCode(ErrorCode.COORDINATOR_LOADING)
              || (result.isSuccess() && result.getValue().getRecordsCount() > 0)) {
            callback.accept(result.map(GroupStateRecords::getRecordsList));
          } else {
            requestRelease(name, holders.subList(1, holders.size()), callback);
          }
        });
  }

  private Result<GroupStateRecords> releaseGroup(String name) {
    Optional<HostedGroup> group = table.findLocalGroup(name).filter(HostedGroup::hasMembers);
    if (group.isPresent() && locator.checkLocalCoordinator(name).isSuccess()) {
      return Result.ofFailure(
          ErrorCode.COORDINATOR_LOADING, "another broker still coordinates the group");
    }
    List<Record> records = group.map(HostedGroup::releaseRecords).orElse(List.of());
    return Result.ofValue(GroupStateRecords.newBuilder().addAllRecords(records).build());
  }
}
