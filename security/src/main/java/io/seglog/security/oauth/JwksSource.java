package io.seglog.security.oauth;

import io.seglog.runtime.config.SettingsFile;
import io.seglog.runtime.tls.Certificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Provides the text of a JSON Web Key Set (RFC 7517). */
interface JwksSource {
  int MAX_SIZE_BYTES = 1 << 20;
  int DOWNLOAD_TIMEOUT_SECONDS = 10;

  /** Blocks. */
  String readText() throws IOException;

  static JwksSource fromFile(Path file) {
    return () -> {
      if (Files.size(file) > MAX_SIZE_BYTES) {
        throw new IOException("the file exceeds " + MAX_SIZE_BYTES + " bytes");
      }
      return SettingsFile.readText(file);
    };
  }

  /** Follows no redirect. Without {@code authorityFile}, trusts the JDK's authorities. */
  static JwksSource fromUrl(URI url, @Nullable Path authorityFile) throws IOException {
    // An invalid file must stop the start. Each download reads it again, so it can be replaced.
    var _ = createTlsContext(authorityFile);
    return () -> downloadText(url, createTlsContext(authorityFile));
  }

  private static String downloadText(URI url, SSLContext tlsContext) throws IOException {
    HttpClient client = HttpClient.newBuilder().sslContext(tlsContext).build();
    try {
      HttpResponse<String> response =
          client
              .sendAsync(
                  HttpRequest.newBuilder(url).build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(), MAX_SIZE_BYTES))
              .orTimeout(DOWNLOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .join();
      if (response.statusCode() != 200) {
        throw new IOException("the HTTP status is " + response.statusCode() + ", expected 200");
      }
      return response.body();
    } catch (CompletionException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      client.shutdownNow();
    }
  }

  private static SSLContext createTlsContext(@Nullable Path authorityFile) throws IOException {
    try {
      if (authorityFile == null) {
        return SSLContext.getDefault();
      }
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate certificate : Certificates.readCertificates(authorityFile)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the trusted authorities: " + e, e);
    }
  }
}
