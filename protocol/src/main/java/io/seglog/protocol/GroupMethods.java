package io.seglog.protocol;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.LoadGroupRequest;

/** The consumer group methods that clients call on the control loop of any broker. */
public final class GroupMethods {
  public static final RpcMethod<GroupHeartbeatRequest, GroupHeartbeatResponse> HEARTBEAT =
      new RpcMethod<>(
          MessageType.GROUP_HEARTBEAT,
          GroupHeartbeatRequest.parser(),
          GroupHeartbeatResponse.parser());
  public static final RpcMethod<GroupCommitRequest, GroupOffsetsResponse> COMMIT_OFFSETS =
      new RpcMethod<>(
          MessageType.COMMIT_GROUP_OFFSETS,
          GroupCommitRequest.parser(),
          GroupOffsetsResponse.parser());
  public static final RpcMethod<GroupFetchRequest, GroupOffsetsResponse> FETCH_OFFSETS =
      new RpcMethod<>(
          MessageType.FETCH_GROUP_OFFSETS,
          GroupFetchRequest.parser(),
          GroupOffsetsResponse.parser());
  public static final RpcMethod<GroupName, GroupDescription> DESCRIBE_GROUP =
      new RpcMethod<>(MessageType.DESCRIBE_GROUP, GroupName.parser(), GroupDescription.parser());
  public static final RpcMethod<Empty, GroupListing> LIST_GROUPS =
      new RpcMethod<>(MessageType.LIST_GROUPS, Empty.parser(), GroupListing.parser());
  public static final RpcMethod<GroupName, Empty> DELETE_GROUP =
      new RpcMethod<>(MessageType.DELETE_GROUP, GroupName.parser(), Empty.parser());

  /** The heartbeat epoch that joins a group, as in Kafka. */
  public static final int JOIN_EPOCH = 0;

  /** The heartbeat epoch that leaves a group, as in Kafka. */
  public static final int LEAVE_EPOCH = -1;

  /** Only brokers send this. */
  public static final RpcMethod<LoadGroupRequest, Empty> LOAD_GROUP =
      new RpcMethod<>(MessageType.LOAD_GROUP, LoadGroupRequest.parser(), Empty.parser());

  private GroupMethods() {}
}
