package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.ECKey;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.system.SystemHost;
import io.seglog.security.oauth.JwksCache;
import io.seglog.security.policy.Users;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;
import org.apache.kafka.common.security.oauthbearer.internals.secured.BasicOAuthBearerToken;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SASL PLAIN and OAUTHBEARER on the Kafka listener. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaLoginTest {
  private static final Duration LONG_LIFETIME = Duration.ofHours(1);
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(4);

  private SecurityFiles files;
  private IdentityProvider provider;
  private ECKey key;
  private TestCluster cluster;
  private LocalBroker broker;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    files = new SecurityFiles(directory).createDirectory();
    files.addUser(
        "alice",
        "allow alice all topic alice",
        "allow * all topic listed",
        "allow oauth:team|1 all topic team",
        "allow oauth:team|2 all topic expiry",
        "allow oauth:js all topic kafkajs",
        "allow oauth:js read group kafkajs",
        "allow oauth:admin describe topic team");
    files.appendLines(
        "users.conf", Users.createEntry("sha512", PASSWORD).replaceAll(" SCRAM-SHA-256\\S+", ""));
    provider = new IdentityProvider(files);
    key = provider.publishKey();
    var settings = new HashMap<>(files.getBrokerSettings());
    settings.putAll(provider.getBrokerSettings());
    cluster = new TestCluster(3, settings);
    cluster.startCluster();
    broker = cluster.readState().brokers().getFirst();
    for (String topic : List.of("alice", "listed", "team", "expiry", "kafkajs")) {
      cluster.getAdmin().createTopic(topic, 1, Map.of()).join();
    }
  }

  @AfterAll
  void checkLogsAndStopCluster() {
    try (TestCluster _ = cluster;
        IdentityProvider _ = provider) {
      cluster.requireNoUnexpectedExit();
      // Each token starts with eyJ.
      assertThat(Path.of(broker.logFile())).content().doesNotContain("horse", "eyJ");
    }
  }

  @Test
  void javaClientAndKcatLogInWithPlain() throws Exception {
    try (var producer =
        createProducer(
            Map.of(
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=alice password=\"%s\";"
                    .formatted(PASSWORD)))) {
      producer.send(new ProducerRecord<>("alice", "java")).get();
    }
    var builder =
        new ProcessBuilder(
            "kcat",
            "-Cetalice",
            "-b" + cluster.readState().kafkaBootstrap(),
            "-Xsecurity.protocol=SASL_SSL",
            "-Xssl.ca.location=" + files.getFile("ca.pem"),
            "-Xsasl.mechanism=PLAIN",
            "-Xsasl.username=alice",
            "-Xsasl.password=" + PASSWORD);
    assertThat(Programs.runProgram(builder, "").requireSuccess()).isEqualTo("java\n");
  }

  @ParameterizedTest
  @CsvSource({
    "alice^alice^correct horse battery, ''",
    "^sha512^correct horse battery, ''",
    "admin^alice^correct horse battery, the authorization id differs from the user name",
    "^alice^wrong horse, the user name or password is wrong",
    "^nobody^correct horse battery, the user name or password is wrong",
    "alice^correct horse battery, the PLAIN message is invalid"
  })
  void checksPlainMessage(String message, String expectedError) throws IOException {
    try (var client = new RawClient()) {
      client.requireOutcome(client.logIn("PLAIN", message.replace('^', '\0')), expectedError);
    }
  }

  @Test
  void refusesReservedScramAttribute() throws IOException {
    try (var client = new RawClient()) {
      client.requireOutcome(client.logIn("SCRAM-SHA-256", "n,,n=alice,r=nonce,m=1"), "is invalid");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "team|1, 11000, ''",
    "team|1, 13000, the limit is 16384",
    "alice, 0, no rule for the token's principal oauth:alice",
    "*, 0, must have 1 to 255 characters",
    "'', 0, must have 1 to 255 characters"
  })
  void checksSubjectAndSizeOfToken(String subject, int paddingLength, String expectedError)
      throws IOException {
    try (var client = new RawClient()) {
      client.requireOutcome(
          client.sendToken(IdentityProvider.signToken(key, subject, LONG_LIFETIME, paddingLength)),
          expectedError);
    }
  }

  @Test
  void grantsTokenNoRuleOfUserOrOfAllUsers() {
    try (var producer = createTokenProducer("admin")) {
      assertThatThrownBy(producer.send(new ProducerRecord<>("listed", "value"))::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void javaClientReauthenticatesWithoutReconnecting() throws Exception {
    try (var producer = createTokenProducer("team|1")) {
      long endNanos = System.nanoTime() + SHORT_LIFETIME.multipliedBy(2).toNanos();
      for (long offset = 0; System.nanoTime() < endNanos; offset++) {
        assertThat(producer.send(new ProducerRecord<>("team", "value")).get().offset())
            .isEqualTo(offset);
      }
      var valuesByName = new HashMap<String, Object>();
      producer
          .metrics()
          .forEach((name, metric) -> valuesByName.put(name.name(), metric.metricValue()));
      assertThat(valuesByName)
          .containsEntry("failed-reauthentication-total", 0.0)
          .containsEntry("record-retry-total", 0.0)
          .doesNotContainEntry("successful-reauthentication-total", 0.0)
          .containsKey("successful-reauthentication-total");
    }
  }

  @Test
  void endsSessionAtExpiryUnlessSamePrincipalReauthenticates() throws Exception {
    try (var expired = new RawClient();
        var renewed = new RawClient();
        var changed = new RawClient()) {
      for (RawClient client : List.of(expired, renewed, changed)) {
        String token = IdentityProvider.signToken(key, "team|1", SHORT_LIFETIME, 0);
        assertThat(client.sendToken(token).sessionLifetimeMs()).isBetween(1L, 4000L);
      }
      Thread.sleep(SHORT_LIFETIME.plusSeconds(2));

      assertThat(expired.isServed()).isFalse();
      renewed.requireOutcome(renewed.sendToken(signLongToken(key, "team|1")), "");
      changed.requireOutcome(
          changed.sendToken(signLongToken(key, "admin")), "cannot change the principal");
    }
  }

  @Test
  void closesConnectionIfWaitingFetchGetsRecordsAfterExpiry() throws Exception {
    var partition = new FetchPartition().setPartitionMaxBytes(1024).setFetchOffset(1);
    var fetch =
        new FetchRequestData()
            .setMaxWaitMs(20_000)
            .setMinBytes(1)
            .setTopics(
                List.of(new FetchTopic().setTopic("expiry").setPartitions(List.of(partition))));
    try (var producer = createTokenProducer("team|2");
        var expired = new RawClient();
        var valid = new RawClient()) {
      producer.send(new ProducerRecord<>("expiry", "before")).get();
      expired.requireOutcome(
          expired.sendToken(IdentityProvider.signToken(key, "team|2", SHORT_LIFETIME, 0)), "");
      valid.requireOutcome(valid.sendToken(signLongToken(key, "team|2")), "");
      RequestHeader header = expired.sendRequest(fetch, (short) 4);
      valid.sendRequest(fetch, (short) 4);
      Thread.sleep(SHORT_LIFETIME.plusSeconds(2));
      producer.send(new ProducerRecord<>("expiry", "after")).get();

      var response = (FetchResponseData) valid.readResponse(header);
      assertThat(FetchResponse.recordsSize(response.responses().getFirst().partitions().getFirst()))
          .isPositive();
      assertThatThrownBy(() -> expired.readResponse(header))
          .isInstanceOfAny(EOFException.class, SocketException.class);
    }
  }

  @Test
  void kafkaJsRenewsTokensThroughGatewayWithinItsRules() {
    var builder =
        new ProcessBuilder(
            "node",
            Programs.HOME.resolve("system-tests/src/test/clients/kafkajs_token.cjs").toString(),
            cluster.readState().kafkaBootstrap(),
            files.getFile("ca.pem").toString());
    builder.environment().put("NODE_PATH", Programs.HOME.resolve(".tools/node_modules").toString());
    assertThat(Programs.runProgram(builder, key.toJSONString()).requireSuccess().lines())
        .containsExactly(
            "consumed: 0,1,2,3,4,5,6,7",
            "errors: 0",
            "other topic: TOPIC_AUTHORIZATION_FAILED",
            "other issuer: KafkaJSSASLAuthenticationError");
  }

  @Test
  void followsRotationAndSurvivesOutageOfKeySource() throws Exception {
    ECKey newKey = provider.publishKey();
    try (var client = new RawClient();
        var laterClient = new RawClient()) {
      client.requireOutcome(client.sendToken(signLongToken(newKey, "team|1")), "");
      provider.httpStatus = 503;
      try {
        TestCluster.waitUntil(
            "the keys are stale", () -> files.readMetric(broker, "security_jwks_stale") == 1);
        assertThat(Programs.HOME.resolve("distribution/config/alerts.yml"))
            .content()
            .contains("expr: seglog_security_jwks_stale == 1");
        laterClient.requireOutcome(laterClient.sendToken(signLongToken(key, "team|1")), "");
        try (var deferredClient = new RawClient()) {
          String token = signLongToken(provider.publishKey(), "team|1");
          assertThatThrownBy(() -> deferredClient.sendToken(token))
              .isInstanceOf(EOFException.class);
        }
      } finally {
        provider.httpStatus = 200;
      }
      assertThat(Path.of(broker.logFile())).content().contains("the HTTP status is 503");

      provider.publishedKeys.remove(newKey);
      TestCluster.waitUntil("the session of the removed key ends", () -> !client.isServed());
      assertThat(laterClient.isServed()).isTrue();
    }
  }

  @Test
  void downloadsKeysOnlyFromTrustedServer(@TempDir Path directory) throws IOException {
    var foreignFiles = new SecurityFiles(directory).createDirectory();
    try (var host = new SystemHost(Throwable::printStackTrace)) {
      for (SecurityFiles trustedFiles : List.of(files, foreignFiles)) {
        JwksCache cache =
            JwksCache.fromSettings(
                new Settings(provider.getBrokerSettings()),
                trustedFiles.getFile(""),
                host.createEnvironment("test").clock(),
                new Metrics());
        assertThat(cache.pollSource()).isEqualTo(trustedFiles.equals(files));
      }
    }
  }

  private static String signLongToken(ECKey signingKey, String subject) {
    return IdentityProvider.signToken(signingKey, subject, LONG_LIFETIME, 0);
  }

  private KafkaProducer<String, String> createTokenProducer(String subject) {
    Supplier<String> tokens = () -> IdentityProvider.signToken(key, subject, SHORT_LIFETIME, 0);
    return createProducer(
        Map.of(
            "sasl.mechanism",
            "OAUTHBEARER",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required subject=\"%s\";"
                .formatted(subject),
            "sasl.login.callback.handler.class",
            TokenCallbackHandler.class,
            TokenCallbackHandler.SUPPLIER_KEY,
            tokens));
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> saslConfig) {
    var config = new HashMap<>(saslConfig);
    config.put("bootstrap.servers", cluster.readState().kafkaBootstrap());
    config.put("security.protocol", "SASL_SSL");
    config.put("ssl.truststore.type", "PEM");
    config.put("ssl.truststore.location", files.getFile("ca.pem").toString());
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  /** Gives Kafka's client the tokens of the supplier in its configuration. */
  public static final class TokenCallbackHandler implements AuthenticateCallbackHandler {
    static final String SUPPLIER_KEY = "token.supplier";

    private @Nullable Supplier<?> tokens;

    @Override
    public void configure(
        Map<String, ?> config, String mechanism, List<AppConfigurationEntry> entries) {
      tokens = (Supplier<?>) config.get(SUPPLIER_KEY);
    }

    @Override
    public void handle(Callback[] callbacks) {
      if (callbacks[0] instanceof OAuthBearerTokenCallback callback) {
        long nowMillis = System.currentTimeMillis();
        // The exp claim is rounded down, so the client must refresh up to a second earlier.
        long expiryMillis = nowMillis + SHORT_LIFETIME.minusSeconds(1).toMillis();
        callback.token(
            new BasicOAuthBearerToken(
                requireNonNull(tokens).get().toString(), Set.of(), expiryMillis, "-", nowMillis));
      }
    }

    @Override
    public void close() {}
  }

  /** One connection, which neither reauthenticates nor reconnects by itself. */
  private final class RawClient implements AutoCloseable {
    private final Socket socket;

    RawClient() throws IOException {
      int port = Integer.parseInt(broker.kafkaAddress().replaceAll(".*:", ""));
      socket =
          provider
              .tlsContext
              .getSocketFactory()
              .createSocket(InetAddress.getLoopbackAddress(), port);
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    }

    SaslAuthenticateResponseData sendToken(String token) throws IOException {
      return logIn("OAUTHBEARER", "n,,\1auth=Bearer " + token + "\1\1");
    }

    SaslAuthenticateResponseData logIn(String mechanism, String message) throws IOException {
      callApi(new SaslHandshakeRequestData().setMechanism(mechanism));
      return (SaslAuthenticateResponseData)
          callApi(new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(UTF_8)));
    }

    /** An empty {@code expectedError} stands for a success. */
    void requireOutcome(SaslAuthenticateResponseData response, String expectedError) {
      assertThat(response.errorMessage()).contains(expectedError);
      assertThat(Errors.forCode(response.errorCode()))
          .as(response.errorMessage())
          .isEqualTo(expectedError.isEmpty() ? Errors.NONE : Errors.SASL_AUTHENTICATION_FAILED);
      assertThat(isServed()).isEqualTo(expectedError.isEmpty());
    }

    boolean isServed() {
      try {
        callApi(new ListGroupsRequestData());
        return true;
      } catch (SocketTimeoutException e) {
        throw new AssertionError("the broker neither answered nor closed the connection", e);
      } catch (IOException e) {
        return false;
      }
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    private ApiMessage callApi(ApiMessage request) throws IOException {
      return readResponse(sendRequest(request, (short) 1));
    }

    private RequestHeader sendRequest(ApiMessage request, short version) throws IOException {
      var header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, "raw", 0);
      byte[] frame =
          Utils.toArray(
              RequestUtils.serialize(header.data(), header.headerVersion(), request, version));
      var output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(frame.length);
      output.write(frame);
      return header;
    }

    private ApiMessage readResponse(RequestHeader header) throws IOException {
      var input = new DataInputStream(socket.getInputStream());
      return AbstractResponse.parseResponse(
              ByteBuffer.wrap(input.readNBytes(input.readInt())), header)
          .data();
    }
  }
}
