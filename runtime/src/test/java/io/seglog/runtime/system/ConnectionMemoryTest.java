package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.epoll.Epoll;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionMemoryTest {
  private static final int MIB = 1 << 20;

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final SystemHost host = new SystemHost(fatalErrors::add, 4L * MIB);
  private final CompletableFuture<Integer> firstClosedPort = new CompletableFuture<>();
  private Address address;

  /** Answers a frame that holds a count with that many frames of 1 MiB. */
  private record Responder(Connection connection, CompletableFuture<Integer> closedPort)
      implements ConnectionHandler {
    @Override
    public void onFrame(ByteBuf frame) {
      for (int count = frame.readInt(); count > 0; count--) {
        connection.sendFrame(connection.allocateFrame(MIB).writeZero(MIB - Integer.BYTES));
      }
    }

    @Override
    public void onClose(Failure cause) {
      closedPort.complete(connection.getRemoteAddress().port());
    }
  }

  @BeforeEach
  void startListener() throws Exception {
    address = RpcOverSocketsTest.findFreeAddress();
    Environment environment = host.createEnvironment("server");
    var task =
        new FutureTask<>(() ->
            environment
                .network()
                .listen(address, connection -> new Responder(connection, firstClosedPort)));
    environment.eventLoop().execute(task);
    task.get();
  }

  @AfterEach
  void closeHost() {
    host.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void evictsPeerThatDoesNotReadItsResponses() throws Exception {
    try (Socket socket = openSocket()) {
      requestFrames(socket, 64);

      assertThat(firstClosedPort.get()).isEqualTo(socket.getLocalPort());
    }
  }

  @Test
  void evictsPeerWithTheLargestIncompleteFrame() throws Exception {
    try (Socket largeSender = openSocket();
        Socket smallSender = openSocket()) {
      sendIncompleteFrame(largeSender, 3 * MIB + MIB / 2);
      sendIncompleteFrame(smallSender, MIB);

      assertThat(firstClosedPort.get()).isEqualTo(largeSender.getLocalPort());
    }
  }

  @Test
  void evictsOneOfManyPeersWithSmallIncompleteFrames() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 200) {
        sockets.add(openSocket());
        sendIncompleteFrame(sockets.getLast(), 30 << 10);
      }

      assertThat(sockets).extracting(Socket::getLocalPort).contains(firstClosedPort.get());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void keepsPeerThatReadsMoreThanTheLimitInTotal() throws Exception {
    try (Socket socket = openSocket()) {
      for (int count = 0; count < 16; count++) {
        requestFrames(socket, 2);
        assertThat(socket.getInputStream().readNBytes(2 * MIB)).hasSize(2 * MIB);
      }
    }
  }

  /** The backlogs together, and also one full-sized read of each, exceed the limit. */
  @Test
  void deliversBacklogsOfPeersThatCloseDuringPause() throws Exception {
    int peerCount = 100;
    var receivers = new LinkedBlockingQueue<PausingReceiver>();
    address = RpcOverSocketsTest.findFreeAddress();
    Environment environment = host.createEnvironment("receiver");
    var task =
        new FutureTask<>(() ->
            environment
                .network()
                .listen(address, connection -> new PausingReceiver(connection, receivers)));
    environment.eventLoop().execute(task);
    task.get();

    List<PausingReceiver> pausedReceivers = new ArrayList<>();
    while (pausedReceivers.size() < peerCount) {
      try (Socket socket = openSocket()) {
        sendSmallFrames(socket, PausingReceiver.PAUSE_FRAME_COUNT + 1);
        pausedReceivers.add(receivers.take());
        sendSmallFrames(socket, 99);
      }
    }

    for (PausingReceiver receiver : pausedReceivers) {
      environment.eventLoop().execute(() -> receiver.connection.setReadingPaused(false));
      assertThat(receiver.finalFrameCount.get()).isEqualTo(PausingReceiver.PAUSE_FRAME_COUNT + 100);
    }
  }

  @Test
  void deliversBacklogsOfPeersThatCloseBeforeFirstRead() throws Exception {
    int frameCount = 48;
    var acceptedReceivers = new LinkedBlockingQueue<DeferringReceiver>();
    Environment environment =
        startReceiver(connection -> new DeferringReceiver(connection, acceptedReceivers));
    List<Socket> sockets = new ArrayList<>();
    List<DeferringReceiver> receivers = new ArrayList<>();
    while (sockets.size() < 150) {
      sockets.add(openSocket());
      receivers.add(acceptedReceivers.take());
    }

    // The task occupies the loop, so that one event reports the data and the close of a peer.
    var burst =
        new FutureTask<Void>(() -> {
          for (Socket socket : sockets) {
            sendSmallFrames(socket, frameCount);
            socket.close();
          }
          return null;
        });
    environment.eventLoop().execute(burst);
    burst.get();
    for (DeferringReceiver receiver : receivers) {
      receiver.firstFrame.get();
    }

    for (DeferringReceiver receiver : receivers) {
      environment.eventLoop().execute(() -> receiver.connection.setReadingPaused(false));
      assertThat(receiver.finalFrameCount.get()).isEqualTo(frameCount);
    }
  }

  @Test
  void reportsPeerCloseDuringPauseUnlessDeferred() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var receivers = new LinkedBlockingQueue<DeferringReceiver>();
    Environment environment =
        startReceiver(connection -> new DeferringReceiver(connection, receivers));
    Socket socket = openSocket();
    DeferringReceiver receiver = receivers.take();
    var pause = new FutureTask<Void>(() -> receiver.connection.setReadingPaused(true), null);
    environment.eventLoop().execute(pause);
    pause.get();

    socket.close();

    assertThat(receiver.finalFrameCount.get()).isZero();
  }

  @Test
  void resetsPeerOfConnectionThatAlsoResetsOnExit() throws Exception {
    var receivers = new LinkedBlockingQueue<DeferringReceiver>();
    Environment environment =
        startReceiver(connection -> new DeferringReceiver(connection, receivers));
    try (Socket socket = openSocket()) {
      Connection connection = receivers.take().connection;

      environment.eventLoop().execute(connection::enableResetOnExit);
      environment.eventLoop().execute(connection::closeWithReset);

      assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketException.class);
    }
  }

  private Environment startReceiver(Function<Connection, ConnectionHandler> acceptor)
      throws Exception {
    address = RpcOverSocketsTest.findFreeAddress();
    Environment environment = host.createEnvironment("receiver");
    var task = new FutureTask<>(() -> environment.network().listen(address, acceptor));
    environment.eventLoop().execute(task);
    task.get();
    return environment;
  }

  /** Defers the close and pauses at its first frame, as a broker does for a delayed Produce. */
  private static final class DeferringReceiver implements ConnectionHandler {
    final Connection connection;
    final CompletableFuture<Void> firstFrame = new CompletableFuture<>();
    final CompletableFuture<Integer> finalFrameCount = new CompletableFuture<>();
    private int frameCount;

    DeferringReceiver(Connection connection, Queue<DeferringReceiver> acceptedReceivers) {
      this.connection = connection;
      connection.enableDrainOnPeerClose();
      acceptedReceivers.add(this);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (++frameCount == 1) {
        connection.deferPeerClose();
        connection.setReadingPaused(true);
        firstFrame.complete(null);
      }
    }

    @Override
    public void onClose(Failure cause) {
      finalFrameCount.complete(frameCount);
    }
  }

  /** Pauses and ends its output, as a stopping broker under backpressure does. */
  private static final class PausingReceiver implements ConnectionHandler {
    static final int PAUSE_FRAME_COUNT = 1000;

    final Connection connection;
    final CompletableFuture<Integer> finalFrameCount = new CompletableFuture<>();
    private final Queue<PausingReceiver> pausedReceivers;
    private int frameCount;

    PausingReceiver(Connection connection, Queue<PausingReceiver> pausedReceivers) {
      this.connection = connection;
      this.pausedReceivers = pausedReceivers;
      connection.enableDrainOnPeerClose();
      connection.deferPeerClose();
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (++frameCount == PAUSE_FRAME_COUNT) {
        connection.setReadingPaused(true);
        connection.closeOutput();
        pausedReceivers.add(this);
      }
    }

    @Override
    public void onClose(Failure cause) {
      finalFrameCount.complete(frameCount);
    }
  }

  private static void sendSmallFrames(Socket socket, int frameCount) throws IOException {
    int frameBytes = 1 << 10;
    ByteBuffer frames = ByteBuffer.allocate(frameCount * frameBytes);
    for (int index = 0; index < frameCount; index++) {
      frames.putInt(index * frameBytes, frameBytes - Integer.BYTES);
    }
    socket.getOutputStream().write(frames.array());
  }

  private Socket openSocket() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), address.port());
  }

  private static void requestFrames(Socket socket, int frameCount) throws IOException {
    var output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(Integer.BYTES);
    output.writeInt(frameCount);
  }

  private static void sendIncompleteFrame(Socket socket, int sizeBytes) throws IOException {
    var output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(sizeBytes + 1);
    output.write(new byte[sizeBytes]);
  }
}
