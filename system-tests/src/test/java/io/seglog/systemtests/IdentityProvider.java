package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** Signs tokens, and serves their keys over HTTPS on loopback with the brokers' certificate. */
final class IdentityProvider implements AutoCloseable {
  final List<JWK> publishedKeys = new CopyOnWriteArrayList<>();
  final SSLContext tlsContext;
  volatile int httpStatus = 200;
  private final HttpsServer server;

  IdentityProvider(SecurityFiles files) throws IOException {
    Map<String, String> tlsConfig =
        Map.of(
            SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG,
            "PEM",
            SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG,
            files.getFile("ca.pem").toString(),
            SslConfigs.SSL_KEYSTORE_TYPE_CONFIG,
            "PEM",
            SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG,
            files.getFile("broker.pem").toString());
    try (var factory = new DefaultSslEngineFactory()) {
      factory.configure(
          new AbstractConfig(new ConfigDef().withClientSslSupport(), tlsConfig, false).values());
      tlsContext = factory.sslContext();
    }
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
    server.createContext("/keys", this::sendKeys);
    server.start();
  }

  Map<String, String> getBrokerSettings() {
    return Map.of(
        "security.oauth.jwks", "https://127.0.0.1:" + server.getAddress().getPort() + "/keys",
        "security.oauth.jwks.ca", "ca.pem",
        "security.oauth.jwks.refresh.interval", "1s",
        "security.oauth.issuer", "idp",
        "security.oauth.audience", "seglog",
        "security.oauth.clock.skew", "2s");
  }

  ECKey publishKey() throws JOSEException {
    ECKey key = new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
    publishedKeys.add(key);
    return key;
  }

  static String signToken(ECKey key, String subject, Duration lifetime, int paddingLength) {
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer("idp")
                .audience("seglog")
                .subject(subject)
                .claim("exp", Instant.now().plus(lifetime).getEpochSecond())
                .claim("padding", "x".repeat(paddingLength))
                .build());
    try {
      token.sign(new ECDSASigner(key));
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
    return token.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void sendKeys(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = new JWKSet(List.copyOf(publishedKeys)).toString().getBytes(UTF_8);
      exchange.sendResponseHeaders(httpStatus, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
