package io.seglog.runtime.rpc;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ReverseConnectionRequest;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Opens channels to a broker that accepts no new connection, but can still open one. That broker is
 * asked, on a connection that it has opened, to connect to the local one. After its {@code Hello}
 * both exchange their roles, so each authenticates the other as an acceptor does. Confined to the
 * control loop, except where a method says otherwise.
 */
public final class ReverseConnector {
  private static final RpcMethod<ReverseConnectionRequest, Empty> OPEN_REVERSE_CONNECTION =
      new RpcMethod<>(
          MessageType.OPEN_REVERSE_CONNECTION, ReverseConnectionRequest.parser(), Empty.parser());
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A channel that waits for a connection from {@code brokerId}. */
  private record PendingChannel(int brokerId, RpcChannel channel, DeferredConnection connection) {}

  private final RpcNode controlNode;
  private final EventLoop controlLoop;
  private final IntPredicate isUnconnectable;
  private final Map<Long, PendingChannel> pendingChannelsByToken = new HashMap<>();

  /** {@code isUnconnectable} is called with a broker id, on any loop. */
  public ReverseConnector(RpcNode controlNode, IntPredicate isUnconnectable) {
    this.controlNode = controlNode;
    this.isUnconnectable = isUnconnectable;
    controlLoop = controlNode.getEnvironment().eventLoop();
  }

  /** Connects to the brokers that ask for it, and passes those connections to {@code acceptor}. */
  public void serveRequests(RpcAcceptor acceptor) {
    acceptor.setReverseConnector(this);
    controlNode.registerMethod(OPEN_REVERSE_CONNECTION, call -> serveRequest(acceptor, call));
  }

  /** May be called on any loop. */
  boolean isNeeded(Endpoint endpoint) {
    return endpoint.brokerId() != Endpoint.ANY_BROKER
        && endpoint.brokerId() != controlNode.getBrokerId()
        && isUnconnectable.test(endpoint.brokerId());
  }

  /**
   * Creates a channel of {@code node}, on whose loop it is called. The channel uses {@code
   * directConnector} if no reverse connection arrives.
   */
  RpcChannel createChannel(
      RpcNode node, Endpoint endpoint, Function<ConnectionHandler, Connection> directConnector) {
    EventLoop eventLoop = node.getEnvironment().eventLoop();
    var channel =
        new RpcChannel(
            node, null, handler -> new DeferredConnection(eventLoop, endpoint.address(), handler));
    var connection = (DeferredConnection) channel.getConnection();
    controlLoop.execute(() ->
        requestConnection(
            new PendingChannel(endpoint.brokerId(), channel, connection),
            () -> eventLoop.execute(() -> connection.openTransport(directConnector))));
    return channel;
  }

  /** Returns whether a channel waits for the connection that {@code hello} starts. */
  boolean isAwaited(Hello hello) {
    PendingChannel pending = pendingChannelsByToken.get(hello.getReverseToken());
    return pending != null
        && hello.hasBroker()
        && hello.getBroker().getBrokerId() == pending.brokerId();
  }

  /** Moves an authenticated {@code connection} to the channel that {@link #isAwaited awaits} it. */
  void attachConnection(Hello hello, Connection connection, Consumer<RpcChannel> initializer) {
    PendingChannel pending = requireNonNull(pendingChannelsByToken.remove(hello.getReverseToken()));
    connection.transferTo(
        pending.channel().getEventLoop(),
        moved -> {
          initializer.accept(pending.channel());
          return pending.connection().attachTransport(moved);
        });
  }

  private void requestConnection(PendingChannel pending, Runnable fallback) {
    RpcChannel inboundChannel = controlNode.findAcceptedChannel(pending.brokerId());
    if (inboundChannel == null) {
      fallback.run();
      return;
    }
    // A counter could match a late connection for an earlier process at this address.
    long token = controlNode.getEnvironment().random().nextLong();
    pendingChannelsByToken.put(token, pending);
    inboundChannel.call(
        OPEN_REVERSE_CONNECTION,
        ReverseConnectionRequest.newBuilder()
            .setToken(token)
            .setRequesterId(controlNode.getBrokerId())
            .build(),
        TIMEOUT_NANOS,
        _ -> {
          if (pendingChannelsByToken.remove(token) != null) {
            fallback.run();
          }
        });
  }

  /** Answers once the handshake has succeeded or failed. */
  private void serveRequest(RpcAcceptor acceptor, RpcCall<ReverseConnectionRequest, Empty> call) {
    if (call.getChannel().getPeerBroker() != null) {
      call.sendResult(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST, "the request needs a channel that its receiver opened"));
      return;
    }
    var endpoint =
        new Endpoint(call.getChannel().getRemoteAddress(), 0, call.getRequest().getRequesterId());
    acceptor.acceptReverseConnection(
        controlNode.createConnector(endpoint),
        controlNode.createHello(endpoint).toBuilder()
            .setReverseToken(call.getRequest().getToken())
            .build(),
        () -> call.sendResult(Result.DONE));
  }
}
