package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses a real socket, because the simulated network delivers only whole frames. */
@Timeout(60)
class PartialFrameTest {
  @Test
  void keepsConnectionWhileBytesOfOneFrameArrive() throws IOException, InterruptedException {
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var client = SeglogClient.connect("127.0.0.1:" + listener.getLocalPort())) {
      var lookup = client.getAdmin().lookupTopic("events");
      try (Socket socket = listener.accept()) {
        var output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(1000);
        for (int byteCount = 0; byteCount < 200; byteCount++) {
          Thread.sleep(10);
          assertThatCode(() -> output.write(0)).doesNotThrowAnyException();
        }
        assertThat(lookup).isNotDone();
      }
    }
  }
}
