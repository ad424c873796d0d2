package io.seglog.groups;

import com.google.protobuf.MessageLite;
import io.seglog.groups.coordinator.CoordinatorHistory;
import io.seglog.groups.coordinator.CoordinatorLocator;
import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.groups.coordinator.GroupMover;
import io.seglog.groups.query.GroupLister;
import io.seglog.groups.query.LagReader;
import io.seglog.groups.query.ShardAccess;
import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ClassicHeartbeatRequest;
import io.seglog.protocol.message.ClassicHeartbeatResponse;
import io.seglog.protocol.message.ClassicLeaveRequest;
import io.seglog.protocol.message.ClassicLeaveResponse;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The group operations that any broker offers, whichever broker is the coordinator. Callers
 * authorize a request before they pass it in. Call it on the control loop; callbacks may run
 * inline.
 */
public final class GroupService {
  /** A listing holds up to several megabytes, so few run at a time. */
  private static final int MAX_CONCURRENT_LISTING_COUNT = 2;

  /** The time between the brokers' answers to a Kafka client that asks each of them once. */
  private static final long MAX_LISTING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The same for a client that retries single brokers: twice Java's default API timeout. */
  private static final long MAX_RETRIED_LISTING_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final RpcMethod<ClassicHeartbeatRequest, ClassicHeartbeatResponse>
      CLASSIC_HEARTBEAT =
          new RpcMethod<>(
              MessageType.COORDINATOR_CLASSIC_HEARTBEAT,
              ClassicHeartbeatRequest.parser(),
              ClassicHeartbeatResponse.parser());

  private static final RpcMethod<ClassicLeaveRequest, ClassicLeaveResponse> CLASSIC_LEAVE =
      new RpcMethod<>(
          MessageType.COORDINATOR_CLASSIC_LEAVE,
          ClassicLeaveRequest.parser(),
          ClassicLeaveResponse.parser());

  private final RpcNode rpc;
  private final ShardAccess shards;
  private final CoordinatorLocator locator;
  private final GroupCoordinator coordinator;
  private final CoordinatorHistory history;
  private final ConcurrencyLimiter listingLimiter;
  private final CoordinatorMethod<GroupHeartbeatRequest, GroupHeartbeatResponse> heartbeatMethod;
  private final CoordinatorMethod<ClassicHeartbeatRequest, ClassicHeartbeatResponse>
      classicHeartbeatMethod;
  private final CoordinatorMethod<ClassicLeaveRequest, ClassicLeaveResponse> classicLeaveMethod;
  private final CoordinatorMethod<GroupCommitRequest, GroupOffsetsResponse> commitMethod;
  private final CoordinatorMethod<GroupFetchRequest, GroupOffsetsResponse> fetchMethod;
  private final CoordinatorMethod<GroupName, GroupDescription> describeMethod;
  private final CoordinatorMethod<Empty, GroupListing> listMethod;
  private final CoordinatorMethod<GroupName, Empty> deleteMethod;

  /** Registers the broker-only methods of the local coordinator with {@code rpc}. */
  public GroupService(
      RpcNode rpc, ShardAccess shards, CoordinatorLocator locator, Settings settings) {
    this.rpc = rpc;
    this.shards = shards;
    this.locator = locator;
    coordinator = new GroupCoordinator(rpc, shards, locator, settings);
    history = new CoordinatorHistory(locator, shards.environment());
    listingLimiter = new ConcurrencyLimiter(getEventLoop(), MAX_CONCURRENT_LISTING_COUNT);
    heartbeatMethod =
        registerMethod(
            MessageType.COORDINATOR_HEARTBEAT,
            GroupMethods.HEARTBEAT,
            coordinator::handleHeartbeat);
    classicHeartbeatMethod =
        registerMethod(
            CLASSIC_HEARTBEAT.type(), CLASSIC_HEARTBEAT, coordinator::handleClassicHeartbeat);
    classicLeaveMethod =
        registerMethod(CLASSIC_LEAVE.type(), CLASSIC_LEAVE, coordinator::handleClassicLeave);
    commitMethod =
        registerMethod(
            MessageType.COORDINATOR_COMMIT,
            GroupMethods.COMMIT_OFFSETS,
            coordinator::commitOffsets);
    fetchMethod =
        registerMethod(
            MessageType.COORDINATOR_FETCH, GroupMethods.FETCH_OFFSETS, coordinator::fetchOffsets);
    describeMethod =
        registerMethod(
            MessageType.COORDINATOR_DESCRIBE,
            GroupMethods.DESCRIBE_GROUP,
            (request, callback) -> coordinator.describeMembers(request.getGroup(), callback));
    listMethod =
        registerMethod(
            MessageType.COORDINATOR_LIST,
            GroupMethods.LIST_GROUPS,
            (_, callback) -> callback.accept(Result.ofValue(coordinator.listGroups())));
    deleteMethod =
        registerMethod(
            MessageType.COORDINATOR_DELETE,
            GroupMethods.DELETE_GROUP,
            (request, callback) ->
                coordinator.deleteGroup(
                    request.getGroup(),
                    request.hasSendTime()
                        ? request.getSendTime()
                        : coordinator.createCurrentSendTime(),
                    callback));
  }

  /** Returns the control loop. Thread-safe. */
  public EventLoop getEventLoop() {
    return shards.environment().eventLoop();
  }

  public CoordinatorLocator getLocator() {
    return locator;
  }

  public GroupMover getMover() {
    return coordinator.getMover();
  }

  /** Returns this broker's coordinator, for Kafka clients, which connect to it directly. */
  public GroupCoordinator getLocalCoordinator() {
    return coordinator;
  }

  public void sendHeartbeat(
      GroupHeartbeatRequest request, Consumer<Result<GroupHeartbeatResponse>> callback) {
    heartbeatMethod.callCoordinator(request.getGroup(), request, callback);
  }

  public void sendClassicHeartbeat(
      ClassicHeartbeatRequest request, Consumer<Result<ClassicHeartbeatResponse>> callback) {
    classicHeartbeatMethod.callCoordinator(request.getGroup(), request, callback);
  }

  public void sendClassicLeave(
      ClassicLeaveRequest request, Consumer<Result<ClassicLeaveResponse>> callback) {
    classicLeaveMethod.callCoordinator(request.getGroup(), request, callback);
  }

  public void commitOffsets(
      GroupCommitRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    commitMethod.callCoordinator(request.getGroup(), request, callback);
  }

  public void fetchOffsets(
      GroupFetchRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    fetchMethod.callCoordinator(request.getGroup(), request, callback);
  }

  /**
   * Returns the members, and the offsets and lag of each range of the topics that are assigned or
   * have a commit.
   */
  public void describeGroup(String group, Consumer<Result<GroupDescription>> callback) {
    describeMethod.callCoordinator(
        group,
        GroupName.newBuilder().setGroup(group).build(),
        Result.forwardFailure(
            callback, members -> LagReader.addLag(shards, group, members, callback)));
  }

  /** Describes a group that is not in its coordinator's memory, if it has committed offsets. */
  public void findStoredGroup(String group, Consumer<Result<GroupSummary>> callback) {
    new GroupLister(shards).findStoredGroup(group, callback);
  }

  /** Fails with {@code UNKNOWN_GROUP} if a group of this coordinator has no members or offsets. */
  public void checkGroupExists(String group, Consumer<Result<Empty>> callback) {
    coordinator.findGroup(
        group,
        Result.forwardFailure(
            callback,
            hosted -> {
              if (hosted.flatMap(local -> local.getStateMachine().findListing()).isPresent()) {
                callback.accept(Result.DONE);
              } else {
                findStoredGroup(group, result -> callback.accept(result.flatMap(_ -> Result.DONE)));
              }
            }));
  }

  /**
   * Fails with {@code STALE_EPOCH} if the offsets may have changed after the request's send time.
   */
  public void deleteGroup(GroupName request, Consumer<Result<Empty>> callback) {
    deleteMethod.callCoordinator(request.getGroup(), request, callback);
  }

  /** Reports a send time of the group's coordinator, for requests that have not been sent yet. */
  void fetchSendTime(String group, Consumer<Result<CommitSendTime>> callback) {
    commitOffsets(
        GroupCommitRequest.newBuilder().setGroup(group).build(),
        result -> callback.accept(result.map(GroupOffsetsResponse::getSendTime)));
  }

  /** Converts {@code nanoTime} on this broker's clock to a send time of the group's coordinator. */
  void fetchSendTime(String group, long nanoTime, Consumer<Result<CommitSendTime>> callback) {
    fetchSendTime(
        group,
        result -> {
          long ageNanos = shards.environment().clock().getNanoTime() - nanoTime;
          callback.accept(
              result.map(sendTime ->
                  sendTime.toBuilder().setNanos(sendTime.getNanos() - ageNanos).build()));
        });
  }

  /** Lists the groups of the whole cluster that have members or committed offsets. */
  public void listGroups(Consumer<Result<GroupListing>> callback) {
    listingLimiter.submitTask(
        done ->
            FanOut.collectValues(
                locator.membership().getView(MemberViews.LIVE),
                this::listGroupsOfBroker,
                (List<GroupListing> listings) ->
                    new GroupLister(shards).addStoredGroups(listings, done)),
        callback);
  }

  /** As {@link LocalGroupListing}. Fails if a group may be missing. */
  public void listLocalGroups(
      boolean retriesSingleBrokers, Consumer<Result<List<GroupSummary>>> callback) {
    // Without a complete member table, this broker would select no group.
    if (!locator.isJoined().getAsBoolean()) {
      callback.accept(
          Result.ofFailure(ErrorCode.COORDINATOR_LOADING, "the broker is joining the cluster"));
      return;
    }
    long periodNanos = retriesSingleBrokers ? MAX_RETRIED_LISTING_NANOS : MAX_LISTING_NANOS;
    listingLimiter.submitTask(
        done ->
            new LocalGroupListing(
                    locator, listMethod, describeMethod, history.selectRecentGroups(periodNanos))
                .listGroups(coordinator.listGroups(), shards, done),
        callback);
  }

  private <Q extends MessageLite, R extends MessageLite> CoordinatorMethod<Q, R> registerMethod(
      MessageType type, RpcMethod<Q, R> clientMethod, BiConsumer<Q, Consumer<Result<R>>> handler) {
    return new CoordinatorMethod<>(
        rpc, locator, coordinator::holdsGroup, type, clientMethod, handler);
  }

  private void listGroupsOfBroker(Member broker, Consumer<GroupListing> callback) {
    listMethod.callBroker(
        broker,
        Empty.getDefaultInstance(),
        result ->
            callback.accept(
                result.isSuccess()
                    ? result.getValue()
                    : GroupListing.newBuilder()
                        .addProblems("broker " + broker.getBrokerId() + " did not answer")
                        .build()));
  }
}
