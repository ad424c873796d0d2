package io.seglog.runtime.simulated;

import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The open sockets of one process. */
record SocketTable(
    Map<Integer, Listener> listenersByPort,
    Map<Integer, SimulatedDatagramSocket> datagramSocketsByPort,
    Set<SimulatedConnection> connections) {

  /** A listening TCP socket. */
  record Listener(SimulatedEventLoop eventLoop, Function<Connection, ConnectionHandler> acceptor) {}

  SocketTable() {
    this(new HashMap<>(), new HashMap<>(), new LinkedHashSet<>());
  }
}
