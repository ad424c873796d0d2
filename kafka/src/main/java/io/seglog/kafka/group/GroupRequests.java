package io.seglog.kafka.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.protocol.Result;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;

/** What the requests to a coordinator have in common. */
final class GroupRequests {
  private GroupRequests() {}

  /** {@code request} must be of an API that names one group. */
  static String getGroupName(AbstractRequest request) {
    return switch (request) {
      case JoinGroupRequest join -> join.data().groupId();
      case SyncGroupRequest sync -> sync.data().groupId();
      case LeaveGroupRequest leave -> leave.data().groupId();
      case ConsumerGroupHeartbeatRequest heartbeat -> heartbeat.data().groupId();
      case OffsetCommitRequest commit -> commit.data().groupId();
      case OffsetDeleteRequest deletion -> deletion.data().groupId();
      default ->
          throw new IllegalArgumentException(
              "apiKey=" + request.apiKey() + " names no single group");
    };
  }

  /** Returns whether the response can wait for the other members of the group. */
  static boolean awaitsMembers(AbstractRequest request) {
    return request instanceof JoinGroupRequest || request instanceof SyncGroupRequest;
  }

  static boolean changesOffsets(AbstractRequest request) {
    return request instanceof OffsetCommitRequest
        || request instanceof OffsetDeleteRequest
        || request instanceof DeleteGroupsRequest;
  }

  /** Returns the size of the subscriptions or assignments, which the group counts. */
  static long countPayloadBytes(AbstractRequest request) {
    Stream<byte[]> payloads =
        switch (request) {
          case JoinGroupRequest join ->
              join.data().protocols().stream().map(JoinGroupRequestProtocol::metadata);
          case SyncGroupRequest sync ->
              sync.data().assignments().stream().map(SyncGroupRequestAssignment::assignment);
          default -> Stream.empty();
        };
    return payloads.mapToLong(payload -> payload.length).sum();
  }

  static ApiMessage createResponse(AbstractRequest request, Result<ApiMessage> result) {
    if (result.isSuccess()) {
      return result.getValue();
    }
    boolean hasEmptyGroupId =
        switch (request) {
          case JoinGroupRequest _, SyncGroupRequest _, LeaveGroupRequest _, OffsetDeleteRequest _ ->
              getGroupName(request).isEmpty();
          default -> false;
        };
    return request
        .getErrorResponse(
            hasEmptyGroupId
                ? Errors.INVALID_GROUP_ID.exception()
                : GroupErrors.toException(result.getFailure()))
        .data();
  }

  static ByteString encodeMessage(ApiMessage message, short version) {
    return UnsafeByteOperations.unsafeWrap(
        MessageUtil.toByteBufferAccessor(message, version).buffer());
  }
}
