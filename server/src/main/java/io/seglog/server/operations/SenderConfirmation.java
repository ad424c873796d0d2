package io.seglog.server.operations;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.SenderCheck;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link SenderCheck} whose observations expire. Create it when the request arrives. */
final class SenderConfirmation {
  /** Older observations are discarded, because this process may have been paused. */
  private static final long MAX_OBSERVATION_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final RpcChannel channel;
  private final long arrivalNanos;

  SenderConfirmation(RpcChannel channel) {
    this.channel = channel;
    arrivalNanos = getNanoTime();
  }

  /**
   * Runs {@code action} if the sender still awaits the answer, and otherwise fails {@code
   * callback}. {@code action} must be conditional on what was observed before this call.
   */
  <T> void runIfAwaited(Runnable action, Consumer<Result<T>> callback) {
    SenderCheck.confirmSender(
        channel,
        Result.forwardFailure(
            callback,
            _ -> {
              if (getNanoTime() - arrivalNanos < MAX_OBSERVATION_AGE_NANOS) {
                action.run();
              } else {
                callback.accept(
                    Result.ofFailure(ErrorCode.UNREACHABLE, "the request expired on the broker"));
              }
            }));
  }

  private long getNanoTime() {
    return channel.getEnvironment().clock().getNanoTime();
  }
}
