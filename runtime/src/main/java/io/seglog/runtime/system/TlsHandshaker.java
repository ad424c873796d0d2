package io.seglog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.tls.Certificates;
import io.seglog.runtime.tls.TlsPolicy;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Adds TLS to channels. Public key operations run on {@code worker}, so they delay no loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive as channel events.
record TlsHandshaker(TlsPolicy policy, Executor worker) {
  private static final String PLAINTEXT_REASON = "the peer does not use TLS";

  void secureAcceptedChannel(Channel channel, Address peer) {
    // The engine of newHandler decrypts many records at once, and discards them all if the last is
    // an alert. OpenSSL clients answer the end of the stream with one, after their last request.
    var handler =
        new CompactingSslHandler(policy.getServerContext().newEngine(channel.alloc()), worker);
    handler
        .handshakeFuture()
        .addListener(handshake -> {
          if (handshake.cause() instanceof SSLException cause) {
            policy.onHandshakeFailure(peer, describeFailure(cause));
          }
        });
    channel
        .pipeline()
        .addLast(
            new PlaintextDetector(() -> policy.onHandshakeFailure(peer, PLAINTEXT_REASON)),
            handler);
  }

  /** Attaches {@code channel} to {@code connection} only once the server is verified. */
  void secureConnectedChannel(Channel channel, NettyConnection connection) {
    Address peer = connection.getRemoteAddress();
    SslHandler handler =
        policy.getClientContext().newHandler(channel.alloc(), peer.host(), peer.port(), worker);
    var exceptionFilter =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
          }
        };
    handler
        .handshakeFuture()
        .addListener(handshake -> {
          Failure failure =
              handshake.isSuccess() ? checkServer(handler) : classifyFailure(handshake.cause());
          if (failure == null) {
            channel.pipeline().remove(exceptionFilter);
            Cancellable watch = policy.watchServer(getPeerChain(channel), channel::close);
            channel.closeFuture().addListener(_ -> watch.cancel());
            connection.attachChannel(channel);
          } else {
            channel.close();
            if (!Failures.isRetryable(failure)) {
              policy.onHandshakeFailure(peer, failure.getMessage());
            }
            connection.reportClose(
                failure.getCode(),
                "TLS handshake with " + peer + " failed: " + failure.getMessage());
          }
        });
    channel.pipeline().addLast(handler, exceptionFilter);
  }

  static List<X509Certificate> getPeerChain(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    return handler == null ? List.of() : Certificates.getPeerChain(handler.engine().getSession());
  }

  private @Nullable Failure checkServer(SslHandler handler) {
    String reason =
        policy.checkServer(Certificates.getPeerChain(handler.engine().getSession()).getFirst());
    return reason == null ? null : Failures.create(ErrorCode.AUTHENTICATION_FAILED, reason);
  }

  private static Failure classifyFailure(Throwable cause) {
    return switch (cause) {
      case SslHandshakeTimeoutException _ -> Failures.create(ErrorCode.UNREACHABLE, "it timed out");
      case SSLHandshakeException e ->
          Failures.create(ErrorCode.AUTHENTICATION_FAILED, describeFailure(e));
      default ->
          Failures.create(
              ErrorCode.UNREACHABLE,
              "the connection closed; the broker has stopped or does not use TLS");
    };
  }

  private static String describeFailure(SSLException cause) {
    // The message of this exception may contain the received bytes, and so a password.
    if (cause instanceof NotSslRecordException) {
      return PLAINTEXT_REASON;
    }
    return cause.getCause() instanceof CertificateException reason
        ? "its certificate is not trusted: "
            + Failures.quoteText(String.valueOf(reason.getMessage()))
        : Failures.quoteText(String.valueOf(cause.getMessage()));
  }

  /** Answers a plaintext client with a TLS alert, from which it can tell its user what is wrong. */
  private static final class PlaintextDetector extends ChannelInboundHandlerAdapter {
    private static final byte HANDSHAKE_RECORD_TYPE = 0x16;
    private static final String UNEXPECTED_MESSAGE_ALERT = "1503030002020a";

    private final Runnable listener;

    PlaintextDetector(Runnable listener) {
      this.listener = listener;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var chunk = (ByteBuf) message;
      if (chunk.getByte(chunk.readerIndex()) == HANDSHAKE_RECORD_TYPE) {
        context.pipeline().remove(this);
        context.fireChannelRead(chunk);
      } else {
        chunk.release();
        listener.run();
        context.writeAndFlush(
            Unpooled.wrappedBuffer(HexFormat.of().parseHex(UNEXPECTED_MESSAGE_ALERT)));
        context.close();
      }
    }
  }
}
