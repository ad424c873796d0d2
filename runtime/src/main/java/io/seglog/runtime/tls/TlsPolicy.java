package io.seglog.runtime.tls;

import io.netty.handler.ssl.SslContext;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The TLS configuration of a network. It is read for each new connection, so it may change. */
public interface TlsPolicy {
  SslContext getClientContext();

  default SslContext getServerContext() {
    throw new UnsupportedOperationException("this process accepts no connections");
  }

  /** Returns why a server with a trusted certificate for its host name is refused, or null. */
  default @Nullable String checkServer(X509Certificate certificate) {
    return null;
  }

  /**
   * Runs {@code closeConnection}, on any thread, once {@code chain}, which a server presented in
   * its handshake, is no longer accepted. Cancel the result when the connection closes.
   */
  default Cancellable watchServer(List<X509Certificate> chain, Runnable closeConnection) {
    return Cancellable.NONE;
  }

  default void onHandshakeFailure(Address peer, String reason) {}
}
