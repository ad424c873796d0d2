package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.tls.TlsPolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class TlsOutputCloseTest {
  private static final String FRAME = "0000000400000000";

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final SystemHost host = new SystemHost(fatalErrors::add);
  private final Semaphore receivedFrames = new Semaphore(0);
  private final EmbeddedChannel client = new EmbeddedChannel();

  private record Policy(SslContext serverContext, SslContext clientContext) implements TlsPolicy {
    @Override
    public SslContext getServerContext() {
      return serverContext;
    }

    @Override
    public SslContext getClientContext() {
      return clientContext;
    }
  }

  private record OutputCloser(Connection connection, boolean resetsOnExit, Semaphore receivedFrames)
      implements ConnectionHandler {
    @Override
    public void onFrame(ByteBuf frame) {
      if (resetsOnExit) {
        connection.enableResetOnExit();
      }
      connection.closeOutput();
      receivedFrames.release();
    }

    @Override
    public void onClose(Failure cause) {}
  }

  @AfterEach
  void closeHost() {
    client.finishAndReleaseAll();
    host.close();
    assertThat(fatalErrors).isEmpty();
  }

  /** The client sends one frame and {@code prefixLength} hexadecimal digits of the next. */
  @ParameterizedTest
  @CsvSource({
    "TLSv1.3, false, 0, true",
    "TLSv1.2, false, 0, true",
    "TLSv1.3, true, 0, false",
    "TLSv1.3, false, 10, false"
  })
  @SuppressWarnings("deprecation") // The replacement of SelfSignedCertificate needs a library.
  void sendsCloseNotifyUnlessPeerMayHaveBacklog(
      String protocol, boolean resetsOnExit, int prefixLength, boolean expectsCloseNotify)
      throws Exception {
    var identity = new SelfSignedCertificate("localhost");
    var policy =
        new Policy(
            SslContextBuilder.forServer(identity.key(), identity.cert()).build(),
            SslContextBuilder.forClient()
                .trustManager(identity.cert())
                .protocols(protocol)
                .build());
    identity.delete();
    Address address = startListener(policy, resetsOnExit);
    SslHandler handler =
        policy.clientContext().newHandler(ByteBufAllocator.DEFAULT, "localhost", address.port());
    client.pipeline().addLast(handler);

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      while (!handler.handshakeFuture().isDone()) {
        sendCiphertext(socket);
        client.writeInbound(Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(1)));
      }
      sendPlaintext(socket, FRAME + FRAME.substring(0, prefixLength));
      byte[] finalBytes = socket.getInputStream().readAllBytes();
      sendPlaintext(socket, FRAME.substring(prefixLength));
      receivedFrames.acquire(2);
      client.writeInbound(Unpooled.wrappedBuffer(finalBytes));

      assertThat(handler.sslCloseFuture().isSuccess()).isEqualTo(expectsCloseNotify);
    }
  }

  private Address startListener(TlsPolicy policy, boolean resetsOnExit) throws Exception {
    Address address = RpcOverSocketsTest.findFreeAddress();
    Environment environment = host.createEnvironment("server");
    var task =
        new FutureTask<>(() ->
            environment
                .network()
                .withTls(policy)
                .listen(
                    address,
                    connection -> new OutputCloser(connection, resetsOnExit, receivedFrames)));
    environment.eventLoop().execute(task);
    task.get();
    return address;
  }

  private void sendPlaintext(Socket socket, String hexDigits) throws IOException {
    client.writeOutbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hexDigits)));
    sendCiphertext(socket);
  }

  private void sendCiphertext(Socket socket) throws IOException {
    while (client.outboundMessages().poll() instanceof ByteBuf message) {
      message.readBytes(socket.getOutputStream(), message.readableBytes()).release();
    }
  }
}
