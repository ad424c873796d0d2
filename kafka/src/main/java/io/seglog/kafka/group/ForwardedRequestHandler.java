package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ForwardedGroupRequest;
import io.seglog.protocol.message.ForwardedGroupResponse;
import io.seglog.runtime.limits.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;

/** Runs the requests that gateways pass to this coordinator. Confined to the control loop. */
public record ForwardedRequestHandler(GroupService groups, MemoryBudget requestMemory) {
  public void handleRequest(
      ForwardedGroupRequest forwarded, Consumer<Result<ForwardedGroupResponse>> callback) {
    var response = ForwardedGroupResponse.newBuilder();
    CommitSendTime currentSendTime = groups.getLocalCoordinator().createCurrentSendTime();
    if (!forwarded.hasConnectionSendTime()
        || forwarded.getConnectionSendTime().getCoordinatorIncarnation()
            != currentSendTime.getCoordinatorIncarnation()) {
      callback.accept(Result.ofValue(response.setCurrentSendTime(currentSendTime).build()));
      return;
    }
    MemoryBudget.Reservation reservation = requestMemory.openReservation();
    if (forwarded.getHeapBytes() > 0 && !reservation.tryGrow(forwarded.getHeapBytes())) {
      callback.accept(Result.ofFailure(ErrorCode.OVERLOADED, "request.memory.bytes is exhausted"));
      return;
    }
    short version = (short) forwarded.getApiVersion();
    var body = new ByteBufferAccessor(ByteBuffer.wrap(forwarded.getBody().toByteArray()));
    AbstractRequest request =
        AbstractRequest.parseRequest(ApiKeys.forId(forwarded.getApiKey()), version, body).request;
    var client =
        new MemberClient(
            forwarded.getClientId(),
            forwarded.getClientHost(),
            version,
            forwarded.getConnectionSendTime());
    Runnable connectionCloser = () -> response.setClosesConnection(true);
    var session =
        new CommitSession(
            groups.getLocalCoordinator(), forwarded.getCommitSendTime(), connectionCloser);
    new CoordinatorRequestHandler(
            groups,
            ClientProfile.DEFAULT,
            client,
            session,
            connectionCloser,
            () -> {
              if (GroupRequests.awaitsMembers(request)) {
                reservation.release();
              }
            })
        .handleRequest(
            request,
            result -> {
              reservation.release();
              if (!response.getClosesConnection()) {
                encodeResponse(request, result, response);
              }
              // A handler may also close the connection just after its response.
              groups
                  .getEventLoop()
                  .execute(() -> callback.accept(Result.ofValue(response.build())));
            });
  }

  private static void encodeResponse(
      AbstractRequest request, Result<ApiMessage> result, ForwardedGroupResponse.Builder response) {
    try {
      response.setBody(
          GroupRequests.encodeMessage(
              GroupRequests.createResponse(request, result), request.version()));
    } catch (RuntimeException e) {
      // The client's version cannot express the response.
      response.setClosesConnection(true);
    }
  }
}
