package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import io.seglog.runtime.Address;
import io.seglog.runtime.tls.TlsPolicy;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TlsReceiveBufferTest {
  private static final int READ_BYTES = 256 << 10;

  private final EmbeddedChannel server = new EmbeddedChannel();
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

    @Override
    public void onHandshakeFailure(Address peer, String reason) {
      throw new AssertionError(reason);
    }
  }

  @BeforeEach
  @SuppressWarnings("deprecation") // Its replacement needs another library.
  void completeHandshake() throws Exception {
    var identity = new SelfSignedCertificate("localhost");
    var policy =
        new Policy(
            SslContextBuilder.forServer(identity.key(), identity.cert()).build(),
            SslContextBuilder.forClient().trustManager(identity.cert()).build());
    identity.delete();
    new TlsHandshaker(policy, server.eventLoop())
        .secureAcceptedChannel(server, new Address("localhost", 1));
    SslHandler clientHandler = policy.clientContext().newHandler(client.alloc(), "localhost", 1);
    client.pipeline().addLast(clientHandler);
    for (int round = 0; round < 3; round++) {
      server.writeInbound(removeBytes(client.outboundMessages()));
      client.writeInbound(removeBytes(server.outboundMessages()));
    }
    assertThat(clientHandler.handshakeFuture().isSuccess()).isTrue();
  }

  @AfterEach
  void closeChannels() {
    server.finishAndReleaseAll();
    client.finishAndReleaseAll();
  }

  @Test
  void releasesReceiveBufferThatEndsWithinRecord() {
    byte[] plaintext = new byte[3 * READ_BYTES];
    new Random(1).nextBytes(plaintext);
    client.writeOutbound(Unpooled.wrappedBuffer(plaintext));
    ByteBuf ciphertext = removeBytes(client.outboundMessages());

    while (ciphertext.isReadable()) {
      ByteBuf receiveBuffer =
          Unpooled.buffer(READ_BYTES)
              .writeBytes(ciphertext, Math.min(READ_BYTES, ciphertext.readableBytes()));
      server.writeInbound(receiveBuffer);
      assertThat(receiveBuffer.refCnt()).as("the receive buffer's reference count").isZero();
    }

    assertThat(ByteBufUtil.getBytes(removeBytes(server.inboundMessages()))).isEqualTo(plaintext);
  }

  private static ByteBuf removeBytes(Queue<Object> messages) {
    ByteBuf bytes = Unpooled.buffer();
    while (messages.poll() instanceof ByteBuf message) {
      bytes.writeBytes(message);
      message.release();
    }
    return bytes;
  }
}
