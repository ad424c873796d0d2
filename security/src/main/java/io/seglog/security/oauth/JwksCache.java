package io.seglog.security.oauth;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.seglog.protocol.Failures;
import io.seglog.runtime.Clock;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last valid keys of {@code security.oauth.jwks}. One thread polls; any may read. */
public final class JwksCache {
  private static final Logger LOG = LoggerFactory.getLogger(JwksCache.class);
  private static final long FILE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_RSA_KEY_BITS = 2048;
  private static final List<String> SIGNATURE_OPERATIONS = List.of("sign", "verify");
  static final int MAX_WAITER_COUNT = 1024;

  /** Bounds the load that tokens with invented key ids put on the source. */
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * The keys after a refresh.
   *
   * @param refreshStartNanos when the last completed refresh started
   * @param isStale whether it failed, so that {@code keys} are older, or found no usable key
   */
  record Snapshot(List<JWK> keys, long refreshStartNanos, boolean isStale) {}

  private final JwksSource source;
  private final String description;
  private final long refreshIntervalNanos;
  private final Clock clock;
  private final List<Runnable> waiters = new ArrayList<>();
  private volatile Snapshot snapshot;
  private String loggedFailure = "";
  private boolean readsFile;

  JwksCache(JwksSource source, String location, long refreshIntervalNanos, Clock clock) {
    this.source = source;
    this.refreshIntervalNanos = refreshIntervalNanos;
    this.clock = clock;
    description = OAuthSettings.JWKS.key() + "=" + location;
    snapshot = new Snapshot(List.of(), clock.getNanoTime() - MIN_REFRESH_INTERVAL_NANOS, true);
  }

  /**
   * Reads a file now, and fails if it is invalid. A URL is left to the first poll, so that an
   * outage of the identity provider stops no broker from starting.
   */
  public static JwksCache fromSettings(
      Settings settings, Path directory, Clock clock, Metrics metrics) throws IOException {
    String location = settings.getValue(OAuthSettings.JWKS);
    JwksCache cache;
    if (OAuthSettings.isUrl(location)) {
      String authorities = settings.getValue(OAuthSettings.JWKS_AUTHORITIES);
      JwksSource source =
          JwksSource.fromUrl(
              URI.create(location), authorities.isEmpty() ? null : directory.resolve(authorities));
      cache =
          new JwksCache(source, location, settings.getValue(OAuthSettings.REFRESH_INTERVAL), clock);
    } else {
      Path file = directory.resolve(location);
      cache = new JwksCache(JwksSource.fromFile(file), file.toString(), FILE_INTERVAL_NANOS, clock);
      cache.readsFile = true;
      cache.snapshot =
          new Snapshot(cache.requireKeys(cache.loadKeys()), clock.getNanoTime(), false);
    }
    metrics.registerGauge(
        "security_jwks_stale",
        "1 unless the last refresh of the keys that sign tokens succeeded.",
        () -> cache.snapshot.isStale ? 1 : 0);
    return cache;
  }

  /** Refreshes the keys if that is due, which blocks, and returns whether they have changed. */
  public boolean pollSource() {
    Snapshot previous = snapshot;
    long startNanos = clock.getNanoTime();
    long ageNanos = startNanos - previous.refreshStartNanos;
    if (ageNanos < refreshIntervalNanos
        && (ageNanos < MIN_REFRESH_INTERVAL_NANOS || !(previous.isStale || hasWaiters()))) {
      return false;
    }
    List<JWK> keys = previous.keys;
    try {
      // A set without a usable key replaces the previous one too, which revokes the last key.
      keys = loadKeys();
      snapshot = new Snapshot(requireKeys(keys), startNanos, false);
      if (previous.isStale || !snapshot.keys.equals(previous.keys)) {
        LOG.info("loaded {} keys from {}", snapshot.keys.size(), description);
      }
      loggedFailure = "";
    } catch (IOException e) {
      snapshot = new Snapshot(keys, startNanos, true);
      if (!loggedFailure.equals(e.toString())) {
        loggedFailure = e.toString();
        LOG.error("continuing with {} keys: {}", keys.size(), e.getMessage());
      }
    }
    takeWaiters().forEach(Runnable::run);
    return !snapshot.keys.equals(previous.keys);
  }

  public boolean hasInvalidFile() {
    return readsFile && snapshot.isStale;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  /**
   * Requests an early refresh, and runs {@code waiter} on the polling thread after the next one.
   * Returns false instead if too many wait.
   */
  synchronized boolean tryAwaitRefresh(Runnable waiter) {
    return waiters.size() < MAX_WAITER_COUNT && waiters.add(waiter);
  }

  private synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized List<Runnable> takeWaiters() {
    List<Runnable> taken = List.copyOf(waiters);
    waiters.clear();
    return taken;
  }

  private List<JWK> loadKeys() throws IOException {
    try {
      List<Object> entries =
          JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(source.readText()), "keys");
      if (!entries.isEmpty() && entries.stream().noneMatch(Map.class::isInstance)) {
        throw new ParseException("keys has no JSON object", 0);
      }
      return entries.stream().flatMap(entry -> parseSigningKey(entry).stream()).toList();
    } catch (IOException e) {
      throw new IOException("cannot read " + description + ": " + e, e);
    } catch (ParseException | RuntimeException e) {
      throw new IOException(
          description + " is not a JSON Web Key Set: " + Failures.quoteText(e.toString()), e);
    }
  }

  private List<JWK> requireKeys(List<JWK> keys) throws IOException {
    if (keys.isEmpty()) {
      throw new IOException(
          "%s has no EC signing key, and no RSA signing key of at least %d bits"
              .formatted(description, MIN_RSA_KEY_BITS));
    }
    return keys;
  }

  /** RFC 7517 has an unsupported entry ignored, so that it keeps no removed key valid. */
  private static Optional<JWK> parseSigningKey(@Nullable Object entry) {
    var members = new HashMap<String, Object>();
    if (entry instanceof Map<?, ?> object) {
      object.forEach((name, value) -> members.put(String.valueOf(name), value));
    }
    try {
      // The library refuses the custom operations that the RFC permits.
      List<String> operations = JSONObjectUtils.getStringList(members, "key_ops");
      members.remove("key_ops");
      return operations != null && Collections.disjoint(operations, SIGNATURE_OPERATIONS)
          ? Optional.empty()
          : Optional.ofNullable(JWK.parse(members).toPublicJWK()).filter(JwksCache::isSigningKey);
    } catch (ParseException | RuntimeException _) {
      return Optional.empty();
    }
  }

  private static boolean isSigningKey(JWK key) {
    return (key.getKeyUse() == null || key.getKeyUse().equals(KeyUse.SIGNATURE))
        && (key instanceof ECKey || (key instanceof RSAKey && key.size() >= MIN_RSA_KEY_BITS));
  }
}
