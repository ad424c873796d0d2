package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.groups.query.GroupLister;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupSummary;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;

/** DescribeGroups, ConsumerGroupDescribe, ListGroups and DeleteGroups. */
record GroupAdminHandler(GroupService groups) {
  private static final int FIRST_VERSION_WITH_UNKNOWN_GROUP_ERROR = 6;

  void describeClassicGroups(DescribeGroupsRequest request, Consumer<Result<ApiMessage>> callback) {
    GroupBatches.<String, DescribedGroup>collectResponses(
        groups,
        request.data().groups(),
        (name, done) ->
            findStateMachine(
                name,
                group ->
                    describeClassicGroup(
                        name,
                        group,
                        result ->
                            done.accept(
                                result.isSuccess()
                                    ? result.getValue()
                                    : describeFailure(
                                        name, result.getFailure(), request.version())))),
        new DescribeGroupsResponseData()::setGroups,
        callback);
  }

  /** After {@code GROUP_ID_NOT_FOUND}, a client asks again with DescribeGroups. */
  void describeConsumerGroups(
      ConsumerGroupDescribeRequest request, Consumer<Result<ApiMessage>> callback) {
    GroupBatches.<String, ConsumerGroupDescribeResponseData.DescribedGroup>collectResponses(
        groups,
        request.data().groupIds(),
        (name, done) ->
            findStateMachine(
                name,
                group ->
                    done.accept(
                        group.isSuccess()
                            ? group.getValue().describeConsumerGroup()
                            : new ConsumerGroupDescribeResponseData.DescribedGroup()
                                .setGroupId(name)
                                .setErrorCode(getErrorCode(group))
                                .setErrorMessage(group.getFailure().getMessage()))),
        new ConsumerGroupDescribeResponseData()::setGroups,
        callback);
  }

  /** Lists only this coordinator's groups, because clients combine the answers of all brokers. */
  void listGroups(
      ClientProfile profile, ListGroupsRequest request, Consumer<Result<ApiMessage>> callback) {
    groups.listLocalGroups(
        profile.repeatsAdminRequests(),
        result ->
            callback.accept(
                result.map(summaries ->
                    new ListGroupsResponseData()
                        .setGroups(
                            summaries.stream()
                                .filter(group ->
                                    matchesFilter(request.data().statesFilter(), group.getState())
                                        && matchesFilter(
                                            request.data().typesFilter(), group.getType()))
                                .map(group ->
                                    new ListedGroup()
                                        .setGroupId(group.getGroup())
                                        .setGroupState(group.getState())
                                        .setGroupType(group.getType())
                                        .setProtocolType(group.getProtocolType()))
                                .toList()))));
  }

  /**
   * A deletion that a later change may have overtaken gets a retriable error. The connection closes
   * only after the response, because a repeated request would not find the groups that are deleted.
   */
  void deleteGroups(
      CommitSession session, DeleteGroupsRequest request, Consumer<Result<ApiMessage>> callback) {
    var overtakenNames = new HashSet<String>();
    GroupBatches.<String, DeletableGroupResult>collectResponses(
        groups,
        request.data().groupsNames(),
        (name, done) ->
            groups
                .getLocalCoordinator()
                .deleteGroup(
                    name,
                    session.getSendTime(),
                    result -> {
                      short errorCode = getErrorCode(result);
                      if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
                        overtakenNames.add(name);
                        errorCode = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
                      }
                      done.accept(
                          new DeletableGroupResult().setGroupId(name).setErrorCode(errorCode));
                    }),
        GroupAdminHandler::createDeletionResponse,
        result -> {
          callback.accept(result);
          if (!overtakenNames.isEmpty()) {
            session.closeConnection();
          }
        });
  }

  static ApiMessage createDeletionResponse(List<DeletableGroupResult> results) {
    var response = new DeleteGroupsResponseData();
    response.results().addAll(results);
    return response;
  }

  private void describeClassicGroup(
      String name, Result<GroupStateMachine> group, Consumer<Result<DescribedGroup>> callback) {
    if (group.isFailure() && !group.hasErrorCode(ErrorCode.UNKNOWN_GROUP)) {
      callback.accept(Result.ofFailure(group.getFailure()));
      return;
    }
    groups
        .getLocalCoordinator()
        .checkAwaitsMembers(
            name,
            awaitsMembers -> {
              if (awaitsMembers) {
                callback.accept(
                    Result.ofValue(describeSummary(GroupLister.createRebalancingSummary(name))));
              } else {
                describeSettledGroup(name, group, callback);
              }
            });
  }

  private static DescribedGroup describeSummary(GroupSummary summary) {
    return new DescribedGroup()
        .setGroupId(summary.getGroup())
        .setGroupState(summary.getState())
        .setProtocolType(summary.getProtocolType());
  }

  private void describeSettledGroup(
      String name, Result<GroupStateMachine> group, Consumer<Result<DescribedGroup>> callback) {
    if (group.hasErrorCode(ErrorCode.UNKNOWN_GROUP)) {
      groups.findStoredGroup(
          name, result -> callback.accept(result.map(GroupAdminHandler::describeSummary)));
    } else {
      // As in Kafka, a group of another type is unknown to this API.
      callback.accept(
          group
              .map(GroupStateMachine::describeClassicGroup)
              .flatMap(description ->
                  description.errorCode() == Errors.NONE.code()
                      ? Result.ofValue(description)
                      : GroupLister.createUnknownGroupResult(name)));
    }
  }

  private void findStateMachine(String name, Consumer<Result<GroupStateMachine>> callback) {
    groups
        .getLocalCoordinator()
        .findGroup(
            name,
            result ->
                callback.accept(
                    result.flatMap(hosted ->
                        hosted
                            .map(HostedGroup::getStateMachine)
                            .filter(stateMachine -> stateMachine.findListing().isPresent())
                            .map(Result::ofValue)
                            .orElseGet(() -> GroupLister.createUnknownGroupResult(name)))));
  }

  private static DescribedGroup describeFailure(String name, Failure failure, short version) {
    var group = new DescribedGroup().setGroupId(name).setGroupState(GroupState.DEAD.toString());
    return failure.getCode() == ErrorCode.UNKNOWN_GROUP
            && version < FIRST_VERSION_WITH_UNKNOWN_GROUP_ERROR
        ? group
        : group.setErrorCode(GroupErrors.toKafkaError(failure).code());
  }

  private static boolean matchesFilter(List<String> filter, String value) {
    return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
  }

  private static short getErrorCode(Result<?> result) {
    return (result.isSuccess() ? Errors.NONE : GroupErrors.toKafkaError(result.getFailure()))
        .code();
  }
}
