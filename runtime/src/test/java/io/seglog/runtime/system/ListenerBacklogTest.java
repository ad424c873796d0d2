package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.ConnectionHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ListenerBacklogTest {
  private static final int CONNECTION_COUNT = 20;

  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<Integer> firstIterationCount = new CompletableFuture<>();
  private int acceptedCount;

  @Test
  void acceptsAllWaitingConnectionsInOneIteration() throws IOException {
    try (var host = new SystemHost(firstIterationCount::completeExceptionally)) {
      Environment environment = host.createEnvironment("listener");
      environment.eventLoop().execute(() -> connectWhileLoopIsBusy(environment));

      assertThat(firstIterationCount.join()).isEqualTo(CONNECTION_COUNT);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void connectWhileLoopIsBusy(Environment environment) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try {
      int port;
      try (var reservation = new ServerSocket(0, 1, loopback)) {
        port = reservation.getLocalPort();
      }
      environment
          .network()
          .listen(new Address(loopback.getHostAddress(), port), _ -> countConnection(environment));
      for (int i = 0; i < CONNECTION_COUNT; i++) {
        sockets.add(new Socket(loopback, port));
      }
    } catch (IOException e) {
      firstIterationCount.completeExceptionally(e);
    }
  }

  private ConnectionHandler countConnection(Environment environment) {
    acceptedCount++;
    environment.eventLoop().execute(() -> firstIterationCount.complete(acceptedCount));
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) {}

      @Override
      public void onClose(Failure cause) {}
    };
  }
}
