package io.seglog.runtime.rpc;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.SaslMessage;
import java.util.function.Consumer;

/** Authenticates the peer of one accepted connection. */
public interface PeerAuthenticator {
  /** Accepts every peer as what it claims to be. */
  PeerAuthenticator NONE =
      new PeerAuthenticator() {
        @Override
        public Result<SaslMessage> answerSaslMessage(SaslMessage message) {
          return Result.ofFailure(
              ErrorCode.AUTHENTICATION_FAILED, "this broker has no authentication");
        }

        @Override
        public Result<Consumer<RpcChannel>> admitPeer(Hello hello) {
          return Result.ofValue(_ -> {});
        }
      };

  Result<SaslMessage> answerSaslMessage(SaslMessage message);

  /** Ends the handshake. The returned action runs on the channel's loop before its first frame. */
  Result<Consumer<RpcChannel>> admitPeer(Hello hello);
}
