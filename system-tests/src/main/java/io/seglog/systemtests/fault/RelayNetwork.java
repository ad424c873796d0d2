package io.seglog.systemtests.fault;

import io.seglog.cli.launcher.Ports;
import io.seglog.protocol.message.Hello;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the TCP and UDP traffic of local brokers, so that it can be partitioned without
 * privileges. A broker listens on 127.0.0.1 and advertises {@link #HOST}, where the relay listens
 * on the same ports. A blocked link drops datagrams and delays TCP bytes until it is unblocked, as
 * retransmission does. Connections of clients are never blocked. Thread-safe.
 */
final class RelayNetwork implements AutoCloseable {
  static final String HOST = "127.0.0.2";

  private static final Logger LOG = LoggerFactory.getLogger(RelayNetwork.class);
  private static final InetAddress RELAY_ADDRESS = InetAddress.ofLiteral(HOST);
  private static final InetAddress BROKER_ADDRESS = InetAddress.ofLiteral(Ports.HOST);
  private static final int CLIENT_ID = -1;
  private static final int BUFFER_BYTES = 64 << 10;

  /** The version, kind, type, call id and message size that follow a frame's length. */
  private static final int FRAME_HEADER_BYTES = 12;

  /** Selects directed links between brokers. */
  interface LinkFilter {
    boolean isBlocked(int sourceId, int destinationId);
  }

  private interface SocketTask {
    void runTask() throws IOException, InterruptedException;
  }

  // Interrupting a virtual thread closes the socket on which it blocks.
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Integer, Integer> brokerIdsByPort = new ConcurrentHashMap<>();
  private final Map<Integer, DatagramSocket> datagramSocketsByPort = new ConcurrentHashMap<>();
  private LinkFilter filter = (_, _) -> false;

  /** Starts relaying to a broker, which need not run yet. */
  void addBroker(int brokerId, int nativePort, int kafkaPort) throws IOException {
    var datagramSocket = new DatagramSocket(nativePort, RELAY_ADDRESS);
    brokerIdsByPort.put(nativePort, brokerId);
    datagramSocketsByPort.put(nativePort, datagramSocket);
    startTask(datagramSocket, () -> relayDatagrams(datagramSocket, brokerId));
    for (int port : List.of(nativePort, kafkaPort)) {
      var listener = new ServerSocket(port, 1024, RELAY_ADDRESS);
      startTask(
          listener,
          () -> {
            while (true) {
              Socket source = listener.accept();
              startTask(source, () -> relayConnection(source, brokerId, port == nativePort));
            }
          });
    }
  }

  synchronized void blockLinks(LinkFilter filter) {
    this.filter = filter;
    notifyAll();
  }

  void unblockLinks() {
    blockLinks((_, _) -> false);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private synchronized boolean isBlocked(int sourceId, int destinationId) {
    return sourceId != CLIENT_ID
        && destinationId != CLIENT_ID
        && sourceId != destinationId
        && filter.isBlocked(sourceId, destinationId);
  }

  private synchronized void awaitLink(int sourceId, int destinationId) throws InterruptedException {
    while (isBlocked(sourceId, destinationId)) {
      wait();
    }
  }

  private void relayDatagrams(DatagramSocket socket, int destinationId) throws IOException {
    var buffer = new byte[BUFFER_BYTES];
    while (true) {
      var packet = new DatagramPacket(buffer, buffer.length);
      socket.receive(packet);
      // Sending from the source's relay socket makes the reply pass through the relay too.
      DatagramSocket sourceSocket = datagramSocketsByPort.get(packet.getPort());
      int sourceId = brokerIdsByPort.getOrDefault(packet.getPort(), CLIENT_ID);
      if (sourceSocket != null && !isBlocked(sourceId, destinationId)) {
        sourceSocket.send(
            new DatagramPacket(buffer, packet.getLength(), BROKER_ADDRESS, socket.getLocalPort()));
      }
    }
  }

  private void relayConnection(Socket source, int destinationId, boolean hasHello)
      throws IOException, InterruptedException {
    byte[] firstFrame = hasHello ? readFrame(source) : new byte[0];
    int sourceId = hasHello ? parseSourceId(firstFrame) : CLIENT_ID;
    awaitLink(sourceId, destinationId);
    awaitLink(destinationId, sourceId);
    try (var destination = new Socket(BROKER_ADDRESS, source.getLocalPort())) {
      destination.getOutputStream().write(firstFrame);
      startTask(source, () -> copyBytes(destination, source, destinationId, sourceId));
      copyBytes(source, destination, sourceId, destinationId);
    }
  }

  private void copyBytes(Socket input, Socket output, int senderId, int receiverId)
      throws IOException, InterruptedException {
    output.setTcpNoDelay(true);
    var buffer = new byte[BUFFER_BYTES];
    try {
      for (int count; (count = input.getInputStream().read(buffer)) >= 0; ) {
        awaitLink(senderId, receiverId);
        output.getOutputStream().write(buffer, 0, count);
      }
    } finally {
      // The end of a connection does not cross a partition either.
      awaitLink(senderId, receiverId);
    }
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    byte[] body = input.readNBytes(Math.clamp(length, 0, BUFFER_BYTES));
    if (body.length < FRAME_HEADER_BYTES) {
      throw new IOException("the first frame ended after " + body.length + " bytes");
    }
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(length).put(body).array();
  }

  private static int parseSourceId(byte[] frame) throws IOException {
    Hello hello =
        Hello.parseFrom(ByteBuffer.wrap(frame).position(Integer.BYTES + FRAME_HEADER_BYTES));
    return hello.hasBroker() ? hello.getBroker().getBrokerId() : CLIENT_ID;
  }

  /** Runs {@code task} on its own thread, and then closes {@code socket}. */
  private void startTask(Closeable socket, SocketTask task) {
    threads.execute(() -> {
      try (socket) {
        task.runTask();
      } catch (IOException | InterruptedException e) {
        LOG.debug("relaying on {} has ended", socket, e);
      }
    });
  }
}
