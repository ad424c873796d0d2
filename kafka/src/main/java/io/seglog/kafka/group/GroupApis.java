package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.connection.PauseDetector;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitTicket;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;

/** Registers the group APIs, and runs their handlers on the control loop. */
public record GroupApis(
    ApiRegistry registry,
    EventLoop connectionLoop,
    GroupService groups,
    PauseDetector pauseDetector) {

  /** Java's KIP-848 consumer repeats a refused join without a backoff. */
  private static final long REFUSED_JOIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** May throw an {@link ApiException} instead of responding. */
  private interface MembershipHandler<R> {
    void handleRequest(
        HostedGroup group, MemberClient client, R request, Consumer<ApiMessage> respond);
  }

  public void registerApis() {
    registry.registerApi(
        ApiKeys.FIND_COORDINATOR,
        6,
        FindCoordinatorRequest.class,
        call ->
            dispatchCall(
                call,
                new FindCoordinatorHandler(
                        groups.getLocator(),
                        call.getConnection().getProfile(),
                        () -> connectionLoop.execute(call.getConnection()::close))
                    ::findCoordinators));
    registerMembershipApis();
    // Version 10 of OffsetCommit and OffsetFetch replaces topic names with ids.
    registry.registerApi(
        ApiKeys.OFFSET_COMMIT,
        9,
        OffsetCommitRequest.class,
        call -> dispatchCall(call, getCommitHandler(call)::commitOffsets));
    registry.registerApi(
        ApiKeys.OFFSET_DELETE,
        0,
        OffsetDeleteRequest.class,
        call -> dispatchCall(call, getCommitHandler(call)::deleteOffsets));
    registry.registerApi(
        ApiKeys.OFFSET_FETCH,
        9,
        OffsetFetchRequest.class,
        call ->
            dispatchCall(
                call,
                new OffsetFetchHandler(
                        groups,
                        call.getConnection().getProfile(),
                        call.getReservation(),
                        StartRecorder.getRecorder(call.getConnection())
                            .createFetchListener(call, groups, connectionLoop))
                    ::fetchOffsets));
    var admin = new GroupAdminHandler(groups);
    registerApi(
        ApiKeys.DESCRIBE_GROUPS, 6, DescribeGroupsRequest.class, admin::describeClassicGroups);
    registerApi(
        ApiKeys.CONSUMER_GROUP_DESCRIBE,
        1,
        ConsumerGroupDescribeRequest.class,
        admin::describeConsumerGroups);
    registerApi(ApiKeys.LIST_GROUPS, 5, ListGroupsRequest.class, admin::listGroups);
    registry.registerApi(
        ApiKeys.DELETE_GROUPS,
        3,
        DeleteGroupsRequest.class,
        call -> {
          CommitSession session = getCommitSession(call);
          dispatchCall(call, (request, callback) -> admin.deleteGroups(session, request, callback));
        });
  }

  private OffsetCommitHandler getCommitHandler(KafkaCall<?> call) {
    return new OffsetCommitHandler(
        groups,
        getCommitSession(call),
        getCommitForwarder(call),
        call.getConnection().getProfile());
  }

  private CommitForwarder getCommitForwarder(KafkaCall<?> call) {
    return call.getConnection().getState(CommitForwarder.class, this::createCommitForwarder);
  }

  private CommitForwarder createCommitForwarder(KafkaConnection connection) {
    return new CommitForwarder(
        groups, connection.getStartNanos(), () -> connectionLoop.execute(connection::close));
  }

  private CommitSession getCommitSession(KafkaCall<?> call) {
    return call.getConnection().getState(CommitSession.class, _ -> createCommitSession(call));
  }

  private CommitSession createCommitSession(KafkaCall<?> call) {
    KafkaConnection connection = call.getConnection();
    long startNanos = connection.getStartNanos();
    if (!(call.getRequest() instanceof OffsetCommitRequest commit)
        || commit.data().memberId().isEmpty()) {
      // No generation fences this request, and its connection may have waited to be accepted.
      startNanos =
          Math.min(startNanos, pauseDetector.findPauseStartNanos(connection).orElse(startNanos));
    }

    GroupCoordinator coordinator = groups.getLocalCoordinator();
    CommitTicket.Builder ticket =
        coordinator.createTicket(startNanos).toBuilder()
            .setIsOfConnection(true)
            .setUsesShardClock(!connection.getProfile().repeatsAdminRequests());
    if (!connection.getProfile().handlesAllRetries()) {
      // The others share a connection with their fetches, so it predates a move of the group.
      ticket.setFirstCommitNanos(coordinator.createCurrentTicket().getNanos());
    }
    return new CommitSession(
        coordinator, ticket.build(), () -> connectionLoop.execute(connection::close));
  }

  private void registerMembershipApis() {
    registerMembershipApi(
        ApiKeys.JOIN_GROUP,
        9,
        JoinGroupRequest.class,
        request -> request.data().groupId(),
        (group, client, request, respond) ->
            group
                .getClassicMembership()
                .joinGroup(
                    client,
                    request.data(),
                    response ->
                        respond.accept(new JoinGroupResponse(response, request.version()).data())));
    registerMembershipApi(
        ApiKeys.SYNC_GROUP,
        5,
        SyncGroupRequest.class,
        request -> request.data().groupId(),
        (group, client, request, respond) ->
            group.getClassicMembership().syncGroup(client, request.data(), respond::accept));
    registry.registerApi(
        ApiKeys.HEARTBEAT,
        4,
        HeartbeatRequest.class,
        call ->
            dispatchCall(
                call,
                new HeartbeatHandler(
                        groups,
                        getCommitForwarder(call),
                        call.getConnection().getProfile(),
                        () -> connectionLoop.execute(call.getConnection()::close))
                    ::handleHeartbeat));
    registerMembershipApi(
        ApiKeys.LEAVE_GROUP,
        5,
        LeaveGroupRequest.class,
        request -> request.data().groupId(),
        (group, client, request, respond) ->
            respond.accept(
                new LeaveGroupResponse(
                        group.getClassicMembership().leaveGroup(client, request.normalizedData()),
                        request.version())
                    .data()));
    registerMembershipApi(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        1,
        ConsumerGroupHeartbeatRequest.class,
        request -> request.data().groupId(),
        (group, client, request, respond) -> {
          try {
            respond.accept(group.getConsumerMembership().handleHeartbeat(client, request.data()));
          } catch (CoordinatorLoadInProgressException e) {
            groups
                .getEventLoop()
                .schedule(
                    REFUSED_JOIN_DELAY_NANOS,
                    () -> respond.accept(request.getErrorResponse(e).data()));
          }
        });
  }

  private <R extends AbstractRequest> void registerMembershipApi(
      ApiKeys key,
      int maxVersion,
      Class<R> requestClass,
      Function<R, String> groupName,
      MembershipHandler<R> handler) {
    registry.registerApi(
        key,
        maxVersion,
        requestClass,
        call -> {
          KafkaConnection connection = call.getConnection();
          GroupCoordinator coordinator = groups.getLocalCoordinator();
          ClientProfile profile = connection.getProfile();
          var client =
              new MemberClient(
                  call.getHeader().clientId(),
                  connection.getRemoteAddress().host(),
                  call.getVersion(),
                  coordinator.createTicket(connection.getStartNanos()));
          dispatchCall(
              call,
              (request, callback) -> {
                String name = groupName.apply(request);
                if (coordinator
                    .getMemberConnections()
                    .admitConnection(name, listMemberIds(request), connection.getStartNanos())) {
                  coordinator.acquireGroup(
                      name,
                      result -> {
                        if (result.isSuccess()) {
                          runMembershipHandler(
                              handler,
                              result.getValue(),
                              client,
                              request,
                              response -> {
                                if (profile.refreshesMetadataOnDisconnect()) {
                                  disconnectOutdatedLeader(
                                      connection, result.getValue(), response.getValue());
                                }
                                result.getValue().respondAfterWrite(response, callback);
                              });
                          releaseHandlerMemory(call);
                        } else if (result.hasErrorCode(ErrorCode.NOT_COORDINATOR)
                            && request instanceof LeaveGroupRequest leave
                            && LeaveForwarder.matchesRequest(leave)) {
                          new LeaveForwarder(groups).forwardLeave(leave, callback);
                        } else if (result.hasErrorCode(ErrorCode.NOT_COORDINATOR)
                            && request instanceof ConsumerGroupHeartbeatRequest heartbeat
                            && heartbeat.data().memberEpoch() < 0) {
                          new LeaveForwarder(groups).forwardLeave(heartbeat, callback);
                        } else {
                          callback.accept(Result.ofFailure(result.getFailure()));
                        }
                      });
                } else {
                  connectionLoop.execute(connection::close);
                  callback.accept(
                      Result.ofFailure(
                          ErrorCode.NOT_COORDINATOR, "the member has a newer connection"));
                }
              });
        });
  }

  /** Drops the response. The Java client then refreshes its metadata, and repeats the join. */
  private void disconnectOutdatedLeader(
      KafkaConnection connection, HostedGroup group, ApiMessage response) {
    if (response instanceof JoinGroupResponseData join
        && group.getClassicMembership().takeLeaderMetadataRefresh(join)) {
      connectionLoop.execute(connection::close);
    }
  }

  /** A join or a sync waits for the other members, while the group counts its payloads. */
  private void releaseHandlerMemory(KafkaCall<?> call) {
    Stream<byte[]> payloads =
        switch (call.getRequest()) {
          case JoinGroupRequest join ->
              join.data().protocols().stream().map(JoinGroupRequestProtocol::metadata);
          case SyncGroupRequest sync ->
              sync.data().assignments().stream().map(SyncGroupRequestAssignment::assignment);
          default -> null;
        };
    if (payloads != null) {
      long payloadBytes = payloads.mapToLong(payload -> payload.length).sum();
      connectionLoop.execute(() -> call.shrinkReservation(call.getDecodedBytes() - payloadBytes));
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

  private static <R extends AbstractRequest> void runMembershipHandler(
      MembershipHandler<R> handler,
      HostedGroup group,
      MemberClient client,
      R request,
      Consumer<Result<ApiMessage>> callback) {
    try {
      handler.handleRequest(
          group, client, request, response -> callback.accept(Result.ofValue(response)));
    } catch (RuntimeException e) {
      if (!(e instanceof ApiException)) {
        group.onUnexpectedException(e);
      }
      callback.accept(Result.ofValue(request.getErrorResponse(e).data()));
    }
  }

  private <R extends AbstractRequest> void registerApi(
      ApiKeys key,
      int maxVersion,
      Class<R> requestClass,
      BiConsumer<R, Consumer<Result<ApiMessage>>> handler) {
    registry.registerApi(key, maxVersion, requestClass, call -> dispatchCall(call, handler));
  }

  private <R extends AbstractRequest> void dispatchCall(
      KafkaCall<R> call, BiConsumer<R, Consumer<Result<ApiMessage>>> handler) {
    StartRecorder.getRecorder(call.getConnection()).recordMember(call);
    CommitBarrier barrier = call.getConnection().getState(CommitBarrier.class, CommitBarrier::new);
    if (call.getRequest() instanceof OffsetCommitRequest) {
      barrier.beginCommit();
      runHandler(
          call.getRequest(),
          handler,
          response -> {
            call.sendResponse(response);
            barrier.endCommit();
          });
    } else {
      barrier.runAfterCommits(() -> runHandler(call.getRequest(), handler, call::sendResponse));
    }
  }

  private <R extends AbstractRequest> void runHandler(
      R request,
      BiConsumer<R, Consumer<Result<ApiMessage>>> handler,
      Consumer<ApiMessage> callback) {
    Consumer<ApiMessage> respond = connectionLoop.bindCallback(callback);
    groups
        .getEventLoop()
        .execute(() ->
            handler.accept(
                request,
                result ->
                    respond.accept(
                        result.isSuccess()
                            ? result.getValue()
                            : request
                                .getErrorResponse(GroupErrors.toException(result.getFailure()))
                                .data())));
  }
}
