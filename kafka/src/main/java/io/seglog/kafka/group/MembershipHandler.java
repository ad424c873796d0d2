package io.seglog.kafka.group;

import static java.util.Objects.requireNonNull;

import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;

/** JoinGroup, SyncGroup, LeaveGroup and ConsumerGroupHeartbeat. */
record MembershipHandler(
    GroupService groups,
    ClientProfile profile,
    MemberClient client,
    Runnable connectionCloser,
    Runnable waitListener) {
  /** Java's KIP-848 consumer repeats a refused join without a backoff. */
  private static final long REFUSED_JOIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  void handleRequest(AbstractRequest request, Consumer<Result<ApiMessage>> callback) {
    GroupCoordinator coordinator = groups.getLocalCoordinator();
    String name = GroupRequests.getGroupName(request);
    long connectionStartNanos = requireNonNull(client.sendTime()).getNanos();
    if (!coordinator
        .getMemberConnections()
        .admitConnection(name, listMemberIds(request), connectionStartNanos)) {
      connectionCloser.run();
      callback.accept(
          Result.ofFailure(ErrorCode.NOT_COORDINATOR, "the member has a newer connection"));
      return;
    }
    coordinator.acquireGroup(
        name,
        result -> {
          if (result.isSuccess()) {
            HostedGroup group = result.getValue();
            handleInGroup(
                group,
                request,
                response -> group.respondAfterWrite(Result.ofValue(response), callback));
            waitListener.run();
          } else {
            handleRefusal(request, result.getFailure(), callback);
          }
        });
  }

  private void handleInGroup(
      HostedGroup group, AbstractRequest request, Consumer<ApiMessage> respond) {
    try {
      switch (request) {
        case JoinGroupRequest join ->
            group
                .getClassicMembership()
                .joinGroup(
                    client,
                    join.data(),
                    response -> {
                      disconnectOutdatedLeader(group, response);
                      respond.accept(new JoinGroupResponse(response, request.version()).data());
                    });
        case SyncGroupRequest sync ->
            group.getClassicMembership().syncGroup(client, sync.data(), respond::accept);
        case LeaveGroupRequest leave ->
            respond.accept(
                new LeaveGroupResponse(
                        group.getClassicMembership().leaveGroup(client, leave.normalizedData()),
                        request.version())
                    .data());
        default -> handleHeartbeat(group, (ConsumerGroupHeartbeatRequest) request, respond);
      }
    } catch (RuntimeException e) {
      if (!(e instanceof ApiException)) {
        group.onUnexpectedException(e);
      }
      respond.accept(request.getErrorResponse(e).data());
    }
  }

  private void handleHeartbeat(
      HostedGroup group, ConsumerGroupHeartbeatRequest request, Consumer<ApiMessage> respond) {
    try {
      respond.accept(group.getConsumerMembership().handleHeartbeat(client, request.data()));
    } catch (CoordinatorLoadInProgressException e) {
      groups
          .getEventLoop()
          .schedule(
              REFUSED_JOIN_DELAY_NANOS, () -> respond.accept(request.getErrorResponse(e).data()));
    }
  }

  /** A gateway repeats a misrouted leave by itself. */
  private void handleRefusal(
      AbstractRequest request, Failure failure, Consumer<Result<ApiMessage>> callback) {
    boolean forwardsLeave =
        failure.getCode() == ErrorCode.NOT_COORDINATOR && !profile.usesGateway();
    if (forwardsLeave
        && request instanceof LeaveGroupRequest leave
        && LeaveForwarder.matchesRequest(leave)) {
      new LeaveForwarder(groups).forwardLeave(leave, callback);
    } else if (forwardsLeave
        && request instanceof ConsumerGroupHeartbeatRequest heartbeat
        && heartbeat.data().memberEpoch() < 0) {
      new LeaveForwarder(groups).forwardLeave(heartbeat, callback);
    } else {
      callback.accept(Result.ofFailure(failure));
    }
  }

  /** Drops the response. The client then refreshes its metadata, and repeats the join. */
  private void disconnectOutdatedLeader(HostedGroup group, JoinGroupResponseData response) {
    if (profile.refreshesMetadataOnDisconnect()
        && group.getClassicMembership().takeLeaderMetadataRefresh(response)) {
      connectionCloser.run();
    }
  }

  /** Returns the member and instance ids of a request that its generation does not fence. */
  private static List<String> listMemberIds(AbstractRequest request) {
    Stream<String> ids =
        switch (request) {
          case JoinGroupRequest join ->
              Stream.of(join.data().memberId(), join.data().groupInstanceId());
          case LeaveGroupRequest leave ->
              leave.members().stream()
                  .flatMap(member -> Stream.of(member.memberId(), member.groupInstanceId()));
          case ConsumerGroupHeartbeatRequest heartbeat ->
              Stream.of(heartbeat.data().memberId(), heartbeat.data().instanceId());
          default -> Stream.empty();
        };
    return ids.filter(id -> id != null && !id.isEmpty()).toList();
  }
}
