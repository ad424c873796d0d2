package io.seglog.runtime.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.seglog.runtime.config.SettingsFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Reads X.509 certificates, and creates TLS contexts from them. */
public final class Certificates {
  private static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");
  private static final Pattern CERTIFICATE_BLOCK =
      Pattern.compile("-----BEGIN CERTIFICATE-----([^-]*)");

  private Certificates() {}

  /** Reads a PEM file with at least one certificate. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    return parseCertificates(SettingsFile.readText(file), file);
  }

  /**
   * Creates a context that verifies host names. Without {@code authorities}, it trusts the JDK's.
   */
  public static SslContext createClientContext(
      List<X509Certificate> authorities, @Nullable TlsIdentity identity) throws SSLException {
    var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (!authorities.isEmpty()) {
      builder.trustManager(authorities);
    }
    if (identity != null) {
      builder.keyManager(identity.getKey(), identity.getChain());
    }
    return buildContext(builder);
  }

  /** Creates a context that accepts a client with a trusted certificate or with none. */
  public static SslContext createServerContext(
      List<X509Certificate> authorities, TlsIdentity identity, SslProvider provider)
      throws SSLException {
    return buildContext(
        SslContextBuilder.forServer(identity.getKey(), identity.getChain())
            .trustManager(authorities)
            .clientAuth(ClientAuth.OPTIONAL)
            .sslProvider(provider));
  }

  /** Returns the chain that the peer presented, which may be empty. */
  public static List<X509Certificate> getPeerChain(SSLSession session) {
    try {
      return Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
    } catch (SSLPeerUnverifiedException e) {
      return List.of();
    }
  }

  static List<X509Certificate> parseCertificates(String text, Path file) throws IOException {
    var certificates = new ArrayList<X509Certificate>();
    Matcher block = CERTIFICATE_BLOCK.matcher(text);
    try {
      while (block.find()) {
        var encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)));
        certificates.add(
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded));
      }
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IOException(
          "certificate %d in %s is damaged".formatted(certificates.size() + 1, file), e);
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + " has no BEGIN CERTIFICATE block");
    }
    return List.copyOf(certificates);
  }

  /**
   * Uses BoringSSL if it is on the class path, and the JDK otherwise. Neither needs a release, so a
   * reload can drop a context that connections still use.
   */
  private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
    return builder.protocols(PROTOCOLS).build();
  }
}
