package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNullElse;

import io.seglog.groups.coordinator.GroupMembers.Subscription;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.protocol.message.ClassicHeartbeatRequest;
import io.seglog.protocol.message.ClassicHeartbeatResponse;
import io.seglog.protocol.message.ClassicLeaveRequest;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.memory.MemoryAccount;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.LeaveGroupResponse;

/**
 * Kafka's classic protocol for one group. A refused request throws an {@link ApiException}.
 *
 * <p>A member computes the assignment, possibly from metadata that predates a shard outage. The
 * coordinator removes the unassignable topics from each member's part, and makes the member join
 * again when that set changes.
 */
public final class ClassicMembership {
  private static final int RESERVED_ID_SIZE_BYTES = 512;
  private static final MemberClient HEARTBEAT_CLIENT = new MemberClient("", "", 4);

  private static final MemberClient LEAVE_CLIENT = new MemberClient("", "", 3);

  /** A leader overlooks a failed generation that has the number of its last completed one. */
  private static final int MAX_REFUSED_CONNECT_GENERATION = 2;

  /** Two bytes of a payload can become an object when it is parsed. */
  private static final int HEAP_BYTES_PER_PAYLOAD_BYTE = 16;

  private final EventLoop eventLoop;
  private final HostedGroup group;
  private final MemoryAccount assignmentMemory;
  private final AbsentRangeFilter absentRangeFilter;
  private final ClassicAssignmentMonitor assignmentMonitor;
  private final ClassicAssignmentSender assignmentSender;
  private final RebalanceDeferral deferral;

  /**
   * Fails each join or sync that waits for other members. The key is its member id, if it has one.
   */
  private final Map<Object, Consumer<Errors>> waitingRequests = new LinkedHashMap<>();

  ClassicMembership(EventLoop eventLoop, HostedGroup group) {
    this.eventLoop = eventLoop;
    this.group = group;
    assignmentMemory = group.getMemory().openChild(0);
    absentRangeFilter = new AbsentRangeFilter(group);
    assignmentMonitor = new ClassicAssignmentMonitor(group, absentRangeFilter);
    assignmentSender = new ClassicAssignmentSender(eventLoop, group, absentRangeFilter);
    deferral = new RebalanceDeferral(group, waitingRequests::containsKey);
  }

  RebalanceDeferral getDeferral() {
    return deferral;
  }

  public void joinGroup(
      MemberClient client, JoinGroupRequestData request, Consumer<JoinGroupResponseData> callback) {
    group.getInstanceIdValidator().checkMember(request.memberId(), request.groupInstanceId());
    // The library counts each entry as a member's vote, and then finds no common protocol.
    var protocolNames = new HashSet<String>();
    request.protocols().removeIf(protocol -> !protocolNames.add(protocol.name()));
    long opaqueBytes =
        2L
                * (client.clientId().length()
                    + requireNonNullElse(request.groupInstanceId(), "").length())
            + request.protocolType().length()
            + request.protocols().stream()
                .mapToLong(protocol -> 64L + protocol.name().length() + protocol.metadata().length)
                .sum();
    checkPayloadSize(opaqueBytes);
    var subscription =
        Subscription.estimateSubscription(
            ClassicPayloads.readSubscribedTopics(request), "", opaqueBytes);
    group.getMembers().checkCapacity(request.memberId(), subscription);
    var future = new CompletableFuture<JoinGroupResponseData>();
    boolean restartsDuringRevocation =
        request.groupInstanceId() != null
            && request.memberId().isEmpty()
            && ClassicPayloads.hasPendingRevocation(group.getStateMachine().describeClassicGroup());
    group.getStateMachine().applyClassicJoin(client, request, future);
    if (restartsDuringRevocation
        && future.isDone()
        && future.resultNow().errorCode() == Errors.NONE.code()
        && group.getStateMachine().isStableClassicGroup()) {
      // The replaced member cannot start the rebalance that assigns the ranges that it has revoked.
      group.getStateMachine().startClassicRebalance(request);
    }
    resolveFencedMembers(client, request.memberId());
    if (!future.isDone()) {
      deferral.recordJoin(subscription.topics());
    }
    MemoryAccount requestMemory =
        group
            .getMemory()
            .openChild(
                Math.max(
                    0,
                    subscription.sizeBytes()
                        - group.getMembers().getSubscription(request.memberId()).sizeBytes()));
    awaitResponse(
        request.memberId(),
        future,
        new JoinGroupResponseData()::setErrorCode,
        response -> {
          if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
            // The state machine keeps the new id for a session timeout, even if it is never used.
            requestMemory.setSizeBytes(RESERVED_ID_SIZE_BYTES + 4L * response.memberId().length());
            eventLoop.schedule(
                TimeUnit.MILLISECONDS.toNanos(request.sessionTimeoutMs()), requestMemory::close);
          } else {
            requestMemory.close();
          }
          if (response.errorCode() == Errors.NONE.code()) {
            deferral.recordCompletedJoin();
            group.getMembers().setSubscription(response.memberId(), subscription);
            GroupMembers.MemberState member = group.getMembers().getMember(response.memberId());
            member.joinBrokerId = group.getLocalBrokerId();
            member.isCooperative = ClassicPayloads.isCooperative(request);
            member.needsUnmodifiedAssignment = ClassicPayloads.needsUnmodifiedAssignment(request);
            member.ownedTopics =
                member.needsUnmodifiedAssignment ? ClassicPayloads.readOwnedTopics(request) : null;
            member.retainedRanges =
                member.needsUnmodifiedAssignment
                    ? Map.of()
                    : ClassicPayloads.readOwnedRanges(request, group.getTopics()::keepsOwners);
          }
          absentRangeFilter.filterJoinResponse(response, callback);
        });
  }

  public void syncGroup(
      MemberClient client, SyncGroupRequestData request, Consumer<SyncGroupResponseData> callback) {
    group.getInstanceIdValidator().checkMember(request.memberId(), request.groupInstanceId());
    long assignmentBytes =
        request.assignments().stream().mapToLong(part -> part.assignment().length).sum();
    checkPayloadSize(assignmentBytes);
    request.assignments().forEach(part -> ClassicPayloads.checkAssignment(part.assignment()));
    new RetainedRangePinner(group).pinRanges(request);
    group.checkCapacity(assignmentBytes - assignmentMemory.getTotalBytes());
    var future = new CompletableFuture<SyncGroupResponseData>();
    String groupType = group.getGroupType();
    group.getStateMachine().applyClassicSync(client, request, future);
    awaitResponse(
        request.memberId(),
        future,
        new SyncGroupResponseData()::setErrorCode,
        response -> {
          if (response.errorCode() == Errors.NONE.code()) {
            assignmentMemory.setSizeBytes(
                Math.max(assignmentBytes, assignmentMemory.getTotalBytes()));
            GroupMembers.MemberState member = group.getMembers().getMember(request.memberId());
            assignmentMonitor.recordUnassignedTopics(request, member);
            assignmentMonitor.recordLeader(request);
            if (!member.hasClassicAssignment && isAwaitingLostWorkers(request)) {
              callback.accept(
                  new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
            } else {
              assignmentSender.sendAssignment(request.memberId(), groupType, response, callback);
            }
          } else {
            callback.accept(response);
          }
        });
  }

  public LeaveGroupResponseData leaveGroup(MemberClient client, LeaveGroupRequestData request) {
    LeaveGroupResponseData response = group.getStateMachine().applyClassicLeave(client, request);
    group.removeDepartedMembers();
    return response;
  }

  Errors handleForwardedLeave(ClassicLeaveRequest request) {
    var identity = new LeaveGroupRequestData.MemberIdentity().setMemberId(request.getMemberId());
    var leave =
        new LeaveGroupRequestData().setGroupId(request.getGroup()).setMembers(List.of(identity));
    try {
      return new LeaveGroupResponse(leaveGroup(LEAVE_CLIENT, leave)).error();
    } catch (ApiException e) {
      return Errors.forException(e);
    }
  }

  /** Reports a refusal in the response. */
  public ClassicHeartbeatResponse handleHeartbeat(ClassicHeartbeatRequest request) {
    CommittingMember member = request.getMember();
    var heartbeat =
        new HeartbeatRequestData()
            .setGroupId(request.getGroup())
            .setMemberId(member.getMemberId())
            .setGenerationId(member.getEpoch())
            .setGroupInstanceId(member.hasInstanceId() ? member.getInstanceId() : null);
    var response = ClassicHeartbeatResponse.newBuilder();
    try {
      group.getInstanceIdValidator().checkMember(heartbeat.memberId(), heartbeat.groupInstanceId());
      response.setKafkaErrorCode(
          group.getStateMachine().applyClassicHeartbeat(HEARTBEAT_CLIENT, heartbeat).errorCode());
    } catch (ApiException e) {
      response.setKafkaErrorCode(Errors.forException(e).code());
    }
    if (response.getKafkaErrorCode() == Errors.REBALANCE_IN_PROGRESS.code()
        && deferral.isDeferred()) {
      group.getStateMachine().restartRebalanceTimeout();
      response.setKafkaErrorCode(Errors.NONE.code());
    }
    if (response.getKafkaErrorCode() == Errors.NONE.code()) {
      assignmentMonitor.checkAssignment(
          member.getMemberId(), request.getToleratesUnavailableRanges(), response);
      GroupMembers.MemberState state = group.getMembers().getMember(member.getMemberId());
      if (request.getToleratesUnavailableRanges()) {
        // No broker forwards the heartbeats of these libraries.
        state.joinBrokerId = group.getLocalBrokerId();
      }
      if (group.getStateMachine().isClassicLeader(member.getMemberId())) {
        assignmentMonitor.reportOutdatedRangeCount(request, response);
        if (request.getToleratesUnavailableRanges() && group.getTopics().takeRecreationReports()) {
          response.setHasOmittedTopic(true);
        }
      }
      state.mayRejoin = !response.build().equals(ClassicHeartbeatResponse.getDefaultInstance());
    }
    return response.setNeedsMetadataRefresh(takeMetadataRefresh(member.getMemberId())).build();
  }

  /**
   * Returns true once if {@code response} would make a member run a sticky assignor although it has
   * sent no heartbeat since a topic grew.
   */
  public boolean takeLeaderMetadataRefresh(JoinGroupResponseData response) {
    return AbsentRangeFilter.isForStickyLeader(response)
        && takeMetadataRefresh(response.memberId());
  }

  /**
   * Any follower may become the leader. Java's sticky assignors throw if a member owns a range that
   * the leader's metadata lacks, so no assignment would reveal its outdated range count.
   */
  void requestMetadataRefresh() {
    for (String memberId : group.getStateMachine().listClassicMemberIds()) {
      if (!group.getStateMachine().isClassicLeader(memberId)) {
        group.getMembers().getMember(memberId).needsMetadataRefresh = true;
      }
    }
  }

  private boolean takeMetadataRefresh(String memberId) {
    Optional<GroupMembers.MemberState> outdatedMember =
        group.getMembers().findMember(memberId).filter(member -> member.needsMetadataRefresh);
    outdatedMember.ifPresent(member -> member.needsMetadataRefresh = false);
    return outdatedMember.isPresent();
  }

  /**
   * Throws unless a KIP-848 join may convert the group now. The conversion forgets who owns the
   * ranges of an unassignable topic and those that are being revoked, so they would get a second
   * owner. It keeps a range that the coordinator does not know, on which the assignor fails.
   */
  void checkConvertible() {
    var classicGroup = group.getStateMachine().describeClassicGroup();
    for (var member : classicGroup.members()) {
      if (!group
          .getMembers()
          .getMember(member.memberId())
          .unassignableTopics
          .containsAll(group.selectUnassignableTopics(member.memberId()))) {
        group.selectUnassignableTopics(member.memberId()).stream()
            .map(group.getTopics()::trackTopic)
            .filter(topic -> !topic.hasUnknownPosition())
            .forEach(TrackedTopic::requireRebalance);
        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
            "a classic member may own ranges of a topic that is loading or unassignable");
      }
      for (var topic :
          ClassicPayloads.readAssignment(classicGroup.protocolType(), member.memberAssignment())) {
        if (group.getStateMachine().lacksRange(topic.getTopic(), topic.getRangeIndexesList())) {
          throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
              "a classic member's assignment has a range that the coordinator does not know");
        }
      }
    }
    if (ClassicPayloads.hasPendingRevocation(classicGroup)) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("a classic member is revoking ranges");
    }
  }

  /**
   * A join without a member id may be that of a fenced member, and the rebalance would then wait
   * for its former id. Fenced members own no ranges, so all of them are removed. One that has kept
   * its id gets {@code UNKNOWN_MEMBER_ID}, and joins with a new one.
   */
  private void resolveFencedMembers(MemberClient client, String joiningMemberId) {
    if (!joiningMemberId.isEmpty()) {
      group.getMembers().findMember(joiningMemberId).ifPresent(member -> member.isFenced = false);
      return;
    }
    for (String memberId : group.getMembers().listFencedMemberIds()) {
      group.getMembers().getMember(memberId).isFenced = false;
      if (group.getStateMachine().listClassicMemberIds().contains(memberId)) {
        var identity = new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId);
        group
            .getStateMachine()
            .applyClassicLeave(
                client,
                new LeaveGroupRequestData()
                    .setGroupId(group.getName())
                    .setMembers(List.of(identity)));
      }
    }
  }

  /**
   * After the loss of a group, its Connect leader reserves the tasks of the former member ids for
   * minutes, although those cannot return. A failed sync makes it forget them.
   */
  private boolean isAwaitingLostWorkers(SyncGroupRequestData request) {
    return request.generationId() <= MAX_REFUSED_CONNECT_GENERATION
        && !request.assignments().isEmpty()
        && ClassicPayloads.hasConnectDelay(
            group.getStateMachine().describeClassicGroup().protocolType(),
            request.assignments().getFirst().assignment());
  }

  MemoryAccount getAssignmentMemory() {
    return assignmentMemory;
  }

  void close() {
    failWaitingRequests();
  }

  void failWaitingRequests() {
    waitingRequests.values().forEach(request -> request.accept(Errors.NOT_COORDINATOR));
  }

  private void checkPayloadSize(long sizeBytes) {
    long maxBytes = group.getMemory().getLimitBytes() / HEAP_BYTES_PER_PAYLOAD_BYTE;
    if (sizeBytes > maxBytes) {
      throw Errors.INVALID_REQUEST.exception(
          "payload sizeBytes=%d must be at most %d; see group.memory.bytes"
              .formatted(sizeBytes, maxBytes));
    }
  }

  /**
   * Runs {@code callback} outside the state machine. The library drops a request that its member
   * repeats, so this fails it.
   */
  private <R> void awaitResponse(
      String memberId,
      CompletableFuture<R> future,
      Function<Short, R> errorFactory,
      Consumer<R> callback) {
    Object key = memberId.isEmpty() || future.isDone() ? future : memberId;
    Consumer<Errors> failRequest = error -> future.complete(errorFactory.apply(error.code()));
    Consumer<Errors> repeatedRequest = waitingRequests.put(key, failRequest);
    if (repeatedRequest != null) {
      repeatedRequest.accept(Errors.REBALANCE_IN_PROGRESS);
    }
    var _ =
        future.thenAccept(
            eventLoop.bindCallback(response -> {
              waitingRequests.remove(key, failRequest);
              callback.accept(
                  group.isDiscarded()
                      ? errorFactory.apply(Errors.NOT_COORDINATOR.code())
                      : response);
            }));
  }
}
