package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends the calls to one endpoint on an established channel while the pooled channel cannot
 * connect, for example because the peer's certificate has expired.
 */
final class FallbackChannel {
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RpcNode node;
  private final Endpoint endpoint;
  private final RpcChannel channel;
  private boolean active;
  private boolean probing;

  FallbackChannel(RpcNode node, Endpoint endpoint, RpcChannel channel) {
    this.node = node;
    this.endpoint = endpoint;
    this.channel = channel;
  }

  /** A failed call is not repeated; it only selects the channel of later calls. */
  <Q extends MessageLite, R extends MessageLite> void callMethod(
      RpcMethod<Q, R> method, Q request, long timeoutNanos, Consumer<Result<R>> callback) {
    if (active && channel.isOpen()) {
      probePooledChannel();
      channel.call(method, request, timeoutNanos, callback);
    } else {
      node.getPooledChannel(endpoint).call(method, request, timeoutNanos, callback);
    }
  }

  /** Handles the end of a pooled channel that was opened after this channel. */
  void onPooledChannelClosed(ErrorCode cause) {
    active |= cause == ErrorCode.UNREACHABLE || cause == ErrorCode.CONNECTION_REFUSED;
  }

  private void probePooledChannel() {
    if (probing) {
      return;
    }
    probing = true;
    node.getPooledChannel(endpoint)
        .call(
            ClientMethods.PING,
            Empty.getDefaultInstance(),
            PROBE_TIMEOUT_NANOS,
            result -> {
              active = result.isFailure();
              node.getEnvironment().eventLoop().schedule(PROBE_DELAY_NANOS, () -> probing = false);
            });
  }
}
