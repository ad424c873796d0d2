package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClassicLeaveRequest;
import io.seglog.protocol.message.ClassicLeaveResponse;
import io.seglog.protocol.message.ErrorCode;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;

/**
 * Passes a LeaveGroup to the coordinator. A member whose heartbeats are forwarded may not know of
 * the move, and KafkaJS does not repeat the request after {@code NOT_COORDINATOR}.
 */
record LeaveForwarder(GroupService groups) {
  static boolean matchesRequest(ClientLibrary library, LeaveGroupRequest request) {
    return !library.handlesAllRetries()
        && request.members().size() == 1
        && request.members().getFirst().groupInstanceId() == null;
  }

  void forwardLeave(LeaveGroupRequest request, Consumer<Result<ApiMessage>> callback) {
    ClassicLeaveRequest leave =
        ClassicLeaveRequest.newBuilder()
            .setGroup(request.data().groupId())
            .setMemberId(request.members().getFirst().memberId())
            .setReceiverId(groups.getLocator().membership().getLocalMember().getBrokerId())
            .build();
    new CoordinatorRetries<ClassicLeaveResponse>(
            groups.getEventLoop(),
            done -> groups.sendClassicLeave(leave, done),
            result -> result.hasErrorCode(ErrorCode.NOT_COORDINATOR))
        .sendRequest(result -> callback.accept(Result.ofValue(createResponse(request, result))));
  }

  /** Any failure, also that of a coordinator of an earlier release, keeps the local refusal. */
  private static ApiMessage createResponse(
      LeaveGroupRequest request, Result<ClassicLeaveResponse> result) {
    short errorCode =
        result.isSuccess()
            ? (short) result.getValue().getKafkaErrorCode()
            : Errors.NOT_COORDINATOR.code();
    var member =
        new MemberResponse()
            .setMemberId(request.members().getFirst().memberId())
            .setGroupInstanceId(null)
            .setErrorCode(errorCode);
    var response = new LeaveGroupResponseData().setErrorCode(errorCode).setMembers(List.of(member));
    return new LeaveGroupResponse(response, request.version()).data();
  }
}
