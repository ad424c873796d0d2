package io.seglog.ecosystemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.seglog.runtime.Address;
import io.seglog.systemtests.TestCluster;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A proxy that can delay the requests or responses of one API. It listens on 127.0.0.2, on each
 * broker's port, and replaces the host in the responses that name brokers. Thread-safe.
 */
final class KafkaRelay implements AutoCloseable {
  private static final String BROKER_HOST = "127.0.0.1";
  private static final String RELAY_HOST = "127.0.0.2";

  /** Blocks each matching frame, and the later ones of its connection, until it is released. */
  static final class Delay {
    private final CountDownLatch release = new CountDownLatch(1);
    private final AtomicInteger frameCount = new AtomicInteger();
    private volatile int lastBrokerPort;

    /** Returns the port of the broker that has sent, or will get, the last delayed frame. */
    int getLastBrokerPort() {
      return lastBrokerPort;
    }

    void awaitFrames(int count) {
      TestCluster.waitUntil(count + " frames are delayed", () -> frameCount.get() >= count);
    }

    void releaseFrames() {
      release.countDown();
    }
  }

  private record FrameKind(short apiKey, boolean isResponse) {}

  private interface SocketTask {
    void runTask() throws IOException, InterruptedException;
  }

  // Interrupting a virtual thread closes the socket on which it blocks.
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<FrameKind, Delay> delaysByKind = new ConcurrentHashMap<>();
  private final int bootstrapPort;

  /** Relays connections for each of {@code brokers} to the one that {@code router} returns. */
  KafkaRelay(List<Address> brokers, UnaryOperator<Address> router) throws IOException {
    bootstrapPort = brokers.getFirst().port();
    for (Address broker : brokers) {
      var listener = new ServerSocket(broker.port(), 64, InetAddress.ofLiteral(RELAY_HOST));
      startTask(
          listener,
          () -> {
            while (true) {
              Socket client = listener.accept();
              startTask(client, () -> relayConnection(client, router.apply(broker).port()));
            }
          });
    }
  }

  String getBootstrap() {
    return RELAY_HOST + ":" + bootstrapPort;
  }

  Delay delayRequests(ApiKeys api) {
    return addDelay(new FrameKind(api.id, /* isResponse= */ false));
  }

  Delay delayResponses(ApiKeys api) {
    return addDelay(new FrameKind(api.id, /* isResponse= */ true));
  }

  /** Lets new frames pass. The delayed ones still wait for their release. */
  void removeDelays() {
    delaysByKind.clear();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private Delay addDelay(FrameKind kind) {
    return delaysByKind.computeIfAbsent(kind, _ -> new Delay());
  }

  private void relayConnection(Socket client, int port) throws IOException, InterruptedException {
    var apiKeysByCorrelationId = new ConcurrentHashMap<Integer, Short>();
    var broker = new Socket(InetAddress.ofLiteral(BROKER_HOST), port);
    startTask(broker, () -> relayResponses(broker, client, apiKeysByCorrelationId));
    try {
      while (true) {
        byte[] request = readFrame(client);
        short apiKey = ByteBuffer.wrap(request).getShort(0);
        apiKeysByCorrelationId.put(ByteBuffer.wrap(request).getInt(4), apiKey);
        writeFrame(new FrameKind(apiKey, /* isResponse= */ false), request, broker);
      }
    } finally {
      // A broker may discard a request if the end of its connection arrives with it.
      Thread.sleep(1000);
      broker.close();
    }
  }

  private void relayResponses(Socket broker, Socket client, Map<Integer, Short> apiKeys)
      throws IOException, InterruptedException {
    try (client) {
      while (true) {
        byte[] response = readFrame(broker);
        short apiKey = apiKeys.remove(ByteBuffer.wrap(response).getInt(0));
        if (apiKey == ApiKeys.METADATA.id || apiKey == ApiKeys.FIND_COORDINATOR.id) {
          response =
              new String(response, ISO_8859_1)
                  .replace(BROKER_HOST, RELAY_HOST)
                  .getBytes(ISO_8859_1);
        }
        writeFrame(new FrameKind(apiKey, /* isResponse= */ true), response, client);
      }
    }
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    var frame = new byte[input.readInt()];
    input.readFully(frame);
    return frame;
  }

  private void writeFrame(FrameKind kind, byte[] frame, Socket socket)
      throws IOException, InterruptedException {
    Delay delay = delaysByKind.get(kind);
    if (delay != null) {
      delay.lastBrokerPort = kind.isResponse() ? socket.getLocalPort() : socket.getPort();
      delay.frameCount.incrementAndGet();
      delay.release.await();
    }
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
  }

  /** Runs {@code task} on its own thread, and then closes {@code socket}. */
  private void startTask(Closeable socket, SocketTask task) {
    threads.execute(() -> {
      try (socket) {
        task.runTask();
      } catch (IOException | InterruptedException _) {
        // The connection or the relay has closed.
      }
    });
  }
}
