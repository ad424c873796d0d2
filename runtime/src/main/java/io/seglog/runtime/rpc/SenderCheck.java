package io.seglog.runtime.rpc;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stops the late copy of a request that has no id. A client closes a silent connection before it
 * retries elsewhere, so an answer on that connection shows that its call has not returned. A
 * handler first fixes the request's effect, such as an offset or a version, and then confirms the
 * sender.
 */
public final class SenderCheck {
  /** Below the silence after which a client abandons a call without closing its connection. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private SenderCheck() {}

  /** Succeeds if the peer answers a ping, which a client does with {@code UNSUPPORTED}. */
  public static void confirmSender(RpcChannel channel, Consumer<Result<Empty>> callback) {
    channel.call(
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        TIMEOUT_NANOS,
        result ->
            callback.accept(
                result.isSuccess() || result.hasErrorCode(ErrorCode.UNSUPPORTED)
                    ? Result.DONE
                    : Result.ofFailure(
                        ErrorCode.UNREACHABLE,
                        "the request was not executed, because its sender did not answer a ping")));
  }
}
