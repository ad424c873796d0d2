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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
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

  /** A report can be lost, but an assignor may also omit a topic on purpose. */
  private static final int MAX_OMISSION_REPORT_COUNT = 3;

  /** A leader overlooks a failed generation that has the number of its last completed one. */
  private static final int MAX_REFUSED_CONNECT_GENERATION = 2;

  /** A Streams leader refreshes its metadata within seconds after a shard has returned. */
  private static final int MAX_MISSING_INPUT_COUNT = 5;

  /** A member joins again without a backoff. */
  private static final long MISSING_INPUT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Two bytes of a payload can become an object when it is parsed. */
  private static final int HEAP_BYTES_PER_PAYLOAD_BYTE = 16;

  private final EventLoop eventLoop;
  private final HostedGroup group;
  private final MemoryAccount assignmentMemory;
  private final AbsentRangeFilter absentRangeFilter;

  /**
   * Fails each join or sync that waits for other members. The key is its member id, if it has one.
   */
  private final Map<Object, Consumer<Errors>> waitingRequests = new LinkedHashMap<>();

  /** The member that sent the last assignment to this coordinator, or empty. */
  private String lastLeaderId = "";

  ClassicMembership(EventLoop eventLoop, HostedGroup group) {
    this.eventLoop = eventLoop;
    this.group = group;
    assignmentMemory = group.getMemory().openChild(0);
    absentRangeFilter = new AbsentRangeFilter(group);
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
            group.getMembers().setSubscription(response.memberId(), subscription);
            GroupMembers.MemberState member = group.getMembers().getMember(response.memberId());
            member.joinBrokerId = group.getLocalBrokerId();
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
    group.checkCapacity(assignmentBytes - assignmentMemory.getTotalBytes());
    var future = new CompletableFuture<SyncGroupResponseData>();
    String groupType = getGroupType();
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
            recordUnassignedTopics(request, member);
            recordLeader(request);
            if (!member.hasClassicAssignment && isAwaitingLostWorkers(request)) {
              callback.accept(
                  new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
            } else {
              releaseAssignment(request.memberId(), groupType, response, callback);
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
    if (response.getKafkaErrorCode() == Errors.NONE.code()) {
      checkAssignment(member.getMemberId(), request.getToleratesUnavailableRanges(), response);
      GroupMembers.MemberState state = group.getMembers().getMember(member.getMemberId());
      if (request.getToleratesUnavailableRanges()) {
        // No broker forwards the heartbeats of these libraries.
        state.joinBrokerId = group.getLocalBrokerId();
      }
      if (group.getStateMachine().isClassicLeader(member.getMemberId())) {
        reportOutdatedRangeCount(request, response);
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
          .containsAll(selectUnassignableTopics(member.memberId()))) {
        selectUnassignableTopics(member.memberId())
            .forEach(name -> group.getTopics().trackTopic(name).requireRebalance());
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

  /**
   * A leader may never assign the topics of other members, for example if it may not describe them.
   * A report can cause a rebalance, so theirs are counted across generations.
   */
  private void recordUnassignedTopics(
      SyncGroupRequestData request, GroupMembers.MemberState member) {
    Set<String> topics = findUnassignedTopics(request);
    if (!topics.equals(member.unassignedTopics)
        || !Collections.disjoint(
            topics, group.getMembers().getSubscription(request.memberId()).topics())) {
      member.omissionReportCount = 0;
    }
    member.unassignedTopics = topics;
  }

  /** A new leader may know an earlier range count than its predecessor. */
  private void recordLeader(SyncGroupRequestData request) {
    if (!request.assignments().isEmpty() && !request.memberId().equals(lastLeaderId)) {
      lastLeaderId = request.memberId();
      group
          .listSubscribedTopics()
          .forEach(name -> group.getTopics().trackTopic(name).getGate().requestGrowthCheck());
    }
  }

  /** A leader may assign the topics of an unavailable shard as if they had no partitions. */
  private Set<String> findUnassignedTopics(SyncGroupRequestData request) {
    if (request.assignments().isEmpty()) {
      return Set.of();
    }
    var topics = new TreeSet<>(group.listSubscribedTopics());
    request.assignments().stream()
        .flatMap(member ->
            ClassicPayloads.readAssignment(ConsumerProtocol.PROTOCOL_TYPE, member.assignment())
                .stream())
        .filter(topic -> topic.getRangeIndexesCount() > 0)
        .forEach(topic -> topics.remove(topic.getTopic()));
    return topics;
  }

  private boolean defersRevocation(
      GroupMembers.MemberState member,
      Set<String> unassignableTopics,
      boolean toleratesUnavailableRanges) {
    return unassignableTopics.containsAll(member.unassignableTopics)
        && group
            .getTopics()
            .defersRevocation(
                unassignableTopics.stream()
                    .filter(name -> !member.unassignableTopics.contains(name))
                    .toList(),
                toleratesUnavailableRanges);
  }

  private void checkAssignment(
      String memberId,
      boolean toleratesUnavailableRanges,
      ClassicHeartbeatResponse.Builder response) {
    GroupMembers.MemberState member = group.getMembers().getMember(memberId);
    Set<String> unassignableTopics = selectUnassignableTopics(memberId);
    if (!member.deletedTopics.isEmpty()) {
      // A Streams thread may be revoking an absent topic, and fails if it is fenced meanwhile.
      Errors error =
          Collections.disjoint(member.deletedTopics, unassignableTopics)
              ? member.refuseDeletedTopic()
              : Errors.REBALANCE_IN_PROGRESS;
      response.setKafkaErrorCode(error.code());
    } else if ((!unassignableTopics.equals(member.unassignableTopics)
            && !defersRevocation(member, unassignableTopics, toleratesUnavailableRanges))
        || absentRangeFilter.hasRemovedExistingRange(member)) {
      response.setKafkaErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
    } else if (!group
            .getTopics()
            .selectUnassignableTopics(member.unassignedTopics)
            .containsAll(member.unassignedTopics)
        && member.omissionReportCount < MAX_OMISSION_REPORT_COUNT) {
      member.omissionReportCount++;
      response.setHasOmittedTopic(true);
    }
  }

  /**
   * Only Java and librdkafka, which set {@code toleratesUnavailableRanges}, are known to act on
   * each report. KafkaJS can drop any number of errors, so another library gets one report per
   * generation, and then {@code REBALANCE_IN_PROGRESS} until it joins.
   */
  private void reportOutdatedRangeCount(
      ClassicHeartbeatRequest request, ClassicHeartbeatResponse.Builder response) {
    GroupMembers.MemberState leader =
        group.getMembers().getMember(request.getMember().getMemberId());
    Integer generation = request.getMember().getEpoch();
    boolean mustRejoin = response.getKafkaErrorCode() != Errors.NONE.code();
    if (generation.equals(leader.outdatedGeneration)) {
      if (!mustRejoin) {
        response.setKafkaErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
      }
    } else if (checkAddedRanges(leader, mustRejoin)) {
      response.setHasOmittedRange(true);
      if (!request.getToleratesUnavailableRanges()) {
        leader.outdatedGeneration = generation;
      }
    }
  }

  /**
   * Returns whether the assignment lacks a range that was added to a subscribed topic, or has one
   * that a recreated topic lacks. The check of a topic stays pending while it is unassigned, or
   * while the leader {@code mustRejoin}.
   */
  private boolean checkAddedRanges(GroupMembers.MemberState leader, boolean mustRejoin) {
    List<TrackedTopic> grownTopics =
        group.getTopics().listGrownTopics().stream()
            .filter(topic -> !leader.unassignedTopics.contains(topic.getName()))
            .toList();
    if (grownTopics.isEmpty()) {
      return false;
    }
    var classicGroup = group.getStateMachine().describeClassicGroup();
    if (!classicGroup.groupState().equals(GroupState.STABLE.toString())) {
      return false;
    }
    var rangeCountsByTopic = new HashMap<String, Integer>();
    for (var member : classicGroup.members()) {
      for (var topic :
          ClassicPayloads.readAssignment(classicGroup.protocolType(), member.memberAssignment())) {
        topic
            .getRangeIndexesList()
            .forEach(index -> rangeCountsByTopic.merge(topic.getTopic(), index + 1, Math::max));
      }
    }
    // A static leader that has skipped the assignment has no unassignedTopics.
    group.listSubscribedTopics().forEach(name -> rangeCountsByTopic.putIfAbsent(name, 0));
    boolean hasOmittedRange = false;
    for (TrackedTopic topic : grownTopics) {
      int assignedCount = rangeCountsByTopic.getOrDefault(topic.getName(), topic.getRangeCount());
      boolean isCountCurrent = assignedCount == topic.getRangeCount();
      if (!isCountCurrent || !mustRejoin) {
        hasOmittedRange |= topic.getGate().recordGrowthCheck(isCountCurrent);
      }
    }
    return hasOmittedRange;
  }

  private void releaseAssignment(
      String memberId,
      String groupType,
      SyncGroupResponseData response,
      Consumer<SyncGroupResponseData> callback) {
    group
        .getTopics()
        .awaitLookups(
            group.getMembers().getSubscription(memberId).topics(),
            () -> {
              if (group.isDiscarded()) {
                callback.accept(
                    new SyncGroupResponseData().setErrorCode(Errors.NOT_COORDINATOR.code()));
              } else if (group
                  .getTopics()
                  .isAnyOversized(group.getMembers().getSubscription(memberId).topics())) {
                callback.accept(
                    new SyncGroupResponseData().setErrorCode(Errors.GROUP_MAX_SIZE_REACHED.code()));
              } else if (!groupType.equals(getGroupType())) {
                // A conversion drops topics that were still loading, so others may own their ranges
                // now.
                callback.accept(
                    new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
              } else if (isStreamsInputWronglyMissing(memberId, response.assignment())) {
                eventLoop.schedule(
                    MISSING_INPUT_DELAY_NANOS,
                    () ->
                        callback.accept(
                            new SyncGroupResponseData()
                                .setErrorCode(Errors.REBALANCE_IN_PROGRESS.code())));
              } else {
                GroupMembers.MemberState member = group.getMembers().getMember(memberId);
                var unassignableTopics = new TreeSet<>(selectUnassignableTopics(memberId));
                unassignableTopics.removeIf(name ->
                    member.retainedRanges.containsKey(name) && group.getTopics().keepsOwners(name));
                releaseDeletedTopics(member, unassignableTopics);
                member.unassignableTopics = unassignableTopics;
                response.setAssignment(
                    absentRangeFilter.filterAssignment(
                        memberId,
                        ClassicPayloads.removeTopics(
                            response.assignment(),
                            unassignableTopics,
                            member.needsUnmodifiedAssignment)));
                if (!group.getMembers().getSubscription(memberId).topics().isEmpty()) {
                  group
                      .getTopics()
                      .recordAssignment(
                          ClassicPayloads.readAssignment(
                              ConsumerProtocol.PROTOCOL_TYPE, response.assignment()));
                }
                member.hasClassicAssignment = true;
                member.retainedRanges = Map.of();
                member.hasFetchedOffsets = false;
                member.mayRejoin = false;
                callback.accept(response);
              }
            });
  }

  /**
   * A Streams leader takes an unavailable input without route hints as deleted, and its assignment
   * would stop the job permanently. Counts the cases in which every topic is available.
   */
  private boolean isStreamsInputWronglyMissing(String memberId, byte[] assignment) {
    GroupMembers.MemberState member = group.getMembers().getMember(memberId);
    if (!member.needsUnmodifiedAssignment || !ClassicPayloads.hasMissingStreamsInput(assignment)) {
      member.missingInputCount = 0;
      return false;
    }
    List<TrackedTopic> topics =
        group.getMembers().getSubscription(memberId).topics().stream()
            .map(group.getTopics()::trackTopic)
            .toList();
    if (topics.stream().anyMatch(TrackedTopic::isShardUnavailable)) {
      member.missingInputCount = 0;
      return true;
    }
    return topics.stream().noneMatch(TrackedTopic::isAbsent)
        && ++member.missingInputCount <= MAX_MISSING_INPUT_COUNT;
  }

  /**
   * A cooperative member keeps its position unless one assignment omits the range, so this adds the
   * deleted topics to {@code unassignableTopics}. A member that would fail on that assignment stays
   * fenced until it has joined without those topics.
   */
  private static void releaseDeletedTopics(
      GroupMembers.MemberState member, Set<String> unassignableTopics) {
    if (!member.needsUnmodifiedAssignment) {
      unassignableTopics.addAll(member.deletedTopics);
    } else if (member.ownedTopics != null) {
      member.deletedTopics.retainAll(member.ownedTopics);
    }
    member.deletedTopics.removeAll(unassignableTopics);
    member.ownedTopics = null;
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

  private String getGroupType() {
    return group.getStateMachine().findListing().map(listing -> listing.groupType()).orElse("");
  }

  private void checkPayloadSize(long sizeBytes) {
    long maxBytes = group.getMemory().getLimitBytes() / HEAP_BYTES_PER_PAYLOAD_BYTE;
    if (sizeBytes > maxBytes) {
      throw Errors.INVALID_REQUEST.exception(
          "payload sizeBytes=%d must be at most %d; see group.memory.bytes"
              .formatted(sizeBytes, maxBytes));
    }
  }

  private Set<String> selectUnassignableTopics(String memberId) {
    return group
        .getTopics()
        .selectUnassignableTopics(group.getMembers().getSubscription(memberId).topics());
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
