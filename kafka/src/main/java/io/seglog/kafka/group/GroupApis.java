package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.gateway.GatewaySelector;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.security.TopicAuthorizer;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/** Registers the group APIs, and runs their handlers on the control loop. */
public record GroupApis(ApiRegistry registry, AdapterContext context, TopicDirectory directory) {
  /** Covers Java's backoff for a refresh, a lookup in a silent shard, and a poll of 1 s. */
  private static final long METADATA_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Created on the connection's loop, and run on the control loop. */
  private interface Handler<R> extends BiConsumer<R, Consumer<Result<ApiMessage>>> {}

  public void registerApis() {
    GroupService groups = context.broker().groups();
    registerApi(ApiKeys.FIND_COORDINATOR, 6, FindCoordinatorRequest.class, this::createFindHandler);
    registerApi(ApiKeys.HEARTBEAT, 4, HeartbeatRequest.class, this::createHeartbeatHandler);
    // Version 10 replaces topic names with ids.
    registerApi(ApiKeys.OFFSET_FETCH, 9, OffsetFetchRequest.class, this::createFetchHandler);
    registerApi(
        ApiKeys.LIST_GROUPS,
        5,
        ListGroupsRequest.class,
        call -> {
          ClientProfile profile = call.getConnection().getProfile();
          return (request, callback) ->
              new GroupAdminHandler(groups).listGroups(profile, request, callback);
        });
    // Version 6 replaces topic names with ids.
    registry.registerApi(
        ApiKeys.TXN_OFFSET_COMMIT,
        5,
        TxnOffsetCommitRequest.class,
        call ->
            recordRequest(call)
                .runAfterCommits(new TransactionOffsetHandler(context, call)::commitOffsets));
    registerCoordinatorApi(ApiKeys.JOIN_GROUP, 9);
    registerCoordinatorApi(ApiKeys.SYNC_GROUP, 5);
    registerCoordinatorApi(ApiKeys.LEAVE_GROUP, 5);
    registerCoordinatorApi(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1);
    registerCoordinatorApi(ApiKeys.OFFSET_COMMIT, 10);
    registerCoordinatorApi(ApiKeys.OFFSET_DELETE, 0);
    registerCoordinatorApi(ApiKeys.DESCRIBE_GROUPS, 6);
    registerCoordinatorApi(ApiKeys.CONSUMER_GROUP_DESCRIBE, 1);
    registerCoordinatorApi(ApiKeys.DELETE_GROUPS, 3);
  }

  private void registerCoordinatorApi(ApiKeys key, int maxVersion) {
    registerApi(
        key,
        maxVersion,
        AbstractRequest.class,
        call ->
            call.getConnection().getProfile().usesGateway()
                ? createForwardingHandler(call)
                : createLocalHandler(call));
  }

  private Handler<FindCoordinatorRequest> createFindHandler(
      KafkaCall<FindCoordinatorRequest> call) {
    ClientProfile profile = call.getConnection().getProfile();
    GatewaySelector selector =
        profile.usesGatewayAsCoordinator(call.getVersion())
            ? context.createGatewaySelector(call)
            : null;
    return new FindCoordinatorHandler(
            context.broker().groups().getLocator(),
            context.broker().transactions(),
            profile,
            call.getConnection().getNetwork(),
            selector,
            mayLackMetadata(call.getConnection()),
            createCloser(call))
        ::findCoordinators;
  }

  /**
   * A Java consumer that reaches no broker discards its metadata. If it finds its coordinator
   * before a call of {@code poll} has begun with new metadata, it takes its topics as deleted, and
   * drops its positions in a rebalance. No request shows that such a call has begun.
   */
  private boolean mayLackMetadata(KafkaConnection connection) {
    return connection.getProfile().dropsTopicWithoutPartitions()
        && context.getNanoTime() - connection.getAcceptNanos() < METADATA_REFRESH_NANOS
        && context.broker().groups().getLocalCoordinator().isClusterRestarting();
  }

  private Handler<OffsetFetchRequest> createFetchHandler(KafkaCall<OffsetFetchRequest> call) {
    GroupService groups = context.broker().groups();
    Map<String, String> memberIdsByGroup = ConnectionMember.getMember(call).getMemberIdsByGroup();
    return new OffsetFetchHandler(
            groups,
            call.getConnection().getProfile(),
            call.getReservation(),
            memberIdsByGroup,
            StartRecorder.getRecorder(call.getConnection())
                .createFetchListener(call, memberIdsByGroup, groups, context.getEventLoop()))
        ::fetchOffsets;
  }

  private Handler<HeartbeatRequest> createHeartbeatHandler(KafkaCall<HeartbeatRequest> call) {
    return isReleaseRequest(call)
        ? GroupApis::releaseClient
        : new HeartbeatHandler(
                context.broker().groups(), call.getConnection().getProfile(), createCloser(call))
            ::handleHeartbeat;
  }

  private Handler<AbstractRequest> createLocalHandler(KafkaCall<AbstractRequest> call) {
    GroupService groups = context.broker().groups();
    KafkaConnection connection = call.getConnection();
    var client =
        new MemberClient(
            call.getHeader().clientId(),
            connection.getRemoteAddress().host(),
            call.getVersion(),
            groups.getLocalCoordinator().createSendTime(connection.getAcceptNanos()));
    CommitSession session =
        GroupRequests.changesOffsets(call.getRequest()) ? getCommitSession(call) : null;
    return new CoordinatorRequestHandler(
            groups,
            connection.getProfile(),
            client,
            session,
            createCloser(call),
            () -> releaseHandlerMemory(call))
        ::handleRequest;
  }

  private Handler<AbstractRequest> createForwardingHandler(KafkaCall<AbstractRequest> call) {
    if (isReleaseRequest(call)) {
      return GroupApis::releaseClient;
    }
    GroupForwarder forwarder =
        call.getConnection().getState(GroupForwarder.class, _ -> createForwarder(call));
    GroupForwarder.Origin origin = GroupForwarder.describeCall(call);
    boolean isMovedByCommit =
        call.getRequest() instanceof OffsetCommitRequest
            && !call.getConnection().getProfile().findsCoordinatorOnlyToJoin();
    return (request, callback) -> {
      if (isMovedByCommit) {
        context.broker().groups().getMover().extendRedirectDeadline();
      }
      forwarder.forwardRequest(origin, request, callback);
      releaseHandlerMemory(call);
    };
  }

  /**
   * Returns whether a gateway that is leaving should refuse {@code call}, so that the member finds
   * the next one. A refused commit costs most members nothing. KafkaJS would join again, so it
   * stays with a broker that may return, and otherwise commits before it joins.
   */
  private boolean isReleaseRequest(KafkaCall<?> call) {
    KafkaConnection connection = call.getConnection();
    boolean isRefusable =
        connection.getProfile().findsCoordinatorOnlyToJoin()
            ? call.getRequest() instanceof HeartbeatRequest
                && context.getMembership().getLocalMember().state() == BrokerState.DECOMMISSIONING
            : call.getRequest() instanceof OffsetCommitRequest;
    return isRefusable && context.shouldReleaseClient(call);
  }

  private static void releaseClient(
      AbstractRequest request, Consumer<Result<ApiMessage>> callback) {
    callback.accept(
        Result.ofFailure(
            ErrorCode.NOT_COORDINATOR,
            "another broker is the gateway for apiKey=" + request.apiKey()));
  }

  private GroupForwarder createForwarder(KafkaCall<?> call) {
    KafkaConnection connection = call.getConnection();
    long incarnation =
        context
            .broker()
            .groups()
            .getLocalCoordinator()
            .createCurrentSendTime()
            .getCoordinatorIncarnation();
    var forwarder =
        new GroupForwarder(
            context.broker(),
            new ConnectionSendTimes(
                incarnation, connection.getAcceptNanos(), findCommitStartNanos(call)),
            createCloser(call));
    connection.addCloseListener(forwarder::close);
    return forwarder;
  }

  private CommitSession getCommitSession(KafkaCall<?> call) {
    return call.getConnection().getState(CommitSession.class, _ -> createCommitSession(call));
  }

  private CommitSession createCommitSession(KafkaCall<?> call) {
    KafkaConnection connection = call.getConnection();
    GroupCoordinator coordinator = context.broker().groups().getLocalCoordinator();
    CommitSendTime.Builder sendTime =
        coordinator.createSendTime(findCommitStartNanos(call)).toBuilder()
            .setIsOfConnection(true)
            .setUsesShardClock(!connection.getProfile().repeatsAdminRequests());
    if (!connection.getProfile().handlesAllRetries()) {
      // The others share a connection with their fetches, so it predates a move of the group.
      sendTime.setFirstCommitNanos(sendTime.getNanos());
    }
    return new CommitSession(coordinator, sendTime.build(), createCloser(call));
  }

  /** The kernel may have accepted the connection, and its first requests, during a pause. */
  private long findCommitStartNanos(KafkaCall<?> call) {
    KafkaConnection connection = call.getConnection();
    long startNanos = connection.getAcceptNanos();
    return Math.min(
        startNanos, context.pauseBacklog().findPauseStartNanos(connection).orElse(startNanos));
  }

  private Runnable createCloser(KafkaCall<?> call) {
    KafkaConnection connection = call.getConnection();
    return () -> context.getEventLoop().execute(connection::close);
  }

  /** A join or a sync waits for the other members, while the group counts its payloads. */
  private void releaseHandlerMemory(KafkaCall<?> call) {
    if (GroupRequests.awaitsMembers(call.getRequest())) {
      long retainedBytes =
          call.getDecodedBytes() - GroupRequests.countPayloadBytes(call.getRequest());
      context.getEventLoop().execute(() -> call.shrinkReservation(retainedBytes));
    }
  }

  private <R extends AbstractRequest> void registerApi(
      ApiKeys key,
      int maxVersion,
      Class<R> requestClass,
      Function<KafkaCall<R>, Handler<R>> handlerFactory) {
    registry.registerApi(
        key,
        maxVersion,
        requestClass,
        call -> dispatchCall(call, requestClass, handlerFactory.apply(call)));
  }

  private <R extends AbstractRequest> void dispatchCall(
      KafkaCall<R> call, Class<R> requestClass, Handler<R> handler) {
    CommitBarrier barrier = recordRequest(call);
    if (call.getRequest() instanceof OffsetCommitRequest commit) {
      barrier.beginCommit();
      call.getConnection()
          .getState(
              CommitTopicResolver.class,
              connection -> new CommitTopicResolver(context, directory, connection))
          .runCommit(
              commit,
              (resolved, done) -> runHandler(requestClass.cast(resolved), handler, done),
              response -> {
                call.sendResponse(response);
                barrier.endCommit();
              });
    } else {
      TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
      barrier.runAfterCommits(() -> {
        if (authorizer == null) {
          runHandler(call.getRequest(), handler, call::sendResponse);
        } else {
          new DeniedTopics(authorizer)
              .runPermittedTopics(
                  call.getRequest(),
                  (permitted, done) -> runHandler(requestClass.cast(permitted), handler, done),
                  call::sendResponse);
        }
      });
    }
  }

  /** Returns the barrier that orders {@code call} among its connection's commits. */
  private static CommitBarrier recordRequest(KafkaCall<?> call) {
    ConnectionMember.getMember(call).recordRequest(call);
    return call.getConnection().getState(CommitBarrier.class, CommitBarrier::new);
  }

  private <R extends AbstractRequest> void runHandler(
      R request, Handler<R> handler, Consumer<ApiMessage> callback) {
    Consumer<ApiMessage> respond = context.getEventLoop().bindCallback(callback);
    context
        .broker()
        .controlLoop()
        .execute(() ->
            handler.accept(
                request, result -> respond.accept(GroupRequests.createResponse(request, result))));
  }
}
