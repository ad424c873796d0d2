package io.seglog.runtime.rpc;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Connection;
import io.seglog.runtime.ConnectionHandler;
import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks the {@code Hello} of each accepted connection, and moves it to the loop that it names. */
public final class RpcAcceptor {
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 4096;

  private final EventLoop eventLoop;
  private final String clusterId;
  private final List<RpcNode> nodesByService;

  /** Creates an acceptor for a listener on {@code eventLoop}. */
  public RpcAcceptor(EventLoop eventLoop, String clusterId, List<RpcNode> nodesByService) {
    this.eventLoop = eventLoop;
    this.clusterId = clusterId;
    this.nodesByService = List.copyOf(nodesByService);
  }

  public ConnectionHandler acceptConnection(Connection connection) {
    connection.setMaxFrameBytes(MAX_HANDSHAKE_FRAME_BYTES);
    return new Handshake(connection);
  }

  private final class Handshake implements ConnectionHandler {
    private final Connection connection;
    private final Cancellable timer;

    Handshake(Connection connection) {
      this.connection = connection;
      timer = eventLoop.schedule(HANDSHAKE_TIMEOUT_NANOS, connection::close);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      try {
        int typeCode = Frames.readHeader(frame).typeCode();
        if (typeCode != MessageType.HELLO.getCode()) {
          throw new MalformedDataException("first frame has type=" + typeCode + "; expected HELLO");
        }
        handleHello(Frames.readMessage(frame, Hello.parser()));
      } catch (MalformedDataException e) {
        refuseConnection(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void onClose(Failure cause) {
      timer.cancel();
    }

    private void handleHello(Hello hello) {
      if (hello.hasBroker() && !hello.getClusterId().equals(clusterId)) {
        refuseConnection(
            ErrorCode.WRONG_CLUSTER,
            "cluster.id=%s does not match the peer's cluster.id=%s"
                .formatted(
                    Failures.quoteText(hello.getClusterId()), Failures.quoteText(clusterId)));
      } else if (hello.getService() < 0 || hello.getService() >= nodesByService.size()) {
        // Retryable: the sender may know this address from before the data directory was replaced.
        refuseConnection(
            ErrorCode.UNREACHABLE,
            "service=%d is outside [0, %d)".formatted(hello.getService(), nodesByService.size()));
      } else {
        timer.cancel();
        RpcNode node = nodesByService.get(hello.getService());
        connection.setMaxFrameBytes(Frames.MAX_SIZE_BYTES);
        connection.transferTo(
            node.getEnvironment().eventLoop(),
            moved ->
                node.trackChannel(new RpcChannel(node, hello, _ -> moved)).getConnectionHandler());
      }
    }

    private void refuseConnection(ErrorCode code, String message) {
      ByteBuf frame = connection.allocateFrame(Frames.HEADER_SIZE_BYTES);
      Frames.writeHeader(
          frame, Frames.KIND_FAILURE, MessageType.HELLO.getCode(), Frames.NO_CALL_ID);
      Frames.writeMessage(frame, Failures.create(code, message));
      connection.sendFrame(frame);
      connection.close();
    }
  }
}
