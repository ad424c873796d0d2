package io.seglog.groups.coordinator;

import io.seglog.groups.query.GroupLister;
import io.seglog.groups.query.OffsetReader;
import io.seglog.groups.query.ShardAccess;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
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
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/**
 * The groups that this broker coordinates. A request for a group that belongs to another broker,
 * and is no longer here, fails with {@code NOT_COORDINATOR}. Callbacks may run inline.
 */
public final class GroupCoordinator {
  private final CoordinatorContext context;
  private final GroupMover mover;
  private final GroupTable table;
  private final GroupDeleter deleter;
  private final FullRestartDetector restartDetector;
  private final MemberConnections memberConnections;

  public GroupCoordinator(
      RpcNode rpc, ShardAccess shards, CoordinatorLocator locator, Settings settings) {
    context = CoordinatorContext.createContext(shards, locator, settings);
    mover = new GroupMover(context, settings, rpc);
    table = mover.getTable();
    restartDetector = new FullRestartDetector(locator.membership(), context.getEventLoop());
    deleter = new GroupDeleter(context, this);
    memberConnections =
        new MemberConnections(
            context.shards().environment(), context.memory().getLimitBytes() / 16);
  }

  public MemberConnections getMemberConnections() {
    return memberConnections;
  }

  public GroupMover getMover() {
    return mover;
  }

  /** Returns whether coordinators may still wait for the shards of their groups. Thread-safe. */
  public boolean isClusterStarting() {
    return context.groupShards().isClusterStarting();
  }

  /** Returns whether clients may just have failed to reach any broker. Thread-safe. */
  public boolean isClusterRestarting() {
    return isClusterStarting() && restartDetector.mayFollowFullRestart();
  }

  /** Returns whether the group is here, which it may still be after its coordinator has changed. */
  public boolean holdsGroup(String name) {
    return table.findLocalGroup(name).isPresent();
  }

  /** Reports the group, which is created on first use. Use it only within {@code callback}. */
  public void acquireGroup(String name, Consumer<Result<HostedGroup>> callback) {
    findGroupIfConnected(name, result -> callback.accept(result.flatMap(_ -> useGroup(name))));
  }

  /** Reports the group if it is in memory, or its shard has members. */
  public void findGroup(String name, Consumer<Result<Optional<HostedGroup>>> callback) {
    table.findGroup(
        name,
        result ->
            callback.accept(
                deleter.isDeleting(name)
                    ? Result.ofFailure(
                        ErrorCode.NOT_COORDINATOR,
                        "group " + Failures.quoteText(name) + " is being deleted")
                    : result));
  }

  public void handleHeartbeat(
      GroupHeartbeatRequest request, Consumer<Result<GroupHeartbeatResponse>> callback) {
    handleMemberRequest(
        request.getGroup(),
        group -> group.getConsumerMembership().handleNativeHeartbeat(request),
        callback);
  }

  public void handleClassicHeartbeat(
      ClassicHeartbeatRequest request, Consumer<Result<ClassicHeartbeatResponse>> callback) {
    Runnable handler =
        () ->
            handleMemberRequest(
                request.getGroup(),
                group -> Result.ofValue(group.getClassicMembership().handleHeartbeat(request)),
                callback);
    table
        .findLocalGroup(request.getGroup())
        .ifPresentOrElse(
            group -> group.getClassicMembership().getDeferral().awaitLookups(handler), handler);
  }

  /** Refuses a delayed request of a member that has since moved to another broker. */
  public void handleClassicLeave(
      ClassicLeaveRequest request, Consumer<Result<ClassicLeaveResponse>> callback) {
    handleMemberRequest(
        request.getGroup(),
        group ->
            Result.ofValue(
                ClassicLeaveResponse.newBuilder()
                    .setKafkaErrorCode(applyLeave(group, request).code())
                    .build()),
        callback);
  }

  public void commitOffsets(
      GroupCommitRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    if (!request.hasMember() && request.getTopicsCount() == 0) {
      // A deletion needs its send time also when there is no memory for the group.
      findGroup(
          request.getGroup(),
          result ->
              callback.accept(
                  result.map(_ ->
                      GroupOffsetsResponse.newBuilder()
                          .setSendTime(createCurrentSendTime())
                          .build())));
      return;
    }
    acquireGroup(
        request.getGroup(),
        Result.forwardFailure(
            callback,
            group -> {
              if (needsSendTime(group, request)) {
                callback.accept(Result.ofFailure(CommitOrder.OVERTAKEN));
              } else {
                new OffsetCommit(context, group, request).commitOffsets(callback);
              }
            }));
  }

  /**
   * Reads each topic after the commits that were admitted before, which may be of a member whose
   * ranges now belong to the caller.
   */
  public void fetchOffsets(
      GroupFetchRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    findGroupIfConnected(
        request.getGroup(),
        Result.forwardFailure(
            callback,
            hosted -> {
              boolean wasActive = hosted.filter(HostedGroup::isActive).isPresent();
              Consumer<Result<GroupOffsetsResponse>> respond =
                  result ->
                      callback.accept(
                          // Only the next coordinator knows which starts the members may get.
                          wasActive && hosted.orElseThrow().isDiscarded()
                              ? Result.ofFailure(HostedGroup.DISCARDED)
                              : result.map(offsets ->
                                  GroupTopics.selectStarts(
                                      hosted, request.getMemberId(), offsets)));
              hosted.ifPresentOrElse(
                  group -> group.getTopics().fetchOffsets(request, respond),
                  () -> new OffsetReader(context.shards()).fetchOffsets(request, respond));
            }));
  }

  /** Reports the group's topics that have the name hashes in {@code topicIds}, without a lookup. */
  public void findTopics(
      String name, List<TopicId> topicIds, Consumer<Result<Map<TopicId, TopicSummary>>> callback) {
    findGroupIfConnected(
        name,
        Result.forwardFailure(
            callback,
            hosted -> {
              var topicsById = new HashMap<TopicId, TopicSummary>();
              for (TopicId topicId : topicIds) {
                hosted
                    .flatMap(group -> group.getTopics().findSummary(topicId))
                    .ifPresent(topic -> topicsById.put(topicId, topic));
              }
              callback.accept(Result.ofValue(topicsById));
            }));
  }

  /**
   * Returns the send time of commits that were sent after {@code nanoTime} on this broker's clock.
   * Thread-safe.
   */
  public CommitSendTime createSendTime(long nanoTime) {
    return context.createSendTime(nanoTime);
  }

  /** Returns the send time of requests that have not been sent yet. Thread-safe. */
  public CommitSendTime createCurrentSendTime() {
    return context.createSendTime(context.getNanoTime());
  }

  /** Describes the members. The result has no summary if the group is not in memory. */
  public void describeMembers(String name, Consumer<Result<GroupDescription>> callback) {
    findGroup(
        name,
        Result.forwardFailure(
            callback,
            hosted -> {
              GroupDescription.Builder description =
                  hosted
                      .map(GroupDescriptions::describeGroup)
                      .orElse(GroupDescription.getDefaultInstance())
                      .toBuilder()
                      .setCoordinatorId(
                          context.locator().membership().getLocalMember().getBrokerId());
              checkAwaitsMembers(
                  name,
                  awaitsMembers -> {
                    if (awaitsMembers) {
                      description.setSummary(GroupLister.createRebalancingSummary(name));
                    }
                    callback.accept(Result.ofValue(description.build()));
                  });
            }));
  }

  public GroupListing listGroups() {
    var listing = GroupListing.newBuilder();
    table
        .listGroups()
        .forEach(group -> GroupDescriptions.summarizeGroup(group).ifPresent(listing::addGroups));
    return listing.build();
  }

  /** As {@link GroupDeleter#deleteGroup}. */
  public void deleteGroup(String name, CommitSendTime sendTime, Consumer<Result<Empty>> callback) {
    deleter.deleteGroup(name, sendTime, callback);
  }

  /**
   * Reports whether the group has no members here, but those of a failed coordinator may still
   * join. It is then rebalancing, and not empty.
   */
  public void checkAwaitsMembers(String name, Consumer<Boolean> callback) {
    if (table.findLocalGroup(name).filter(HostedGroup::hasMembers).isPresent()) {
      callback.accept(false);
    } else {
      deleter.checkEarlierMembers(
          name, result -> callback.accept(result.hasErrorCode(ErrorCode.COORDINATOR_LOADING)));
    }
  }

  private <R> void handleMemberRequest(
      String name, Function<HostedGroup, Result<R>> handler, Consumer<Result<R>> callback) {
    acquireGroup(
        name,
        Result.forwardFailure(
            callback, group -> group.respondAfterWrite(handler.apply(group), callback)));
  }

  private static Errors applyLeave(HostedGroup group, ClassicLeaveRequest request) {
    if (group.getMembers().usesOtherBroker(request.getMemberId(), request.getReceiverId())) {
      return Errors.NOT_COORDINATOR;
    }
    return request.getLeaveEpoch() < 0
        ? group.getConsumerMembership().handleForwardedLeave(request)
        : group.getClassicMembership().handleForwardedLeave(request);
  }

  /** A native member's first commit here could be a delayed copy of one before its last. */
  private static boolean needsSendTime(HostedGroup group, GroupCommitRequest request) {
    return !request.hasSendTime()
        && !request.hasTransaction()
        && group
            .getMembers()
            .findMember(request.getMember().getMemberId())
            .filter(member -> member.commitOrder.needsSendTime())
            .isPresent();
  }

  private void findGroupIfConnected(String name, Consumer<Result<Optional<HostedGroup>>> callback) {
    Result.<Empty, Optional<HostedGroup>>forwardFailure(callback, _ -> findGroup(name, callback))
        .accept(context.locator().checkConnected());
  }

  private Result<HostedGroup> useGroup(String name) {
    Optional<HostedGroup> hosted = table.findLocalGroup(name);
    hosted.ifPresent(HostedGroup::recordUse);
    return hosted.map(Result::ofValue).orElseGet(() -> table.createGroup(name));
  }
}
