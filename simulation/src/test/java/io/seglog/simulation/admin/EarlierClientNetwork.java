package io.seglog.simulation.admin;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.DatagramSocket;
import io.seglog.runtime.network.Network;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Hides the call ids of each ping from a client, which then answers as release 0.3 does. */
record EarlierClientNetwork(Network network) implements Network {
  static Environment wrapEnvironment(Environment base) {
    return new Environment(
        base.eventLoop(),
        base.clock(),
        base.random(),
        new EarlierClientNetwork(base.network()),
        base.allocator(),
        base.metrics(),
        base.memory());
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return network.connect(
        address,
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {
            Frames.Header header = Frames.readHeader(frame.slice());
            if (header.kind() == Frames.KIND_REQUEST
                && header.typeCode() == MessageType.PING.getCode()) {
              frame.setInt(frame.readerIndex() + Frames.HEADER_SIZE_BYTES, 0);
            }
            handler.onFrame(frame);
          }

          @Override
          public void onWritable() {
            handler.onWritable();
          }

          @Override
          public void onClose(Failure cause) {
            handler.onClose(cause);
          }
        });
  }

  @Override
  public Cancellable listen(Address address, Function<Connection, ConnectionHandler> acceptor) {
    throw new UnsupportedOperationException("a client does not listen");
  }

  @Override
  public DatagramSocket bindDatagramSocket(Address address, BiConsumer<Address, ByteBuf> receiver) {
    throw new UnsupportedOperationException("a client sends no datagrams");
  }
}
