package io.seglog.runtime.rpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.SaslMessage;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.ConnectionLimiter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the {@code Hello} of each accepted connection, and moves it to the loop that it names. */
public final class RpcAcceptor {
  public static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  public static final int MAX_HANDSHAKE_FRAME_BYTES = 4096;

  private final EventLoop eventLoop;
  private final String clusterId;
  private final List<RpcNode> nodesByService;
  private final Function<Connection, PeerAuthenticator> authenticatorFactory;
  private final ConnectionLimiter limiter;
  private @Nullable ReverseConnector reverseConnector;

  /** Creates an acceptor without authentication or limits, for a listener on {@code eventLoop}. */
  public RpcAcceptor(EventLoop eventLoop, String clusterId, List<RpcNode> nodesByService) {
    this(
        eventLoop,
        clusterId,
        nodesByService,
        _ -> PeerAuthenticator.NONE,
        new ConnectionLimiter(Integer.MAX_VALUE, () -> false, new Metrics()));
  }

  /** {@code authenticatorFactory} is called at the first frame of each connection. */
  public RpcAcceptor(
      EventLoop eventLoop,
      String clusterId,
      List<RpcNode> nodesByService,
      Function<Connection, PeerAuthenticator> authenticatorFactory,
      ConnectionLimiter limiter) {
    this.limiter = limiter;
    this.authenticatorFactory = authenticatorFactory;
    this.eventLoop = eventLoop;
    this.clusterId = clusterId;
    this.nodesByService = List.copyOf(nodesByService);
  }

  public ConnectionHandler acceptConnection(Connection connection) {
    return new Handshake(_ -> connection, () -> {});
  }

  void setReverseConnector(ReverseConnector reverseConnector) {
    this.reverseConnector = reverseConnector;
  }

  /** Opens a connection, sends {@code hello}, and then treats it as an accepted one. */
  void acceptReverseConnection(
      Function<ConnectionHandler, Connection> connector, Hello hello, Runnable endListener) {
    new Handshake(connector, endListener).sendFrame(Frames.KIND_ONE_WAY, MessageType.HELLO, hello);
  }

  private int getLocalBrokerId() {
    return nodesByService.getFirst().getBrokerId();
  }

  private final class Handshake implements ConnectionHandler {
    private final Connection connection;
    private final Cancellable timer;
    private final Runnable endListener;
    private @Nullable PeerAuthenticator authenticator;

    Handshake(Function<ConnectionHandler, Connection> connector, Runnable endListener) {
      this.endListener = endListener;
      connection = connector.apply(this);
      connection.setMaxFrameBytes(MAX_HANDSHAKE_FRAME_BYTES);
      timer = eventLoop.schedule(HANDSHAKE_TIMEOUT_NANOS, connection::close);
      limiter.beginHandshake(connection);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (authenticator == null) {
        authenticator = authenticatorFactory.apply(connection);
      }
      try {
        Frames.Header header = Frames.readHeader(frame);
        int typeCode = header.typeCode();
        if (header.kind() == Frames.KIND_FAILURE) {
          // The requester has refused a reverse connection. That frame also has the type HELLO.
          connection.close();
        } else if (typeCode == MessageType.AUTHENTICATE.getCode()) {
          sendSaslAnswer(
              authenticator.answerSaslMessage(Frames.readMessage(frame, SaslMessage.parser())));
        } else if (typeCode == MessageType.HELLO.getCode()) {
          handleHello(
              authenticator, PeerProtocol.decodeHello(Frames.readMessage(frame, Hello.parser())));
        } else {
          throw new MalformedDataException("first frame has type=" + typeCode + "; expected HELLO");
        }

      } catch (MalformedDataException e) {
        refuseConnection(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void onClose(Failure cause) {
      endHandshake();
    }

    private void endHandshake() {
      timer.cancel();
      limiter.endHandshake(connection);
      endListener.run();
    }

    private void handleHello(PeerAuthenticator peer, Hello hello) {
      if (hello.hasBroker() && !hello.getClusterId().equals(clusterId)) {
        refuseConnection(
            ErrorCode.WRONG_CLUSTER,
            "cluster.id=%s does not match the peer's cluster.id=%s"
                .formatted(
                    Failures.quoteText(hello.getClusterId()), Failures.quoteText(clusterId)));
      } else if (hello.hasReceiverId() && hello.getReceiverId() != getLocalBrokerId()) {
        refuseConnection(
            ErrorCode.CONNECTION_REFUSED,
            "the address of brokerId=%d leads to brokerId=%d"
                .formatted(hello.getReceiverId(), getLocalBrokerId()));
      } else if (PeerProtocol.isEarlierRelease(hello)) {
        int brokerId = hello.getBroker().getBrokerId();
        nodesByService.getFirst().getRefusedBrokers().recordRefusal(brokerId);
        // The only code whose message a starting broker of an earlier release logs at once.
        refuseConnection(ErrorCode.WRONG_CLUSTER, PeerProtocol.formatRefusal(brokerId));
      } else if (hello.getService() < 0 || hello.getService() >= nodesByService.size()) {
        // Retryable: the sender may know this address from before the data directory was replaced.
        refuseConnection(
            ErrorCode.UNREACHABLE,
            "the requested service=%d is outside [0, %d)"
                .formatted(hello.getService(), nodesByService.size()));
      } else if (hello.hasReverseToken()
          && (reverseConnector == null || !reverseConnector.isAwaited(hello))) {
        refuseConnection(ErrorCode.UNREACHABLE, "no channel waits for this reverse connection");
      } else {
        admitPeer(peer, hello);
      }
    }

    /**
     * The limiter goes first, because only a channel's closure ends the session of {@code peer}.
     */
    private void admitPeer(PeerAuthenticator peer, Hello hello) {
      Failure refusal = hello.hasBroker() ? null : limiter.admitClient();
      if (refusal != null) {
        refuseConnection(refusal);
        return;
      }
      Result<Consumer<RpcChannel>> admission = peer.admitPeer(hello);
      if (admission.isSuccess()) {
        openChannel(hello, admission.getValue());
        return;
      }
      if (!hello.hasBroker()) {
        limiter.releaseClient();
      }
      refuseConnection(admission.getFailure());
    }

    private void openChannel(Hello hello, Consumer<RpcChannel> initializer) {
      endHandshake();
      connection.setMaxFrameBytes(Frames.MAX_SIZE_BYTES);
      if (hello.hasReverseToken()) {
        requireNonNull(reverseConnector).attachConnection(hello, connection, initializer);
        return;
      }
      RpcNode node = nodesByService.get(hello.getService());
      connection.transferTo(
          node.getEnvironment().eventLoop(),
          moved -> {
            RpcChannel channel = node.trackChannel(new RpcChannel(node, hello, _ -> moved));
            if (!hello.hasBroker()) {
              channel.addCloseListener(_ -> limiter.releaseClient());
            }
            initializer.accept(channel);
            return channel.getConnectionHandler();
          });
    }

    private void sendSaslAnswer(Result<SaslMessage> answer) {
      if (answer.isSuccess()) {
        sendFrame(Frames.KIND_ONE_WAY, MessageType.AUTHENTICATE, answer.getValue());
      } else {
        refuseConnection(answer.getFailure());
      }
    }

    private void refuseConnection(ErrorCode code, String message) {
      refuseConnection(Failures.create(code, message));
    }

    private void refuseConnection(Failure failure) {
      sendFrame(Frames.KIND_FAILURE, MessageType.HELLO, failure);
      connection.close();
    }

    private void sendFrame(int kind, MessageType type, MessageLite message) {
      ByteBuf frame = connection.allocateFrame(Frames.HEADER_SIZE_BYTES);
      Frames.writeHeader(frame, kind, type.getCode(), Frames.NO_CALL_ID);
      Frames.writeMessage(frame, message);
      connection.sendFrame(frame);
    }
  }
}
