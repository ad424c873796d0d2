package io.seglog.server.recovery;

import com.google.protobuf.MessageLite;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.ControlLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Passes the chunks of a backup between the client's broker and the one that holds the state. */
final class BackupCalls {
  /** Below the timeout of a client's attempt, so that the client learns the cause. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  private BackupCalls() {}

  /** Runs {@code localHandler} if {@code brokerId} is the local broker, and otherwise calls it. */
  static <Q extends MessageLite, R extends MessageLite> void runOrForward(
      ControlLoop control,
      int brokerId,
      RpcMethod<Q, R> method,
      Q request,
      Consumer<Result<R>> callback,
      Runnable localHandler) {
    Member receiver = control.membership().findMember(brokerId);
    if (brokerId == control.membership().getLocalMember().getBrokerId()) {
      localHandler.run();
    } else if (receiver == null) {
      callback.accept(
          Result.ofFailure(ErrorCode.UNREACHABLE, "broker %d is unknown".formatted(brokerId)));
    } else {
      control
          .rpc()
          .call(Endpoint.ofControlLoop(receiver.info()), method, request, TIMEOUT_NANOS, callback);
    }
  }
}
