package io.seglog.security;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.seglog.runtime.tls.Certificates;
import io.seglog.runtime.tls.HandshakeCheck;
import io.seglog.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * A broker's certificate and the authorities that it trusts.
 *
 * @param httpContext uses the JDK's provider, because its HTTP server stalls on other engines
 * @param brokerName the common name of this broker's certificate, which all brokers share
 */
record BrokerCertificates(
    SslContext serverContext,
    SslContext httpContext,
    SslContext clientContext,
    X509TrustManager trustManager,
    String brokerName) {
  /** The name that the JDK uses for the key exchanges of TLS 1.3. */
  private static final String ANY_KEY_EXCHANGE = "UNKNOWN";

  static BrokerCertificates readFrom(Path authorityFile, Path identityFile, String advertisedHost)
      throws IOException {
    List<X509Certificate> authorities = Certificates.readCertificates(authorityFile);
    TlsIdentity identity = TlsIdentity.readFrom(identityFile);
    String brokerName = getCommonName(identity.getChain().getFirst());
    if (brokerName.isEmpty()) {
      throw new IOException(
          "the certificate in " + identityFile + " must have exactly one common name");
    }
    try {
      X509TrustManager trustManager = createTrustManager(authorities);
      X509Certificate[] chain = identity.getChain().toArray(X509Certificate[]::new);
      trustManager.checkClientTrusted(chain, ANY_KEY_EXCHANGE);
      trustManager.checkServerTrusted(chain, ANY_KEY_EXCHANGE);
      SslContext serverContext =
          Certificates.createServerContext(
              authorities, identity, SslContext.defaultServerProvider());
      SslContext clientContext = Certificates.createClientContext(authorities, identity);
      requireUsableKey(identityFile, clientContext, serverContext);
      requireHostName(identityFile, clientContext, serverContext, advertisedHost);
      return new BrokerCertificates(
          serverContext,
          Certificates.createServerContext(authorities, identity, SslProvider.JDK),
          clientContext,
          trustManager,
          brokerName);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s must be valid for servers and clients, and be signed by an authority in %s: %s"
              .formatted(identityFile, authorityFile, e.getMessage()),
          e);
    }
  }

  /** Returns the subject's common name, or an empty string unless it has exactly one. */
  static String getCommonName(X509Certificate certificate) {
    try {
      List<Rdn> names =
          new LdapName(certificate.getSubjectX500Principal().getName())
              .getRdns().stream().filter(name -> name.getType().equals("CN")).toList();
      return names.size() == 1 && names.getFirst().getValue() instanceof String name ? name : "";
    } catch (InvalidNameException e) {
      return "";
    }
  }

  boolean isBroker(X509Certificate certificate) {
    return getCommonName(certificate).equals(brokerName);
  }

  boolean isTrustedBroker(List<X509Certificate> chain) {
    return !chain.isEmpty() && isTrusted(chain) && isBroker(chain.getFirst());
  }

  boolean isTrusted(List<X509Certificate> chain) {
    try {
      trustManager.checkClientTrusted(chain.toArray(X509Certificate[]::new), ANY_KEY_EXCHANGE);
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }

  private static void requireUsableKey(Path identityFile, SslContext client, SslContext server)
      throws IOException {
    try {
      HandshakeCheck.requireHandshake(client, server);
    } catch (SSLException e) {
      throw new IOException(
          "a TLS handshake with the key in %s fails; use an RSA, P-256 or P-384 key: %s"
              .formatted(identityFile, e.getMessage()),
          e);
    }
  }

  private static void requireHostName(
      Path identityFile, SslContext client, SslContext server, String advertisedHost)
      throws IOException {
    try {
      HandshakeCheck.requireHostName(client, server, advertisedHost);
    } catch (SSLException e) {
      throw new IOException(
          "the certificate in %s must have advertised.host=%s as a subject alternative name"
              .formatted(identityFile, advertisedHost),
          e);
    }
  }

  private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }
}
