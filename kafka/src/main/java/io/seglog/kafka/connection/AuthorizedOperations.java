package io.seglog.kafka.connection;

import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client what it may do with a resource. Without an {@code authorizer} that is everything.
 */
public record AuthorizedOperations(@Nullable TopicAuthorizer authorizer) {
  /** Returns Kafka's bit field, which has the bit of each allowed operation's code. */
  public int computeBits(ResourceKind kind, String name) {
    int bits = 0;
    for (Permission permission : kind.listPermissions()) {
      if (permission != Permission.ALL
          && (authorizer == null || authorizer.getPrincipal().isAllowed(permission, kind, name))) {
        bits |= 1 << AclOperation.valueOf(permission.name()).code();
      }
    }
    return bits;
  }

  /** Sets the fields that {@code request} asks for, except those of Metadata's encoded topics. */
  public void addToResponse(ApiMessage request, ApiMessage response) {
    switch (response) {
      case MetadataResponseData metadata
          when ((MetadataRequestData) request).includeClusterAuthorizedOperations() ->
          metadata.setClusterAuthorizedOperations(computeBits(ResourceKind.CLUSTER, ""));
      case DescribeClusterResponseData cluster
          when ((DescribeClusterRequestData) request).includeClusterAuthorizedOperations() ->
          cluster.setClusterAuthorizedOperations(computeBits(ResourceKind.CLUSTER, ""));
      case DescribeGroupsResponseData groups
          when ((DescribeGroupsRequestData) request).includeAuthorizedOperations() ->
          groups
              .groups()
              .forEach(group ->
                  group.setAuthorizedOperations(computeBits(ResourceKind.GROUP, group.groupId())));
      case ConsumerGroupDescribeResponseData groups
          when ((ConsumerGroupDescribeRequestData) request).includeAuthorizedOperations() ->
          groups
              .groups()
              .forEach(group ->
                  group.setAuthorizedOperations(computeBits(ResourceKind.GROUP, group.groupId())));
      case DescribeTopicPartitionsResponseData topics ->
          topics.topics().stream()
              .filter(topic -> topic.errorCode() == 0)
              .forEach(topic ->
                  topic.setTopicAuthorizedOperations(
                      computeBits(ResourceKind.TOPIC, topic.name())));
      default -> {}
    }
  }
}
