package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.seglog.groups.coordinator.GroupMembers.Subscription;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.Failures;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ClassicLeaveRequest;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * The KIP-848 protocol for one group, in which the coordinator assigns. Native members use it too.
 */
public record ConsumerMembership(HostedGroup group) {
  private static final String NATIVE_CLIENT_ID = "seglog";

  /** The first version in which the client chooses its member id. */
  private static final int NATIVE_REQUEST_VERSION = 1;

  private static final MemberClient LEAVE_CLIENT = new MemberClient("", "", 1);

  private static final int LOADING_HEARTBEAT_INTERVAL_MILLIS = 100;

  /** Throws an {@link ApiException} if the request is refused. */
  public ConsumerGroupHeartbeatResponseData handleHeartbeat(
      MemberClient client, ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupHeartbeatResponseData response;
    try {
      response = applyHeartbeat(client, request);
    } catch (CoordinatorLoadInProgressException e) {
      // The conversion waits for the classic members to join again, which a replaced one never
      // does.
      group.getStateMachine().removeReplacedMember(client, request);
      group.removeDepartedMembers();
      throw e;
    } catch (UnreleasedInstanceIdException e) {
      String instanceId = requireNonNull(request.instanceId());
      if (group
          .getStateMachine()
          .findStaticMemberId(instanceId)
          .filter(request.memberId()::equals)
          .isPresent()) {
        // A repeated join cannot be told from a delayed one, so it does not replace the member.
        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
            "the session of the member's previous join has not expired");
      }
      if (group.getInstanceIdValidator().mayHaveOutdatedMember(instanceId)) {
        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
            "the instance id's member may have left on another coordinator");
      }
      throw mayHaveClosedDuringMove(instanceId)
          ? Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
              "the instance id's member has sent no heartbeat since the group moved")
          : e;
    }
    if (request.topicPartitions() != null
        && group.getMembers().usesKafkaConsumerProtocol(request.memberId())) {
      requireNonNull(group.getMembers().getMember(request.memberId()).assignmentHistory)
          .removeReleasedTopics(request.topicPartitions());
    }
    if (response.assignment() != null) {
      GroupMembers.MemberState member = group.getMembers().getMember(response.memberId());
      AssignmentHistory history =
          member.assignmentHistory == null || request.memberEpoch() == GroupMethods.JOIN_EPOCH
              ? new AssignmentHistory(group.getStateMachine())
              : member.assignmentHistory;
      group.getTopics().recordAssignment(history.selectNewRanges(response.assignment()));
      member.hasFetchedOffsets = false;
      history.addAssignment(response.assignment());
      member.assignmentHistory = history;
      if (client.sendTime() != null && request.memberEpoch() == GroupMethods.JOIN_EPOCH) {
        // The member may get the epoch that a delayed commit from before its removal has.
        member.commitOrder.recordSendTime(client.sendTime());
      }
    }
    group
        .getMembers()
        .findMember(request.memberId())
        .ifPresent(member -> {
          member.joinBrokerId = group.getLocalBrokerId();
          member.awaitsFirstHeartbeat = false;
        });
    return response;
  }

  /** A client that closes while it looks for the next coordinator sends no leave. */
  private boolean mayHaveClosedDuringMove(String instanceId) {
    return group
        .getStateMachine()
        .findStaticMemberId(instanceId)
        .flatMap(group.getMembers()::findMember)
        .filter(member -> member.awaitsFirstHeartbeat)
        .isPresent();
  }

  Errors handleForwardedLeave(ClassicLeaveRequest request) {
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(request.getGroup())
            .setMemberId(request.getMemberId())
            .setMemberEpoch(request.getLeaveEpoch())
            .setInstanceId(request.hasInstanceId() ? request.getInstanceId() : null);
    try {
      return Errors.forCode(applyHeartbeat(LEAVE_CLIENT, heartbeat).errorCode());
    } catch (ApiException e) {
      return Errors.forException(e);
    }
  }

  private ConsumerGroupHeartbeatResponseData applyHeartbeat(
      MemberClient client, ConsumerGroupHeartbeatRequestData request) {
    if (request.memberEpoch() < GroupMethods.JOIN_EPOCH) {
      ConsumerGroupHeartbeatResponseData response =
          group.getStateMachine().applyHeartbeat(client, request);
      group.removeDepartedMembers();
      return response;
    }
    if (request.memberEpoch() == GroupMethods.JOIN_EPOCH) {
      group.getClassicMembership().checkConvertible();
    } else {
      group.getInstanceIdValidator().checkMember(request.memberId(), request.instanceId());
    }
    // A null field means that its value has not changed.
    Subscription previous = group.getMembers().getSubscription(request.memberId());
    var subscription =
        Subscription.estimateSubscription(
            requireNonNullElse(request.subscribedTopicNames(), previous.topics()),
            requireNonNullElse(request.subscribedTopicRegex(), previous.pattern()),
            client.clientId().length());
    if (group.getTopics().isOversizedPattern(subscription.pattern())) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception(
          "the topics that match pattern %s exceed the coordinator's group.memory.bytes"
              .formatted(Failures.quoteText(subscription.pattern())));
    }
    group.getMembers().checkCapacity(request.memberId(), subscription);
    ConsumerGroupHeartbeatResponseData response =
        group.getStateMachine().applyHeartbeat(client, request);
    group.getMembers().setSubscription(response.memberId(), subscription);
    if (group.getTopics().isAnyLoading(subscription.topics())) {
      response.setHeartbeatIntervalMs(LOADING_HEARTBEAT_INTERVAL_MILLIS);
    }
    return response;
  }

  Result<GroupHeartbeatResponse> handleNativeHeartbeat(GroupHeartbeatRequest request) {
    for (String topic : request.getTopicsList()) {
      Failure illegalName = TopicNames.validateName(topic);
      if (illegalName != null) {
        return Result.ofFailure(illegalName);
      }
    }
    var kafkaRequest =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(request.getGroup())
            .setMemberId(request.getMemberId())
            .setMemberEpoch(request.getEpoch())
            .setRebalanceTimeoutMs(Math.max(0, request.getRebalanceTimeoutMillis()))
            .setSubscribedTopicNames(request.getTopicsList())
            .setTopicPartitions(
                request.getOwnedRangesList().stream()
                    .map(topic ->
                        new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                            .setTopicId(TopicUuids.toUuid(topic.getTopicId()))
                            .setPartitions(topic.getRangeIndexesList()))
                    .toList());
    var client =
        new MemberClient(NATIVE_CLIENT_ID, request.getClientHost(), NATIVE_REQUEST_VERSION);
    try {
      ConsumerGroupHeartbeatResponseData response = applyHeartbeat(client, kafkaRequest);
      if (request.hasLatestStart()) {
        group
            .getMembers()
            .findMember(request.getMemberId())
            .ifPresent(member -> {
              member.startsAtLatest = true;
              group.getTopics().recordLatestStart(request.getLatestStart());
            });
      }
      return Result.ofValue(toNativeResponse(response));
    } catch (ApiException e) {
      return Result.ofFailure(GroupErrors.toFailure(e));
    }
  }

  private GroupHeartbeatResponse toNativeResponse(
      ConsumerGroupHeartbeatResponseData kafkaResponse) {
    GroupStateMachine stateMachine = group.getStateMachine();
    var response =
        GroupHeartbeatResponse.newBuilder()
            .setEpoch(kafkaResponse.memberEpoch())
            .setHeartbeatIntervalMillis(kafkaResponse.heartbeatIntervalMs())
            .setSessionTimeoutMillis(stateMachine.getSessionTimeoutMillis());
    if (kafkaResponse.assignment() != null) {
      for (var topic : kafkaResponse.assignment().topicPartitions()) {
        stateMachine
            .findTopicName(topic.topicId())
            .ifPresent(name ->
                response.addAssignment(
                    GroupDescriptions.createAssignment(name, topic.topicId(), topic.partitions())));
      }
    }
    return response.build();
  }
}
