package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClassicLeaveRequest;
import io.seglog.protocol.message.ClassicLeaveResponse;
import io.seglog.protocol.message.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;

/**
 * Passes a member's leave to the coordinator. The member may not know of the move yet, and a
 * closing client does not repeat the request after {@code NOT_COORDINATOR}.
 */
record LeaveForwarder(GroupService groups) {
  static boolean matchesRequest(LeaveGroupRequest request) {
    return request.members().size() == 1 && request.members().getFirst().groupInstanceId() == null;
  }

  void forwardLeave(LeaveGroupRequest request, Consumer<Result<ApiMessage>> callback) {
    sendLeave(
        ClassicLeaveRequest.newBuilder()
            .setGroup(request.data().groupId())
            .setMemberId(request.members().getFirst().memberId()),
        errorCode -> callback.accept(Result.ofValue(createResponse(request, errorCode))));
  }

  void forwardLeave(ConsumerGroupHeartbeatRequest request, Consumer<Result<ApiMessage>> callback) {
    ConsumerGroupHeartbeatRequestData data = request.data();
    var leave =
        ClassicLeaveRequest.newBuilder()
            .setGroup(data.groupId())
            .setMemberId(data.memberId())
            .setLeaveEpoch(data.memberEpoch());
    Optional.ofNullable(data.instanceId()).ifPresent(leave::setInstanceId);
    var response =
        new ConsumerGroupHeartbeatResponseData()
            .setMemberId(data.memberId())
            .setMemberEpoch(data.memberEpoch());
    sendLeave(
        leave, errorCode -> callback.accept(Result.ofValue(response.setErrorCode(errorCode))));
  }

  /** Any failure keeps the local refusal. */
  private void sendLeave(ClassicLeaveRequest.Builder leave, Consumer<Short> callback) {
    leave.setReceiverId(groups.getLocator().membership().getLocalMember().getBrokerId());
    new CoordinatorRetries<ClassicLeaveResponse>(
            groups,
            done -> groups.sendClassicLeave(leave.build(), done),
            result -> result.hasErrorCode(ErrorCode.NOT_COORDINATOR))
        .sendRequest(result ->
            callback.accept(
                result.isSuccess()
                    ? (short) result.getValue().getKafkaErrorCode()
                    : Errors.NOT_COORDINATOR.code()));
  }

  private static ApiMessage createResponse(LeaveGroupRequest request, short errorCode) {
    var member =
        new MemberResponse()
            .setMemberId(request.members().getFirst().memberId())
            .setGroupInstanceId(null)
            .setErrorCode(errorCode);
    var response = new LeaveGroupResponseData().setErrorCode(errorCode).setMembers(List.of(member));
    return new LeaveGroupResponse(response, request.version()).data();
  }
}
