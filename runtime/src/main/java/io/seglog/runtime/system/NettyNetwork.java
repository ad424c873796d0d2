package io.seglog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.DatagramSocket;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.tls.TlsPolicy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TCP and UDP sockets of one {@link NettyEventLoop}. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive as channel events.
final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  private static final long ACCEPT_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NettyEventLoop eventLoop;
  private final HostResolver resolver;
  private final ConnectionMemory connectionMemory;
  private final Executor handshakeWorker;
  private final @Nullable TlsHandshaker tls;

  NettyNetwork(
      NettyEventLoop eventLoop,
      HostResolver resolver,
      ConnectionMemory connectionMemory,
      Executor handshakeWorker,
      @Nullable TlsHandshaker tls) {
    this.eventLoop = eventLoop;
    this.resolver = resolver;
    this.connectionMemory = connectionMemory;
    this.handshakeWorker = handshakeWorker;
    this.tls = tls;
  }

  @Override
  public Network withTls(TlsPolicy policy) {
    return new NettyNetwork(
        eventLoop,
        resolver,
        connectionMemory,
        handshakeWorker,
        new TlsHandshaker(policy, handshakeWorker));
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    var connection = new NettyConnection(eventLoop, address);
    connection.setHandler(handler);
    eventLoop.execute(() ->
        resolver.resolveAddress(
            address, eventLoop, resolved -> connectChannel(connection, resolved)));
    return connection;
  }

  @Override
  public Cancellable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    Channel listener = Transport.createServerChannel();
    var queuePolicy = new AcceptQueuePolicy(backlog -> Transport.setBacklog(listener, backlog));
    listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
    listener.config().setRecvByteBufAllocator(new BatchAcceptPolicy(System::nanoTime));
    listener
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<Channel>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Channel channel) {
                if (Transport.shouldDiscard(channel, queuePolicy)) {
                  channel.unsafe().closeForcibly();
                } else {
                  eventLoop.runGuarded(() -> acceptChannel(channel, acceptor));
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                // Without the delay, a process that is out of file descriptors would spin.
                LOG.warn("cannot accept a connection on {}: {}", address, cause.toString());
                listener.config().setAutoRead(false);
                eventLoop.schedule(
                    ACCEPT_RETRY_DELAY_NANOS, () -> listener.config().setAutoRead(true));
              }
            });
    bindChannel(listener, address, "TCP");
    return listener::close;
  }

  @Override
  public DatagramSocket bindDatagramSocket(Address address, BiConsumer<Address, ByteBuf> receiver)
      throws IOException {
    Channel channel = Transport.createDatagramChannel();
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<DatagramPacket>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                receiver.accept(toAddress(packet.sender()), packet.content());
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (cause instanceof Error) {
                  eventLoop.failProcess(cause);
                } else {
                  LOG.warn("discarded a datagram on {}: {}", address, cause.toString());
                }
              }
            });
    bindChannel(channel, address, "UDP");
    return new DatagramSocket() {
      @Override
      public void sendDatagram(Address destination, ByteBuf datagram) {
        resolver.resolveAddress(
            destination,
            eventLoop,
            resolved -> {
              if (resolved.isUnresolved() || !channel.isWritable()) {
                datagram.release();
              } else {
                channel.writeAndFlush(new DatagramPacket(datagram, resolved));
              }
            });
      }

      @Override
      public void close() {
        channel.close();
      }
    };
  }

  private void acceptChannel(Channel channel, Function<Connection, ConnectionHandler> acceptor) {
    var connection =
        new NettyConnection(eventLoop, toAddress((InetSocketAddress) channel.remoteAddress()));
    eventLoop.getIoLoop().register(channel);
    if (tls != null) {
      tls.secureAcceptedChannel(channel, connection.getRemoteAddress());
    }
    connection.limitMemory(connectionMemory);
    connection.attachChannel(channel);
    connection.setHandler(acceptor.apply(connection));
  }

  private void connectChannel(NettyConnection connection, InetSocketAddress address) {
    if (address.isUnresolved()) {
      connection.failConnect(new IOException("the host name is unknown"));
      return;
    }
    Channel channel;
    try {
      channel = Transport.createSocketChannel();
    } catch (ChannelException e) {
      connection.failConnect(e);
      return;
    }
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    eventLoop.getIoLoop().register(channel);
    channel
        .connect(address)
        .addListener(result -> {
          if (!result.isSuccess()) {
            channel.close();
            connection.failConnect(result.cause());
          } else if (tls != null) {
            tls.secureConnectedChannel(channel, connection);
          } else {
            connection.attachChannel(channel);
          }
        });
  }

  /** On the channel's own loop, registration and binding complete before they return. */
  private void bindChannel(Channel channel, Address address, String protocol) throws IOException {
    if (!eventLoop.getIoLoop().inEventLoop()) {
      throw new IllegalStateException("address=" + address + " must be bound on its event loop");
    }
    eventLoop.getIoLoop().register(channel);
    ChannelFuture binding = channel.bind(new InetSocketAddress(address.host(), address.port()));
    if (!binding.isSuccess()) {
      channel.close();
      throw new IOException(
          "cannot listen on %s address %s: %s"
              .formatted(protocol, address, binding.cause().getMessage()),
          binding.cause());
    }
  }

  private static Address toAddress(InetSocketAddress address) {
    return new Address(address.getHostString(), address.getPort());
  }
}
