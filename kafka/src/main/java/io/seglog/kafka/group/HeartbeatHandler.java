package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClassicHeartbeatRequest;
import io.seglog.protocol.message.ClassicHeartbeatResponse;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.HeartbeatRequest;

/**
 * The classic Heartbeat. sarama leaves its generation after {@code NOT_COORDINATOR}, so a former
 * coordinator forwards the heartbeats of unknown libraries. Their next commit finds the new one.
 */
record HeartbeatHandler(GroupService groups, ClientLibrary library) {
  void handleHeartbeat(HeartbeatRequest request, Consumer<Result<ApiMessage>> callback) {
    HeartbeatRequestData data = request.data();
    var heartbeat = ClassicHeartbeatRequest.newBuilder().setGroup(data.groupId());
    CommittingMember.Builder member =
        heartbeat.getMemberBuilder().setMemberId(data.memberId()).setEpoch(data.generationId());
    Optional.ofNullable(data.groupInstanceId()).ifPresent(member::setInstanceId);
    Consumer<Result<ClassicHeartbeatResponse>> respond =
        result ->
            callback.accept(
                Result.ofValue(new HeartbeatResponseData().setErrorCode(getErrorCode(result))));
    if (library == ClientLibrary.OTHER) {
      groups.sendClassicHeartbeat(heartbeat.build(), respond);
    } else {
      groups.getLocalCoordinator().handleClassicHeartbeat(heartbeat.build(), respond);
    }
  }

  private static short getErrorCode(Result<ClassicHeartbeatResponse> result) {
    if (result.isSuccess()) {
      return (short) result.getValue().getKafkaErrorCode();
    }
    // Any other failure is that of a broker that holds no group, or cannot reach its holder.
    return (result.hasErrorCode(ErrorCode.INVALID_REQUEST)
            ? Errors.INVALID_REQUEST
            : Errors.NOT_COORDINATOR)
        .code();
  }
}
