package io.seglog.runtime.simulated;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Address;
import io.seglog.runtime.network.Network;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Establishes one connection, repeating the request each second until the connect timeout. */
final class TcpHandshake {
  private static final int RETRY_INTERVAL_MILLIS = 1000;
  private static final int FIRST_EPHEMERAL_PORT = 32768;
  private static final int LAST_EPHEMERAL_PORT = 60999;

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SimulatedMachine client;
  private final SimulatedConnection connection;
  private final Address address;

  TcpHandshake(SimulatedEventLoop eventLoop, SimulatedConnection connection) {
    this.connection = connection;
    simulator = eventLoop.simulator;
    network = simulator.getNetwork();
    client = eventLoop.process.getMachine();
    address = connection.getRemoteAddress();
  }

  void sendRequest(int elapsedMillis) {
    if (elapsedMillis >= Network.CONNECT_TIMEOUT_MILLIS) {
      connection.failConnect(ErrorCode.UNREACHABLE, "connection timed out");
      return;
    }
    SimulatedMachine server = network.findMachine(address.host());
    if (server != null
        && !network.isSynDropped(address.host())
        && network.isListeningPortReachable(client, server)
        && network.allowsTcpFrame(client, server, 0)
        && network.isReachable(server, client)) {
      long roundTripNanos = 2 * network.drawLatencyNanos(client, server);
      if (elapsedMillis + TimeUnit.NANOSECONDS.toMillis(roundTripNanos)
          < Network.CONNECT_TIMEOUT_MILLIS) {
        simulator.scheduleNanos(roundTripNanos, this::completeHandshake);
        return;
      }
    }
    simulator.schedule(
        Duration.ofMillis(RETRY_INTERVAL_MILLIS),
        () -> sendRequest(elapsedMillis + RETRY_INTERVAL_MILLIS));
  }

  private void completeHandshake() {
    SocketTable sockets = network.findSockets(address.host());
    SocketTable.Listener listener =
        sockets == null ? null : sockets.listenersByPort().get(address.port());
    if (listener == null) {
      connection.failConnect(ErrorCode.CONNECTION_REFUSED, "connection refused");
    } else if (!connection.isClosed()) {
      int port = simulator.getRandom().nextInt(FIRST_EPHEMERAL_PORT, LAST_EPHEMERAL_PORT + 1);
      var accepted =
          new SimulatedConnection(
              listener.eventLoop(), new Address(client.getHostName(), port), null);
      listener.eventLoop().addNetworkEvent(() -> accepted.attachHandler(listener.acceptor()));
      var requests = new TcpStream(simulator, connection, accepted, /* towardListener= */ true);
      var responses = new TcpStream(simulator, accepted, connection, /* towardListener= */ false);
      connection.attachStreams(requests, responses);
      accepted.attachStreams(responses, requests);
    }
  }
}
