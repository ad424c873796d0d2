package io.seglog.kafka.security;

import io.seglog.groups.coordinator.ClassicPayloads;
import io.seglog.kafka.connection.CallGuard;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.security.Principal;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * Decides which permission each Kafka request needs. It refuses a request that it does not list.
 */
record RequestAuthorizer(TopicAuthorizer topics) implements CallGuard {
  @Override
  public void admitCall(KafkaCall<?> call, Runnable handler) {
    Errors error = checkRequest(call.getRequest());
    if (error == Errors.NONE) {
      handler.run();
    } else {
      call.sendError(error.exception());
    }
  }

  @Override
  public void filterResponse(ApiMessage response) {
    if (response instanceof ListGroupsResponseData listing) {
      listing.setGroups(
          listing.groups().stream()
              .filter(group ->
                  topics
                      .getPrincipal()
                      .isAllowed(Permission.DESCRIBE, ResourceKind.GROUP, group.groupId()))
              .toList());
    } else if (response instanceof DescribeGroupsResponseData descriptions) {
      descriptions.groups().forEach(this::hideTopicsOfClassicGroup);
    } else if (response instanceof ConsumerGroupDescribeResponseData descriptions) {
      descriptions.groups().forEach(group -> group.members().forEach(this::hideTopicsOfMember));
    } else if (response instanceof OffsetFetchResponseData offsets) {
      offsets.setTopics(
          offsets.topics().stream()
              .filter(topic ->
                  isVisible(
                      topic.name(), topic.partitions().stream().map(part -> part.errorCode())))
              .toList());
      for (var group : offsets.groups()) {
        group.setTopics(
            group.topics().stream()
                .filter(topic ->
                    isVisible(
                        topic.name(), topic.partitions().stream().map(part -> part.errorCode())))
                .toList());
      }
    }
  }

  /** Only a topic that the request has named has {@code TOPIC_AUTHORIZATION_FAILED}. */
  private boolean isVisible(String topicName, Stream<Short> errorCodes) {
    return topics.getPrincipal().isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, topicName)
        || errorCodes.anyMatch(code -> code == Errors.TOPIC_AUTHORIZATION_FAILED.code());
  }

  /** Removes whole payloads, because an assignor's user data repeats the topic names. */
  private void hideTopicsOfClassicGroup(DescribeGroupsResponseData.DescribedGroup group) {
    for (var member : group.members()) {
      List<String> names =
          ClassicPayloads.listTopics(
              group.protocolType(), member.memberMetadata(), member.memberAssignment());
      if (topics.getPrincipal().filterTopics(names, name -> name).size() < names.size()) {
        member.setMemberMetadata(new byte[0]).setMemberAssignment(new byte[0]);
      }
    }
  }

  private void hideTopicsOfMember(ConsumerGroupDescribeResponseData.Member member) {
    Principal principal = topics.getPrincipal();
    member.setSubscribedTopicNames(
        principal.filterTopics(member.subscribedTopicNames(), name -> name));
    for (var assignment : List.of(member.assignment(), member.targetAssignment())) {
      assignment.setTopicPartitions(
          principal.filterTopics(assignment.topicPartitions(), topic -> topic.topicName()));
    }
  }

  private Errors checkRequest(AbstractRequest request) {
    return switch (request.data()) {
      case DescribeClusterRequestData _, FindCoordinatorRequestData _, ListGroupsRequestData _ ->
          Errors.NONE;
      // The handlers of these check each topic, through a restricted TopicDirectory and TopicAdmin.
      case MetadataRequestData _,
          DescribeTopicPartitionsRequestData _,
          FetchRequestData _,
          ListOffsetsRequestData _,
          OffsetForLeaderEpochRequestData _,
          CreateTopicsRequestData _,
          CreatePartitionsRequestData _,
          DeleteTopicsRequestData _,
          DeleteRecordsRequestData _,
          DescribeConfigsRequestData _,
          AlterConfigsRequestData _,
          IncrementalAlterConfigsRequestData _ ->
          Errors.NONE;
      // The handlers of these check each transactional id or topic.
      case ListTransactionsRequestData _,
          DescribeTransactionsRequestData _,
          DescribeProducersRequestData _ ->
          Errors.NONE;
      // The handlers of these two check each topic too.
      case ProduceRequestData data ->
          checkProducer("".equals(data.transactionalId()) ? null : data.transactionalId());
      case AddPartitionsToTxnRequestData data -> checkProducer(data.v3AndBelowTransactionalId());
      case InitProducerIdRequestData data -> checkProducer(data.transactionalId());
      case EndTxnRequestData data -> checkProducer(data.transactionalId());
      case AddOffsetsToTxnRequestData data ->
          checkTransactionalConsumer(data.transactionalId(), data.groupId(), Stream.empty());
      case TxnOffsetCommitRequestData data ->
          checkTransactionalConsumer(
              data.transactionalId(),
              data.groupId(),
              data.topics().stream().map(topic -> topic.name()));
      case DescribeLogDirsRequestData _, ListPartitionReassignmentsRequestData _ ->
          checkCluster(Permission.DESCRIBE);
      case ListConfigResourcesRequestData _, DescribeClientQuotasRequestData _ ->
          checkCluster(Permission.DESCRIBE_CONFIGS);
      case ElectLeadersRequestData _, AlterPartitionReassignmentsRequestData _ ->
          checkCluster(Permission.ALTER);
      case DescribeAclsRequestData _, DescribeUserScramCredentialsRequestData _ ->
          checkPolicy(Permission.DESCRIBE);
      case CreateAclsRequestData _,
          DeleteAclsRequestData _,
          AlterUserScramCredentialsRequestData _ ->
          checkPolicy(Permission.ALTER);
      case AlterClientQuotasRequestData _ -> checkCluster(Permission.ALTER_CONFIGS);
      case JoinGroupRequestData data -> checkConsumer(data.groupId(), Stream.empty());
      case SyncGroupRequestData data -> checkConsumer(data.groupId(), Stream.empty());
      case HeartbeatRequestData data -> checkConsumer(data.groupId(), Stream.empty());
      case LeaveGroupRequestData data -> checkConsumer(data.groupId(), Stream.empty());
      case ConsumerGroupHeartbeatRequestData data -> checkSubscription(data);
      // The handlers of these three check each topic, through CommitTopicResolver and DeniedTopics.
      case OffsetCommitRequestData data -> checkConsumer(data.groupId(), Stream.empty());
      case OffsetDeleteRequestData data ->
          checkGroups(Permission.DELETE, Stream.of(data.groupId()));
      case OffsetFetchRequestData _ ->
          checkGroups(
              Permission.DESCRIBE,
              ((OffsetFetchRequest) request).groups().stream().map(group -> group.groupId()));
      case DescribeGroupsRequestData data ->
          checkGroups(Permission.DESCRIBE, data.groups().stream());
      case ConsumerGroupDescribeRequestData data ->
          checkGroups(Permission.DESCRIBE, data.groupIds().stream());
      case DeleteGroupsRequestData data ->
          checkGroups(Permission.DELETE, data.groupsNames().stream());
      default -> Errors.CLUSTER_AUTHORIZATION_FAILED;
    };
  }

  /** The coordinator matches a pattern against all topics, for which the empty name stands. */
  private Errors checkSubscription(ConsumerGroupHeartbeatRequestData data) {
    return data.subscribedTopicRegex() != null && !data.subscribedTopicRegex().isEmpty()
        ? checkConsumer(data.groupId(), Stream.of(""))
        : checkMember(
            data.groupId(),
            Permission.DESCRIBE,
            Stream.ofNullable(data.subscribedTopicNames()).flatMap(List::stream));
  }

  /** A producer without a {@code transactionalId} needs only the permissions for its topics. */
  private Errors checkProducer(@Nullable String transactionalId) {
    return transactionalId == null
            || topics
                    .getPrincipal()
                    .checkAccess(Permission.WRITE, ResourceKind.TRANSACTIONAL_ID, transactionalId)
                == null
        ? Errors.NONE
        : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
  }

  private Errors checkTransactionalConsumer(
      String transactionalId, String group, Stream<String> topicNames) {
    Errors error = checkProducer(transactionalId);
    return error == Errors.NONE ? checkConsumer(group, topicNames) : error;
  }

  private Errors checkPolicy(Permission permission) {
    return topics.getPrincipal().checkPolicyAccess(permission) == null
        ? Errors.NONE
        : Errors.CLUSTER_AUTHORIZATION_FAILED;
  }

  private Errors checkCluster(Permission permission) {
    return topics.getPrincipal().checkClusterAccess(permission) == null
        ? Errors.NONE
        : Errors.CLUSTER_AUTHORIZATION_FAILED;
  }

  private Errors checkConsumer(String group, Stream<String> topicNames) {
    return checkMember(group, Permission.READ, topicNames);
  }

  private Errors checkMember(String group, Permission topicPermission, Stream<String> topicNames) {
    Errors groupError = checkGroups(Permission.READ, Stream.of(group));
    return groupError != Errors.NONE
            || topicNames.allMatch(name -> topics.checkName(topicPermission, name).isSuccess())
        ? groupError
        : Errors.TOPIC_AUTHORIZATION_FAILED;
  }

  private Errors checkGroups(Permission permission, Stream<String> groups) {
    return groups.allMatch(group ->
        topics.getPrincipal().checkAccess(permission, ResourceKind.GROUP, group) == null)
        ? Errors.NONE
        : Errors.GROUP_AUTHORIZATION_FAILED;
  }
}
