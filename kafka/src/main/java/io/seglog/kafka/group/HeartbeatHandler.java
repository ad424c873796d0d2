package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientProfile;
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
 * The classic Heartbeat. A gateway forwards it. So does a former coordinator for unknown libraries,
 * because sarama leaves its generation after {@code NOT_COORDINATOR}; its next commit finds the new
 * one.
 */
record HeartbeatHandler(GroupService groups, ClientProfile profile, Runnable connectionCloser) {

  void handleHeartbeat(HeartbeatRequest request, Consumer<Result<ApiMessage>> callback) {
    HeartbeatRequestData data = request.data();
    var heartbeat = ClassicHeartbeatRequest.newBuilder().setGroup(data.groupId());
    CommittingMember.Builder member =
        heartbeat.getMemberBuilder().setMemberId(data.memberId()).setEpoch(data.generationId());
    Optional.ofNullable(data.groupInstanceId()).ifPresent(member::setInstanceId);
    Consumer<Result<ClassicHeartbeatResponse>> respond =
        result -> sendResponse(result, member.hasInstanceId(), callback);
    if (profile.handlesAllRetries()) {
      heartbeat.setToleratesUnavailableRanges(true);
      groups.getLocalCoordinator().handleClassicHeartbeat(heartbeat.build(), respond);
    } else {
      new CoordinatorRetries<ClassicHeartbeatResponse>(
              groups,
              done -> groups.sendClassicHeartbeat(heartbeat.build(), done),
              CoordinatorRetries::isUnanswered)
          .sendRequest(profile, respond);
    }
  }

  /**
   * A leader that has omitted a topic needs new metadata. librdkafka gets it for a rebalance.
   * aiokafka keeps its own for 5 minutes unless a connection closes, and then rebalances by itself.
   * So does the Java client, which matters only for an added range. KafkaJS and sarama find that
   * only in a rebalance. So does a static Java leader that has restarted: it skips the assignment
   * (KIP-814), and takes its new metadata as that of the old assignment.
   *
   * <p>KafkaJS commits on this connection before it joins, and a connection error makes it skip the
   * join. It gets no disconnect for a range.
   */
  private void sendResponse(
      Result<ClassicHeartbeatResponse> result,
      boolean isStaticMember,
      Consumer<Result<ApiMessage>> callback) {
    boolean hasOmittedTopic = result.isSuccess() && result.getValue().getHasOmittedTopic();
    boolean hasOmittedRange = result.isSuccess() && result.getValue().getHasOmittedRange();
    boolean needsRebalance =
        (hasOmittedTopic && profile.findsTopicsInRebalance())
            || (hasOmittedRange && (!profile.refreshesMetadataOnDisconnect() || isStaticMember));
    short errorCode = needsRebalance ? Errors.REBALANCE_IN_PROGRESS.code() : getErrorCode(result);
    callback.accept(Result.ofValue(new HeartbeatResponseData().setErrorCode(errorCode)));
    boolean needsDisconnect =
        profile.refreshesMetadataOnDisconnect()
            ? hasOmittedRange || (result.isSuccess() && result.getValue().getNeedsMetadataRefresh())
            : profile.mayKeepMetadataUntilDisconnect()
                && (hasOmittedTopic || (hasOmittedRange && !profile.findsCoordinatorOnlyToJoin()));
    if (needsDisconnect) {
      connectionCloser.run();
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
