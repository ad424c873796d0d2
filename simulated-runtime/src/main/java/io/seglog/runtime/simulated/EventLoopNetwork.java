package io.seglog.runtime.simulated;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.DatagramSocket;
import io.seglog.runtime.network.Network;
import java.io.IOException;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The sockets of one event loop. Binding uses only the port, on the loop's own machine. */
final class EventLoopNetwork implements Network {
  private final SimulatedEventLoop eventLoop;
  private final SocketTable sockets;

  EventLoopNetwork(SimulatedEventLoop eventLoop) {
    this.eventLoop = eventLoop;
    sockets = eventLoop.process.getSockets();
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    var connection = new SimulatedConnection(eventLoop, address, handler);
    new TcpHandshake(eventLoop, connection).sendRequest(0);
    return connection;
  }

  @Override
  public Cancellable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    var listener = new SocketTable.Listener(eventLoop, acceptor);
    bindPort(sockets.listenersByPort(), address, listener);
    return () -> sockets.listenersByPort().remove(address.port(), listener);
  }

  @Override
  public DatagramSocket bindDatagramSocket(Address address, BiConsumer<Address, ByteBuf> receiver)
      throws IOException {
    var socket = new SimulatedDatagramSocket(eventLoop, address.port(), receiver);
    bindPort(sockets.datagramSocketsByPort(), address, socket);
    return socket;
  }

  private static <S> void bindPort(Map<Integer, S> socketsByPort, Address address, S socket)
      throws IOException {
    if (socketsByPort.putIfAbsent(address.port(), socket) != null) {
      throw new IOException("cannot listen on address " + address + ": Address already in use");
    }
  }
}
