package io.seglog.security;

import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.RateLimiter;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.Quota;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Selects the byte quotas of one Kafka connection, by its principal and its latest client id. */
public final class ConnectionQuotas {
  private final ClientLimiters limiters;
  private @Nullable Principal principal;
  private String clientId = "";
  private long resolvedVersion;
  private @Nullable AccessRules resolvedRules;
  private @Nullable RateLimiter writeLimiter;
  private @Nullable RateLimiter readLimiter;

  public ConnectionQuotas(ClientLimiters limiters) {
    this.limiters = limiters;
  }

  public void setPrincipal(Principal principal) {
    this.principal = principal;
    recordRequest(clientId);
  }

  /** Adopts the client id of a request, and the current policy. */
  public void recordRequest(String requestClientId) {
    long version = limiters.getPolicyVersion();
    AccessRules rules = principal == null ? null : principal.getRules();
    if (version != 0
        && (version != resolvedVersion
            || !Objects.equals(rules, resolvedRules)
            || !clientId.equals(requestClientId))) {
      resolvedRules = rules;
      clientId = requestClientId;
      resolvedVersion = version;
      writeLimiter = limiters.findLimiter(principal, clientId, Quota.WRITE_RATE);
      readLimiter = limiters.findLimiter(principal, clientId, Quota.READ_RATE);
    }
  }

  public boolean hasClientWriteLimit() {
    return writeLimiter != null;
  }

  public AppendGate openAppendGate(Environment environment, AppendGate.Source source) {
    return new AppendGate(
        environment,
        resumeListener ->
            principal != null
                ? principal.openWriteQuota(environment, () -> writeLimiter, resumeListener)
                : openClientQuota(
                    environment, () -> writeLimiter, ThrottleMeter.WRITE_QUOTA, resumeListener),
        source);
  }

  /** {@code resumeListener} never runs inline. */
  public ByteQuota openReadQuota(Environment environment, Runnable resumeListener) {
    return principal != null
        ? principal.openReadQuota(environment, () -> readLimiter, resumeListener)
        : openClientQuota(environment, () -> readLimiter, ThrottleMeter.READ_QUOTA, resumeListener);
  }

  private ByteQuota openClientQuota(
      Environment environment,
      Supplier<@Nullable RateLimiter> limiterSource,
      String quotaName,
      Runnable resumeListener) {
    ThrottleMeter meter = ThrottleMeter.ofClient(environment.metrics(), () -> clientId, quotaName);
    return new ByteQuota(environment, null, limiterSource, new LongAdder(), meter, resumeListener);
  }
}
