package io.seglog.runtime.tls;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** Tries a TLS handshake in memory, because a provider loads keys that it cannot use in one. */
public final class HandshakeCheck {
  private static final int NO_PORT = -1;

  private HandshakeCheck() {}

  /** Throws unless {@code client} and {@code server} complete a handshake. Ignores host names. */
  public static void requireHandshake(SslContext client, SslContext server) throws SSLException {
    SslHandler clientHandler = client.newHandler(UnpooledByteBufAllocator.DEFAULT);
    SSLParameters parameters = clientHandler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("");
    clientHandler.engine().setSSLParameters(parameters);
    runHandshake(clientHandler, server);
  }

  /** Throws unless {@code client} accepts {@code server} when it connects to {@code hostName}. */
  public static void requireHostName(SslContext client, SslContext server, String hostName)
      throws SSLException {
    runHandshake(client.newHandler(UnpooledByteBufAllocator.DEFAULT, hostName, NO_PORT), server);
  }

  private static void runHandshake(SslHandler clientHandler, SslContext server)
      throws SSLException {
    SslHandler serverHandler = server.newHandler(UnpooledByteBufAllocator.DEFAULT);
    var clientChannel = new EmbeddedChannel(clientHandler);
    var serverChannel = new EmbeddedChannel(serverHandler);
    try {
      while (!clientChannel.outboundMessages().isEmpty()
          || !serverChannel.outboundMessages().isEmpty()) {
        transferMessages(clientChannel, serverChannel);
        transferMessages(serverChannel, clientChannel);
      }
      for (SslHandler handler : List.of(clientHandler, serverHandler)) {
        if (!handler.handshakeFuture().isSuccess()) {
          throw new SSLException("the handshake did not end", handler.handshakeFuture().cause());
        }
      }
    } catch (RuntimeException e) {
      throw new SSLException(e.getMessage(), e);
    } finally {
      for (EmbeddedChannel channel : List.of(clientChannel, serverChannel)) {
        // Removing the handler frees its engine, without the alert that closing would send.
        if (channel.pipeline().first() != null) {
          channel.pipeline().removeFirst();
        }
        channel.releaseOutbound();
      }
    }
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.<Object>readOutbound());
    }
  }
}
