package io.seglog.server.operations;

import com.google.protobuf.MessageLite;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Calls the control loop of a broker by id. */
record BrokerCaller(RpcNode rpc, Membership membership) {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A broker on an empty mount point knows no member, so its answer must be retried elsewhere. */
  <T> Result<T> createUnknownBrokerResult(int brokerId) {
    if (!membership.isReady() || !membership.isAdmitted()) {
      return Result.ofFailure(
          ErrorCode.SHARD_UNAVAILABLE,
          "broker %d is unknown to a broker that has not joined an initialized cluster"
              .formatted(brokerId));
    }
    return Result.ofFailure(
        ErrorCode.UNKNOWN_BROKER, "broker %d is not a member".formatted(brokerId));
  }

  <Q extends MessageLite, R extends MessageLite> void callBroker(
      int brokerId, RpcMethod<Q, R> method, Q request, Consumer<Result<R>> callback) {
    Member member = membership.findMember(brokerId);
    if (member == null) {
      callback.accept(createUnknownBrokerResult(brokerId));
    } else if (member.isDead()) {
      callback.accept(Result.ofFailure(ErrorCode.UNREACHABLE, "broker " + brokerId + " is down"));
    } else {
      callLastAddress(member, method, request, callback);
    }
  }

  /** Calls the process at the address of {@code member}, even if gossip reports it as dead. */
  <Q extends MessageLite, R extends MessageLite> void callLastAddress(
      Member member, RpcMethod<Q, R> method, Q request, Consumer<Result<R>> callback) {
    rpc.call(Endpoint.ofControlLoop(member.info()), method, request, TIMEOUT_NANOS, callback);
  }

  boolean isLocal(int brokerId) {
    return brokerId == membership.getLocalMember().getBrokerId();
  }
}
