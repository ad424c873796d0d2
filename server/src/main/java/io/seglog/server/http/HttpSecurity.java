package io.seglog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.netty.buffer.ByteBufAllocator;
import io.seglog.protocol.Result;
import io.seglog.runtime.Address;
import io.seglog.runtime.tls.Certificates;
import io.seglog.security.Authenticator;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.Principal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** Adds TLS and authentication to the JDK's HTTP server. */
final class HttpSecurity {
  private static final Pattern BASIC_HEADER = Pattern.compile("(?i)Basic +(\\S+)");

  private HttpSecurity() {}

  static HttpServer createServer(InetSocketAddress address, BrokerSecurity security)
      throws IOException {
    var server = HttpsServer.create(address, 0);
    var context = new SSLContext(new CurrentContext(security), null, "TLS") {};
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters parameters) {
            parameters.setSSLParameters(context.createSSLEngine().getSSLParameters());
          }
        });
    return server;
  }

  /**
   * Uses the {@code Authorization} header if there is one, and otherwise the client's certificate.
   */
  static Result<Principal> authenticateRequest(HttpExchange exchange, BrokerSecurity security) {
    InetSocketAddress peer = exchange.getRemoteAddress();
    Authenticator authenticator =
        security.createAuthenticator(
            new Address(peer.getAddress().getHostAddress(), peer.getPort()),
            Certificates.getPeerChain(((HttpsExchange) exchange).getSSLSession()));
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    if (header == null) {
      return authenticator.authenticateCertificate().map(security::getPrincipal);
    }
    String[] nameAndPassword = decodeCredentials(header).split(":", 2);
    return authenticator
        .authenticatePassword(
            nameAndPassword[0], nameAndPassword.length == 2 ? nameAndPassword[1] : "")
        .map(security::getPrincipal);
  }

  /** Returns an empty string for a malformed header. */
  private static String decodeCredentials(String header) {
    Matcher matcher = BASIC_HEADER.matcher(header);
    try {
      return matcher.matches()
          ? new String(Base64.getDecoder().decode(matcher.group(1)), UTF_8)
          : "";
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  /** The server keeps one context for life, so this one delegates to the latest certificates. */
  private static final class CurrentContext extends SSLContextSpi {
    private final BrokerSecurity security;

    CurrentContext(BrokerSecurity security) {
      this.security = security;
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return security.getHttpContext().newEngine(ByteBufAllocator.DEFAULT);
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return engineCreateSSLEngine();
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return security.getHttpContext().sessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return security.getClientContext().sessionContext();
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] authorities, SecureRandom random) {
      throw new UnsupportedOperationException("the context is already initialized");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      throw new UnsupportedOperationException("the context creates no client sockets");
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      throw new UnsupportedOperationException("the context creates no server sockets");
    }
  }
}
