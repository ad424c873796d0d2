package io.seglog.security;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.AccessLimit;
import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.RateLimiter;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.StoredPolicy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The rate limiters that the connections of one Kafka client id share on this broker. */
public final class ClientLimiters {
  /** Clients choose their ids. An evicted limiter still limits the connections that hold it. */
  private static final int MAX_LIMITER_COUNT = 4096;

  /** Holds only a hash of the client id, which can have 32 KiB. */
  private record LimiterKey(String principalName, long clientIdHash, String quotaKey, long rate) {}

  private final StoredPolicy policy;
  private final Clock clock;
  private final SequencedMap<LimiterKey, RateLimiter> limitersByKey = new LinkedHashMap<>();

  public ClientLimiters(StoredPolicy policy, Clock clock) {
    this.policy = policy;
    this.clock = clock;
  }

  long getPolicyVersion() {
    return policy.getState().getVersion();
  }

  /**
   * Returns the limiter of the most specific quota in Kafka's order, or null if that is the
   * principal's own or there is none.
   */
  @Nullable RateLimiter findLimiter(@Nullable Principal principal, String clientId, String key) {
    if (principal != null) {
      String name = principal.getName();
      for (String scope : AccessRules.listQuotaScopes(name)) {
        Optional<AccessLimit> limit =
            findLimit(scope, clientId, key).or(() -> findLimit(scope, AccessRules.WILDCARD, key));
        if (limit.isPresent()) {
          return getLimiter(name, clientId, limit.get());
        }
        if (principal.hasLimit(scope, key)) {
          return null;
        }
      }
    }
    for (String id : List.of(clientId, AccessRules.WILDCARD)) {
      Optional<AccessLimit> limit = findLimit(AccessChanges.CLIENT_PREFIX + id, id, key);
      if (limit.isPresent()) {
        return getLimiter("", clientId, limit.get());
      }
    }
    return null;
  }

  private Optional<AccessLimit> findLimit(String documentName, String clientId, String key) {
    return policy.getDocument(documentName).getLimitsList().stream()
        .filter(limit ->
            !clientId.isEmpty()
                && limit.getClientId().equals(clientId)
                && limit.getKey().equals(key))
        .findFirst();
  }

  private synchronized RateLimiter getLimiter(
      String principalName, String clientId, AccessLimit limit) {
    long clientIdHash =
        clientId.chars().asLongStream().reduce(0, (hash, next) -> Hashes.mixBits(hash + next));
    var key = new LimiterKey(principalName, clientIdHash, limit.getKey(), limit.getValue());
    RateLimiter limiter = limitersByKey.get(key);
    if (limiter == null) {
      limiter = new RateLimiter(clock, (double) limit.getValue(), ByteQuota.BURST_NANOS);
    }
    limitersByKey.putLast(key, limiter);
    if (limitersByKey.size() > MAX_LIMITER_COUNT) {
      limitersByKey.pollFirstEntry();
    }
    return limiter;
  }
}
