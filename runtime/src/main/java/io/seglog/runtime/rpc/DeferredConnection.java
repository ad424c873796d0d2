package io.seglog.runtime.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The connection of a channel that queues its frames until a transport is attached. */
final class DeferredConnection implements Connection {
  /** The channel of a connection that was closed before its attachment has had its close event. */
  private static final ConnectionHandler DISCARDING_HANDLER =
      new ConnectionHandler() {
        @Override
        public void onFrame(ByteBuf frame) {}

        @Override
        public void onClose(Failure cause) {}
      };

  private final EventLoop eventLoop;
  private final Address address;
  private final ConnectionHandler handler;
  private final List<ByteBuf> queuedFrames = new ArrayList<>();
  private @Nullable Connection transport;
  private long queuedBytes;
  private boolean readingPaused;
  private boolean closed;

  DeferredConnection(EventLoop eventLoop, Address address, ConnectionHandler handler) {
    this.eventLoop = eventLoop;
    this.address = address;
    this.handler = handler;
  }

  /** Continues on an accepted {@code connection}, and returns its handler. */
  ConnectionHandler attachTransport(Connection connection) {
    if (closed) {
      eventLoop.execute(connection::close);
      return DISCARDING_HANDLER;
    }
    transport = connection;
    connection.setReadingPaused(readingPaused);
    queuedFrames.forEach(connection::sendFrame);
    queuedFrames.clear();
    if (queuedBytes > WRITE_LIMIT_BYTES && connection.isWritable()) {
      eventLoop.execute(handler::onWritable);
    }
    return handler;
  }

  /** Continues on the connection that {@code connector} opens. */
  void openTransport(Function<ConnectionHandler, Connection> connector) {
    if (!closed) {
      attachTransport(connector.apply(handler));
    }
  }

  @Override
  public ByteBuf allocateFrame(int initialCapacityBytes) {
    return transport != null
        ? transport.allocateFrame(initialCapacityBytes)
        : Unpooled.buffer(LENGTH_PREFIX_BYTES + initialCapacityBytes)
            .writerIndex(LENGTH_PREFIX_BYTES);
  }

  @Override
  public void sendFrame(ByteBuf frame) {
    if (transport != null) {
      transport.sendFrame(frame);
    } else if (closed) {
      frame.release();
    } else {
      queuedBytes += frame.readableBytes();
      queuedFrames.add(frame);
    }
  }

  @Override
  public long getUnsentBytes() {
    return transport != null ? transport.getUnsentBytes() : queuedBytes;
  }

  @Override
  public int getUndeliveredBytes() {
    return transport != null ? transport.getUndeliveredBytes() : 0;
  }

  @Override
  public boolean isWritable() {
    return transport != null ? transport.isWritable() : !closed && queuedBytes <= WRITE_LIMIT_BYTES;
  }

  @Override
  public void setReadingPaused(boolean paused) {
    readingPaused = paused;
    if (transport != null) {
      transport.setReadingPaused(paused);
    }
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    requireNonNull(transport).setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public Address getRemoteAddress() {
    return address;
  }

  @Override
  public void transferTo(EventLoop targetLoop, Function<Connection, ConnectionHandler> acceptor) {
    throw new UnsupportedOperationException("a channel's connection stays on its loop");
  }

  @Override
  public void closeOutput() {
    requireNonNull(transport).closeOutput();
  }

  @Override
  public void close() {
    if (transport != null) {
      transport.close();
    } else if (!closed) {
      closed = true;
      queuedFrames.forEach(ByteBuf::release);
      queuedFrames.clear();
      eventLoop.execute(() ->
          handler.onClose(
              Failures.create(
                  ErrorCode.UNREACHABLE, "connection to " + address + " was closed locally")));
    }
  }
}
