package io.seglog.security.oauth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Clock;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.security.oauth.TokenVerifier.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokenVerifierTest {
  private static final String CLAIMS = "{'iss':'idp','aud':'seglog','team':'a','exp':1100}";
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "security.oauth.jwks", "keys.json",
              "security.oauth.issuer", "idp",
              "security.oauth.audience", "seglog",
              "security.oauth.principal.claim", "team"));

  private long nowNanos;
  private final Clock clock =
      new Clock() {
        @Override
        public long getNanoTime() {
          return nowNanos;
        }

        @Override
        public long getEpochMillis() {
          return 1_000_000;
        }
      };
  private @Nullable String publishedText;
  private int readCount;
  private final JwksCache cache =
      new JwksCache(this::readPublishedText, "test", Duration.ofMinutes(5).toNanos(), clock);
  private final TokenVerifier verifier = new TokenVerifier(SETTINGS, cache, clock);
  private final List<Result<Token>> results = new ArrayList<>();
  private ECKey key;

  @BeforeEach
  void loadFirstKey() throws JOSEException {
    key = createKey("first");
    publishKeys(key);
    cache.pollSource();
  }

  /** The time is 1000 s, and the clock skew is 30 s. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "1100|1100|a for PT2M10S",
        "1100|971|a for PT1S",
        "1100|970|has expired",
        "1100|99999999999999|a for PT8760H",
        "1100|9223372036854775807|a for PT8760H",
        "1100|-2305843009213692852|has expired",
        "1100|1100,'nbf':9223372036854775807|is not valid yet",
        "1100|null|has no exp",
        "1100|'soon'|is not a signed",
        "1100|1100,'nbf':1030|a for PT2M10S",
        "1100|1100,'nbf':1031|is not valid yet",
        "'idp'|'idp/'|has an iss claim",
        "'iss'|'other'|has an iss claim",
        "'seglog'|['other','seglog']|a for PT2M10S",
        "'seglog'|'seglog2'|has no aud",
        "'aud'|'other'|has no aud",
        "'team'|'sub'|has no team claim",
        "'a'|['a']|has no team claim"
      })
  void checksClaims(String target, String replacement, String expectedText) throws JOSEException {
    assertThat(describeResult(signToken(key, CLAIMS.replace(target, replacement))))
        .contains(expectedText);
  }

  @Test
  void acceptsOnlyAsymmetricSignatureOfPublishedKey() throws JOSEException {
    RSAKey rsaKey = new RSAKeyGenerator(2048).keyID("rsa").generate();
    publishKeys(key, rsaKey);
    pollAfterSeconds(300);
    var rsaSigner = new RSASSASigner(rsaKey);
    var publicKeyAsSecret = new MACSigner(rsaKey.toPublicKey().getEncoded());
    String[] parts = signToken(key, CLAIMS).split("\\.", -1);

    assertThat(describeResult(signToken(JWSAlgorithm.RS256, "rsa", rsaSigner, CLAIMS)))
        .startsWith("a for");
    assertThat(describeResult(signToken(JWSAlgorithm.PS512, null, rsaSigner, CLAIMS)))
        .startsWith("a for");
    assertThat(describeResult(signToken(JWSAlgorithm.HS256, "rsa", publicKeyAsSecret, CLAIMS)))
        .contains("has an algorithm");
    assertThat(describeResult(encodeJson("{'alg':'none'}") + "." + parts[1] + "."))
        .contains("is not a signed");
    assertThat(describeResult(signToken(createKey("first"), CLAIMS))).contains("wrong signature");
    assertThat(
            describeResult(
                parts[0] + "." + encodeJson(CLAIMS.replace("'a'", "'b'")) + "." + parts[2]))
        .contains("wrong signature");
  }

  @Test
  void followsRotationWithOneRefreshForManyUnknownKeys() throws JOSEException {
    verifyToken(signToken(key, CLAIMS));
    Token firstToken = results.removeFirst().getValue();
    ECKey secondKey = createKey("second");
    publishKeys(secondKey);
    pollAfterSeconds(1);
    verifyToken(signToken(secondKey, CLAIMS));
    String foreignToken = signToken(createKey("foreign"), CLAIMS);
    for (int index = 0; index < JwksCache.MAX_WAITER_COUNT; index++) {
      verifyToken(foreignToken);
    }
    assertThat(results.removeFirst().hasErrorCode(ErrorCode.OVERLOADED)).isTrue();

    assertThat(pollAfterSeconds(3)).isFalse();
    assertThat(results).isEmpty();
    assertThat(firstToken.isKeyListed().getAsBoolean()).isTrue();
    assertThat(pollAfterSeconds(1)).isTrue();
    assertThat(results.removeFirst().isSuccess()).isTrue();
    assertThat(results)
        .hasSize(JwksCache.MAX_WAITER_COUNT - 1)
        .allMatch(result -> result.hasErrorCode(ErrorCode.AUTHENTICATION_FAILED));
    assertThat(firstToken.isKeyListed().getAsBoolean()).isFalse();
    pollAfterSeconds(299);
    assertThat(readCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({",", "<html>", "null", "'{\"keys\":[null]}'"})
  void keepsLastKeysWhileSourceFails(@Nullable String text) throws JOSEException {
    publishedText = text;
    assertThat(pollAfterSeconds(300)).isFalse();
    assertThat(cache.getSnapshot().isStale()).isTrue();
    assertThat(describeResult(signToken(key, CLAIMS))).startsWith("a for");

    pollAfterSeconds(1);
    verifyToken(signToken(createKey("second"), CLAIMS));
    pollAfterSeconds(4);
    assertThat(results.removeFirst().hasErrorCode(ErrorCode.OVERLOADED)).isTrue();

    publishKeys(key);
    pollAfterSeconds(5);
    assertThat(cache.getSnapshot().isStale()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty':'RSA','e':'AQAB'}",
        "{'kty':'EC','crv':'other','x':'AA','y':'AA'}",
        "{'kty':'oct','k':'AA','key_ops':['custom']}",
        "1"
      })
  void followsRotationBesideUnsupportedEntry(String entry) throws JOSEException {
    ECKey secondKey = createKey("second");
    String secondEntry =
        secondKey.toPublicJWK().toString().replace("{", "{'key_ops':['custom','verify'],");
    publishedText = "{'keys':[%s,%s]}".formatted(entry, secondEntry).replace('\'', '"');

    assertThat(pollAfterSeconds(300)).isTrue();
    assertThat(describeResult(signToken(secondKey, CLAIMS))).startsWith("a for");
    assertThat(describeResult(signToken(key, CLAIMS))).contains("is not signed by a key");
  }

  @Test
  void revokesLastKeyIfSetBecomesEmpty() throws JOSEException {
    verifyToken(signToken(key, CLAIMS));
    Token token = results.removeFirst().getValue();
    publishKeys();

    assertThat(pollAfterSeconds(300)).isTrue();
    assertThat(token.isKeyListed().getAsBoolean()).isFalse();
    assertThat(cache.getSnapshot().isStale()).isTrue();
    assertThat(describeResult(signToken(key, CLAIMS))).contains("key is unknown");

    publishKeys(key);
    pollAfterSeconds(5);
    assertThat(describeResult(signToken(key, CLAIMS))).startsWith("a for");
  }

  @Test
  void acceptsCertificateThumbprintThatKeyOmits() throws JOSEException {
    var token =
        new JWSObject(
            new JWSHeader.Builder(JWSAlgorithm.ES256)
                .keyID(key.getKeyID())
                .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]))
                .build(),
            new Payload(encodeJson(CLAIMS)));
    token.sign(new ECDSASigner(key));
    assertThat(describeResult(token.serialize())).startsWith("a for");
  }

  @Test
  void refusesOtherAlgorithmThanKeyNames() throws JOSEException {
    publishKeys(new ECKey.Builder(key).algorithm(JWSAlgorithm.ES384).build());
    pollAfterSeconds(300);
    assertThat(describeResult(signToken(key, CLAIMS))).contains("is not signed by a key");
  }

  @Test
  void startsOnlyWithFileThatHasSigningKey(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("keys.json");
    var metrics = new Metrics();
    List<JWK> unusableKeys =
        List.of(
            new OctetSequenceKeyGenerator(256).generate(),
            new RSAKeyGenerator(1024, true).generate(),
            new ECKeyGenerator(Curve.P_256).keyOperations(Set.of(KeyOperation.ENCRYPT)).generate(),
            new ECKeyGenerator(Curve.P_256).keyUse(KeyUse.ENCRYPTION).generate());
    Files.writeString(file, new JWKSet(unusableKeys).toString(false));
    assertThatThrownBy(() -> JwksCache.fromSettings(SETTINGS, directory, clock, metrics))
        .hasMessageContaining("keys.json has no EC signing key");

    Files.writeString(file, "\ufeff" + publishedText + "\r\n");
    JwksCache fileCache = JwksCache.fromSettings(SETTINGS, directory, clock, metrics);
    assertThat(metrics.getValue("security_jwks_stale")).isZero();
    Files.delete(file);
    nowNanos += Duration.ofSeconds(1).toNanos();
    fileCache.pollSource();
    assertThat(metrics.getValue("security_jwks_stale")).isOne();
    assertThat(fileCache.getSnapshot().keys()).hasSize(1);
  }

  @MethodSource("listSeedHeaders")
  @FuzzTest
  void refusesTokenWithAnyHeader(byte[] header) {
    String token = Base64URL.encode(header) + "." + encodeJson(CLAIMS) + "." + "A".repeat(86);
    assertThat(describeResult(token)).startsWith("the token");
    assertThat(describeResult(new String(header, UTF_8))).startsWith("the token");
  }

  @MethodSource("listSeedClaims")
  @FuzzTest
  void acceptsOrRefusesAnySignedClaims(byte[] claims) throws JOSEException {
    assertThat(describeResult(signToken(key, new String(claims, UTF_8))))
        .containsPattern("^the token| for PT\\d");
  }

  static Stream<byte[]> listSeedClaims() {
    return Stream.of(
            CLAIMS,
            CLAIMS.replace("1100", "1e400,'nbf':-9223372036854775808"),
            CLAIMS.replace("1100", "9223372036854775807"),
            CLAIMS.replace("'seglog'", "[null,1,'seglog']"),
            "null",
            "{'team':" + "[".repeat(8000))
        .map(claims -> claims.getBytes(UTF_8));
  }

  @MethodSource("listSeedKeySets")
  @FuzzTest
  void loadsOrRefusesAnyKeySet(byte[] keySet) throws JOSEException {
    publishedText = new String(keySet, UTF_8);
    pollAfterSeconds(300);

    assertThatCode(() -> verifyToken(signToken(key, CLAIMS))).doesNotThrowAnyException();
  }

  static Stream<byte[]> listSeedKeySets() throws JOSEException {
    return Stream.of(
            new JWKSet(createKey("first")).toString(),
            "{'keys':[{'kty':'RSA','kid':'first','n':'AQAB','e':'AQAB','x5c':['']}]}",
            "{'keys':[{'kty':'EC','kid':'first','crv':'P-256','x':'','y':''}]}",
            "{'keys':[null,1,{'kty':'oct','k':''}]}",
            "null",
            "{'keys':" + "[".repeat(12_000))
        .map(keySet -> keySet.replace('\'', '"').getBytes(UTF_8));
  }

  static Stream<byte[]> listSeedHeaders() {
    return Stream.of(
            "{'alg':'ES256','kid':'first'}",
            "{'alg':'ES512','kid':'first'}",
            "{'alg':'ES256','kid':1,'jwk':{},'x5c':[null]}",
            "{'alg':'ES256','crit':['b64'],'b64':false}",
            "{'alg':null}",
            "null",
            "{'alg':" + "[".repeat(12_000))
        .map(header -> header.replace('\'', '"').getBytes(UTF_8));
  }

  private String readPublishedText() throws IOException {
    readCount++;
    if (publishedText == null) {
      throw new IOException("the source is down");
    }
    return publishedText;
  }

  private void publishKeys(JWK... keys) {
    publishedText = new JWKSet(List.of(keys)).toString();
  }

  private boolean pollAfterSeconds(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
    return cache.pollSource();
  }

  private void verifyToken(String token) {
    verifier.verifyToken(token, Runnable::run, results::add);
  }

  private String describeResult(String token) {
    verifyToken(token);
    Result<Token> result = results.removeLast();
    return result.isSuccess()
        ? result.getValue().subject() + " for " + result.getValue().lifetime()
        : result.getFailure().getMessage();
  }

  private static ECKey createKey(String keyId) throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
  }

  private static Base64URL encodeJson(String json) {
    return Base64URL.encode(json.replace('\'', '"'));
  }

  private static String signToken(ECKey signingKey, String claims) throws JOSEException {
    return signToken(
        JWSAlgorithm.ES256, signingKey.getKeyID(), new ECDSASigner(signingKey), claims);
  }

  private static String signToken(
      JWSAlgorithm algorithm, @Nullable String keyId, JWSSigner signer, String claims)
      throws JOSEException {
    var token =
        new JWSObject(
            new JWSHeader.Builder(algorithm).keyID(keyId).build(), new Payload(encodeJson(claims)));
    token.sign(signer);
    return token.serialize();
  }
}
