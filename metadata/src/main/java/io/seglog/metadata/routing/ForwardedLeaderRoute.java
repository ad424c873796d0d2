package io.seglog.metadata.routing;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reaches a shard's leader through one of its voters while the direct link to it is down. That is
 * the case if a call failed, although the voter still follows it.
 */
final class ForwardedLeaderRoute {
  private static final long FORWARD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** By then, the voters have replaced a leader that has really failed. */
  private static final long MIN_DEAD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int NO_BROKER = -1;

  private final RpcNode rpc;
  private final Membership membership;
  private int unreachableLeaderId = NO_BROKER;
  private int voterId = NO_BROKER;
  private boolean isPingInFlight;

  ForwardedLeaderRoute(RpcNode rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  /** The voter's part. It calls the leader directly, so forwarded requests form no chain. */
  static void forwardRequest(
      RpcNode rpc, Membership membership, RpcCall<ShardRequest, ShardResponse> call) {
    int leaderId = call.getRequest().getForwardToId();
    Member leader = membership.findMember(leaderId);
    if (leader == null) {
      call.sendFailure(ErrorCode.UNREACHABLE, "brokerId=" + leaderId + " is not a known member");
      return;
    }
    rpc.call(
        Endpoint.ofControlLoop(leader.info()),
        Operations.SHARD_REQUEST,
        call.getRequest().toBuilder().clearForwardToId().build(),
        FORWARD_TIMEOUT_NANOS,
        call::sendResult);
  }

  void recordDirectFailure(int leaderId) {
    if (unreachableLeaderId != leaderId) {
      unreachableLeaderId = leaderId;
      voterId = NO_BROKER;
    }
  }

  /** Records that the voter {@code followerId} has answered, and has named {@code leaderId}. */
  void recordFollower(int followerId, int leaderId) {
    if (leaderId == unreachableLeaderId
        && followerId != leaderId
        && followerId != membership.getLocalMember().getBrokerId()) {
      voterId = followerId;
    }
  }

  /** Returns false, and sends nothing, if {@code leaderId} is to be called directly. */
  boolean tryCall(
      int leaderId,
      ShardRequest.Builder request,
      long timeoutNanos,
      Consumer<Result<ShardResponse>> callback) {
    Member leader = leaderId == unreachableLeaderId ? findUnreachableLeader(leaderId) : null;
    Member voter = leader == null ? null : findAliveMember(voterId);
    if (leader == null || voter == null) {
      return false;
    }
    pingLeader(leader);
    rpc.call(
        Endpoint.ofControlLoop(voter.info()),
        Operations.RELAY_SHARD_REQUEST,
        request.setForwardToId(leaderId).build(),
        timeoutNanos,
        response -> {
          if (response.isFailure()) {
            endForwarding(leaderId);
          }
          callback.accept(response);
        });
    return true;
  }

  private void pingLeader(Member leader) {
    if (!isPingInFlight) {
      isPingInFlight = true;
      rpc.call(
          Endpoint.ofControlLoop(leader.info()),
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          PING_TIMEOUT_NANOS,
          response -> {
            isPingInFlight = false;
            if (response.isSuccess()) {
              endForwarding(leader.getBrokerId());
            }
          });
    }
  }

  private void endForwarding(int leaderId) {
    if (unreachableLeaderId == leaderId) {
      unreachableLeaderId = NO_BROKER;
      voterId = NO_BROKER;
    }
  }

  /** Without the direct link, the local table can keep a running leader as dead. */
  private @Nullable Member findUnreachableLeader(int leaderId) {
    Member leader = membership.findMember(leaderId);
    long nowNanos = rpc.getEnvironment().clock().getNanoTime();
    return leader != null && nowNanos - leader.livenessSinceNanos() >= MIN_DEAD_NANOS
        ? leader
        : findAliveMember(leaderId);
  }

  private @Nullable Member findAliveMember(int brokerId) {
    Member member = membership.findMember(brokerId);
    return member != null && member.liveness() == Liveness.ALIVE ? member : null;
  }
}
