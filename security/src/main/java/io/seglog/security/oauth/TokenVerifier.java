package io.seglog.security.oauth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Clock;
import io.seglog.runtime.config.Settings;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Checks the signature and the claims of a JSON Web Token (RFC 7519). No failure quotes the token,
 * or an exception of the library, which might.
 */
public final class TokenVerifier {
  /** Keeps a session's end within the range of a time in nanoseconds, also for clients. */
  private static final Duration MAX_LIFETIME = Duration.ofDays(365);

  private static final List<JWSAlgorithm> ALGORITHMS =
      List.of(
          JWSAlgorithm.RS256,
          JWSAlgorithm.RS384,
          JWSAlgorithm.RS512,
          JWSAlgorithm.PS256,
          JWSAlgorithm.PS384,
          JWSAlgorithm.PS512,
          JWSAlgorithm.ES256,
          JWSAlgorithm.ES384,
          JWSAlgorithm.ES512);

  /**
   * A valid token.
   *
   * @param subject the value of the principal claim
   * @param lifetime the time until the token is refused, which includes {@code clockSkew}
   * @param isKeyListed whether the current keys still include the one that signed it
   */
  public record Token(
      String subject, Duration lifetime, Duration clockSkew, BooleanSupplier isKeyListed) {}

  private final JwksCache cache;
  private final Clock clock;
  private final String issuer;
  private final String audience;
  private final String principalClaim;
  private final Duration clockSkew;

  public TokenVerifier(Settings settings, JwksCache cache, Clock clock) {
    this.cache = cache;
    this.clock = clock;
    issuer = settings.getValue(OAuthSettings.ISSUER);
    audience = settings.getValue(OAuthSettings.AUDIENCE);
    principalClaim = settings.getValue(OAuthSettings.PRINCIPAL_CLAIM);
    clockSkew = Duration.ofNanos(settings.getValue(OAuthSettings.CLOCK_SKEW));
  }

  /**
   * Verifies {@code text} on {@code worker}. A token with an unknown key waits for a refresh, and
   * fails with {@code OVERLOADED} if the source is down, because it may be valid.
   */
  public void verifyToken(String text, Executor worker, Consumer<Result<Token>> callback) {
    verifyToken(text, clock.getNanoTime(), worker, callback);
  }

  private void verifyToken(
      String text, long arrivalNanos, Executor worker, Consumer<Result<Token>> callback) {
    worker.execute(() -> {
      JwksCache.Snapshot snapshot = cache.getSnapshot();
      Result<Token> result = checkToken(text, snapshot.keys());
      if (!result.hasErrorCode(ErrorCode.OVERLOADED)) {
        callback.accept(result);
      } else if (snapshot.refreshStartNanos() - arrivalNanos >= 0) {
        callback.accept(
            snapshot.isStale()
                ? result
                : refuseToken("is not signed by a key of " + OAuthSettings.JWKS.key()));
      } else if (!cache.tryAwaitRefresh(() -> verifyToken(text, arrivalNanos, worker, callback))) {
        callback.accept(result);
      }
    });
  }

  /** Fails with {@code OVERLOADED} if newer keys might accept the token. */
  private Result<Token> checkToken(String text, List<JWK> keys) {
    try {
      SignedJWT token = SignedJWT.parse(text);
      JWSAlgorithm algorithm = token.getHeader().getAlgorithm();
      if (!ALGORITHMS.contains(algorithm)) {
        return refuseToken("has an algorithm that is not one of " + ALGORITHMS);
      }
      // JWKMatcher.forJWSHeader would also need the header's x5t#S256, which a key may omit.
      JWKMatcher matcher =
          new JWKMatcher.Builder()
              .keyType(KeyType.forAlgorithm(algorithm))
              .keyID(token.getHeader().getKeyID())
              .algorithms(algorithm, null)
              .build();
      List<JWK> candidates = keys.stream().filter(matcher::matches).toList();
      for (JWK key : candidates) {
        if (isSignedBy(token, key)) {
          return checkClaims(token, key);
        }
      }
      return candidates.isEmpty() || token.getHeader().getKeyID() == null
          ? Result.ofFailure(
              ErrorCode.OVERLOADED,
              "the token's key is unknown, and " + OAuthSettings.JWKS.key() + " is not refreshed")
          : refuseToken("has a wrong signature");
    } catch (ParseException | RuntimeException e) {
      return refuseToken("is not a signed JSON Web Token");
    }
  }

  private static boolean isSignedBy(SignedJWT token, JWK key) {
    try {
      return token.verify(
          key instanceof RSAKey rsaKey
              ? new RSASSAVerifier(rsaKey)
              : new ECDSAVerifier(key.toECKey()));
    } catch (JOSEException e) {
      // The key is on another curve than the token's algorithm.
      return false;
    }
  }

  private Result<Token> checkClaims(SignedJWT token, JWK key) throws ParseException {
    JWTClaimsSet claims = token.getJWTClaimsSet();
    if (!issuer.equals(claims.getIssuer())) {
      return refuseToken("has an iss claim that differs from " + OAuthSettings.ISSUER.key());
    }
    if (!claims.getAudience().contains(audience)) {
      return refuseToken("has no aud claim with " + OAuthSettings.AUDIENCE.key());
    }
    // The library's conversion of these seconds to milliseconds overflows.
    Map<String, Object> payload = token.getPayload().toJSONObject();
    if (!(payload.get("exp") instanceof Number expirySeconds)) {
      return refuseToken("has no exp claim");
    }
    Instant now = Instant.ofEpochMilli(clock.getEpochMillis());
    Duration lifetime = Duration.between(now, convertTime(expirySeconds)).plus(clockSkew);
    if (!lifetime.isPositive()) {
      return refuseToken("has expired; the broker's time is " + now);
    }
    if (payload.get("nbf") instanceof Number startSeconds
        && convertTime(startSeconds).isAfter(now.plus(clockSkew))) {
      return refuseToken("is not valid yet; the broker's time is " + now);
    }
    if (!(claims.getClaim(principalClaim) instanceof String subject)) {
      return refuseToken("has no " + principalClaim + " claim that is a string");
    }
    return Result.ofValue(
        new Token(
            subject,
            lifetime.compareTo(MAX_LIFETIME) < 0 ? lifetime : MAX_LIFETIME,
            clockSkew,
            () -> cache.getSnapshot().keys().stream().anyMatch(other -> isSameKey(key, other))));
  }

  private static Instant convertTime(Number epochSeconds) {
    // The cast saturates.
    return Instant.ofEpochMilli((long) (epochSeconds.doubleValue() * 1000));
  }

  /** Compares only the key material, because a provider may change a key's attributes. */
  private static boolean isSameKey(JWK first, JWK second) {
    return first.getRequiredParams().equals(second.getRequiredParams());
  }

  private static Result<Token> refuseToken(String predicate) {
    return Result.ofFailure(ErrorCode.AUTHENTICATION_FAILED, "the token " + predicate);
  }
}
