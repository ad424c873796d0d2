package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ForwardedGroupRequest;
import io.seglog.protocol.message.ForwardedGroupResponse;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;

/**
 * Passes the group requests of one gateway connection to their coordinators, one at a time, and
 * hides the moves and crashes of those. Confined to the control loop, except for {@link #close}.
 */
final class GroupForwarder {
  /** What the coordinator must know of a call, besides its request. */
  record Origin(ForwardedGroupRequest fields, ClientProfile profile) {}

  private final BrokerServices broker;
  private final GroupService groups;
  private final ConnectionSendTimes sendTimes;
  private final Runnable connectionCloser;
  private final ConcurrencyLimiter requestQueue;
  private boolean closesConnection;
  private volatile boolean isClosed;

  GroupForwarder(BrokerServices broker, ConnectionSendTimes sendTimes, Runnable connectionCloser) {
    this.broker = broker;
    this.sendTimes = sendTimes;
    this.connectionCloser = connectionCloser;
    groups = broker.groups();
    requestQueue = new ConcurrencyLimiter(broker.controlLoop(), 1);
  }

  /** Call this on the connection's loop. */
  static Origin describeCall(KafkaCall<?> call) {
    return new Origin(
        ForwardedGroupRequest.newBuilder()
            .setApiKey(call.getHeader().apiKey().id)
            .setClientId(call.getHeader().clientId())
            .setClientHost(call.getConnection().getRemoteAddress().host())
            .setHeapBytes(call.getReservation().getSizeBytes())
            .build(),
        call.getConnection().getProfile());
  }

  /** Records that the client awaits no further response. */
  void close() {
    isClosed = true;
  }

  void forwardRequest(
      Origin origin, AbstractRequest request, Consumer<Result<ApiMessage>> callback) {
    requestQueue.<Result<ApiMessage>>startOrQueueTask(
        done -> routeRequest(origin, request, done),
        result -> {
          callback.accept(result);
          if (closesConnection) {
            connectionCloser.run();
          }
        });
  }

  private void routeRequest(
      Origin origin, AbstractRequest request, Consumer<Result<ApiMessage>> callback) {
    new GroupRequestSplitter(
            groups,
            (name, part, partCount, done) -> {
              long heapBytes = origin.fields().getHeapBytes() / partCount;
              var fields = origin.fields().toBuilder().setHeapBytes(heapBytes).build();
              forwardToGroup(new Origin(fields, origin.profile()), name, part, done);
            })
        .sendRequest(request, callback);
  }

  private void forwardToGroup(
      Origin origin, String name, AbstractRequest request, Consumer<ApiMessage> callback) {
    long startNanos = getNanoTime();
    new CoordinatorRetries<AbstractResponse>(
            groups,
            done ->
                Result.<Member, AbstractResponse>forwardFailure(
                        done, coordinator -> sendRequest(coordinator, origin, request, done))
                    .accept(findCoordinator(name)),
            result -> needsRetry(request, result))
        .sendRequest(
            origin.profile(),
            result -> {
              if (request instanceof OffsetCommitRequest
                  && result.isSuccess()
                  && result.getValue().errorCounts().keySet().equals(Set.of(Errors.NONE))) {
                sendTimes.recordSuccessfulCommit(startNanos);
              }
              callback.accept(
                  GroupRequests.createResponse(
                      request,
                      CoordinatorRetries.isUnanswered(result)
                          ? Result.ofFailure(
                              ErrorCode.NOT_COORDINATOR, result.getFailure().getMessage())
                          : result.map(AbstractResponse::data)));
            });
  }

  private Result<Member> findCoordinator(String name) {
    Result<Member> coordinator = groups.getLocator().findCoordinator(name);
    // The local coordinator has the usual answer for an invalid name.
    return coordinator.isFailure() || groups.getLocalCoordinator().holdsGroup(name)
        ? Result.ofValue(groups.getLocator().membership().getLocalMember())
        : coordinator;
  }

  private void sendRequest(
      Member coordinator,
      Origin origin,
      AbstractRequest request,
      Consumer<Result<AbstractResponse>> callback) {
    ForwardedGroupRequest.Builder forwarded =
        origin.fields().toBuilder().setApiVersion(request.version());
    sendTimes.addSendTimes(forwarded, coordinator.getBrokerId());
    boolean hasSendTimes = forwarded.hasConnectionSendTime();
    if (hasSendTimes) {
      forwarded.setBody(GroupRequests.encodeMessage(request.data(), request.version()));
    }
    new CoordinatorCaller(broker)
        .callCoordinator(
            coordinator,
            forwarded,
            hasSendTimes && GroupRequests.awaitsMembers(request),
            () -> isClosed,
            result -> {
              if (result.isFailure()) {
                sendTimes.recordUnansweredRequest();
                broker.links().reportFailure(coordinator.getBrokerId(), result.getFailure());
                callback.accept(Result.ofFailure(result.getFailure()));
              } else if (result.getValue().hasCurrentSendTime()) {
                sendTimes.recordClock(
                    coordinator.getBrokerId(),
                    result.getValue().getCurrentSendTime(),
                    getNanoTime());
                sendRequest(coordinator, origin, request, callback);
              } else {
                callback.accept(handleResponse(request, result.getValue()));
              }
            });
  }

  /** A repeated join could add a second member, and a repeated deletion would find no group. */
  private boolean needsRetry(AbstractRequest request, Result<AbstractResponse> result) {
    if (closesConnection || (isClosed && GroupRequests.awaitsMembers(request))) {
      return false;
    }
    if (result.isSuccess()) {
      return result.getValue().errorCounts().containsKey(Errors.NOT_COORDINATOR);
    }
    boolean isRepeatable =
        request instanceof OffsetCommitRequest
            || request instanceof DescribeGroupsRequest
            || request instanceof ConsumerGroupDescribeRequest;
    return isRepeatable
        ? CoordinatorRetries.isUnanswered(result)
        : CoordinatorRetries.isUndelivered(result);
  }

  /** The coordinator ends the connection of a commit that a later one may have overtaken. */
  private Result<AbstractResponse> handleResponse(
      AbstractRequest request, ForwardedGroupResponse response) {
    closesConnection |= response.getClosesConnection();
    if (!response.hasBody()) {
      connectionCloser.run();
      return Result.ofFailure(ErrorCode.NOT_COORDINATOR, "the coordinator ends the connection");
    }
    var body = new ByteBufferAccessor(ByteBuffer.wrap(response.getBody().toByteArray()));
    return Result.ofValue(
        AbstractResponse.parseResponse(request.apiKey(), body, request.version()));
  }

  private long getNanoTime() {
    return broker.controlRpc().getEnvironment().clock().getNanoTime();
  }
}
