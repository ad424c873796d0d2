package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClassicHeartbeatRequest;
import io.seglog.protocol.message.ClassicHeartbeatResponse;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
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
record HeartbeatHandler(GroupService groups, ClientLibrary library, Runnable connectionCloser) {
  private static final int MAX_RETRY_COUNT = 20;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  void handleHeartbeat(HeartbeatRequest request, Consumer<Result<ApiMessage>> callback) {
    HeartbeatRequestData data = request.data();
    var heartbeat = ClassicHeartbeatRequest.newBuilder().setGroup(data.groupId());
    CommittingMember.Builder member =
        heartbeat.getMemberBuilder().setMemberId(data.memberId()).setEpoch(data.generationId());
    Optional.ofNullable(data.groupInstanceId()).ifPresent(member::setInstanceId);
    Consumer<Result<ClassicHeartbeatResponse>> respond = result -> sendResponse(result, callback);
    if (library.handlesAllRetries()) {
      groups.getLocalCoordinator().handleClassicHeartbeat(heartbeat.build(), respond);
    } else {
      forwardHeartbeat(heartbeat.build(), MAX_RETRY_COUNT, respond);
    }
  }

  /**
   * A leader that has omitted a topic needs new metadata. librdkafka gets it for a rebalance.
   * aiokafka keeps its own for 5 minutes unless a connection closes, and then rebalances by itself.
   * So does the Java client, which matters only for an added range. KafkaJS and sarama find that
   * only in a rebalance.
   */
  private void sendResponse(
      Result<ClassicHeartbeatResponse> result, Consumer<Result<ApiMessage>> callback) {
    boolean hasOmittedTopic = result.isSuccess() && result.getValue().getHasOmittedTopic();
    boolean hasOmittedRange = result.isSuccess() && result.getValue().getHasOmittedRange();
    boolean needsRebalance =
        (hasOmittedTopic && library == ClientLibrary.LIBRDKAFKA)
            || (hasOmittedRange && library != ClientLibrary.JAVA);
    short errorCode = needsRebalance ? Errors.REBALANCE_IN_PROGRESS.code() : getErrorCode(result);
    callback.accept(Result.ofValue(new HeartbeatResponseData().setErrorCode(errorCode)));
    if (((hasOmittedTopic || hasOmittedRange) && library == ClientLibrary.OTHER)
        || (hasOmittedRange && library == ClientLibrary.JAVA)) {
      connectionCloser.run();
    }
  }

  /** During a move, brokers disagree about the coordinator for a moment. */
  private void forwardHeartbeat(
      ClassicHeartbeatRequest request,
      int retryCount,
      Consumer<Result<ClassicHeartbeatResponse>> callback) {
    groups.sendClassicHeartbeat(
        request,
        result -> {
          if (result.hasErrorCode(ErrorCode.NOT_COORDINATOR) && retryCount > 0) {
            groups
                .getEventLoop()
                .schedule(
                    RETRY_DELAY_NANOS, () -> forwardHeartbeat(request, retryCount - 1, callback));
          } else {
            callback.accept(result);
          }
        });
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
