package io.seglog.security;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.RateLimiter;
import io.seglog.runtime.metrics.Metrics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts refusals, and logs them at a bounded rate so that a peer cannot fill the log. */
final class SecurityEvents {
  private static final Logger LOG = LoggerFactory.getLogger(SecurityEvents.class);
  private static final int LOG_LINES_PER_SECOND = 1;
  private static final long LOG_BURST_NANOS = TimeUnit.SECONDS.toNanos(60);

  final LongAdder quotaDelays;
  final LongAdder quotaRefusals;
  final LongAdder revokedConnections;
  final LongAdder reloads;
  private final LongAdder authenticationFailures;
  private final LongAdder deferredLogins;
  private final LongAdder denials;
  private final RateLimiter logLimiter;

  SecurityEvents(Clock clock, Metrics metrics) {
    logLimiter = new RateLimiter(clock, LOG_LINES_PER_SECOND, LOG_BURST_NANOS);
    authenticationFailures =
        metrics.registerCounter(
            "security_authentication_failures",
            "Failed TLS handshakes, refused credentials and unsigned datagrams.");
    deferredLogins =
        metrics.registerCounter(
            "security_deferred_logins",
            "Logins closed unchecked, because too many waited or a token's key was unavailable.");
    denials = metrics.registerCounter("security_denials", "Requests that no access rule allows.");
    quotaDelays =
        metrics.registerCounter(
            "security_quota_delays", "Appends and reads that exceeded a byte quota.");
    quotaRefusals =
        metrics.registerCounter(
            "security_quota_refusals", "Connections and topic creations refused by a quota.");
    revokedConnections =
        metrics.registerCounter(
            "security_revoked_connections",
            "Connections closed because a credential or rule was removed.");
    reloads =
        metrics.registerCounter(
            "security_reloads", "Changes of the security directory that took effect.");
  }

  Failure reportAuthenticationFailure(Address peer, String reason) {
    authenticationFailures.increment();
    if (logLimiter.tryTakeToken() == 0) {
      LOG.warn("authentication with {} failed: {}", peer, reason);
    }
    return Failures.create(ErrorCode.AUTHENTICATION_FAILED, reason);
  }

  Failure reportDeferredLogin(Address peer, String reason) {
    deferredLogins.increment();
    if (logLimiter.tryTakeToken() == 0) {
      LOG.warn("closing the connection to {} without checking its login: {}", peer, reason);
    }
    return Failures.create(ErrorCode.OVERLOADED, reason);
  }

  Failure reportDenial(String message) {
    denials.increment();
    if (logLimiter.tryTakeToken() == 0) {
      LOG.info("denied a request: {}", message);
    }
    return Failures.create(ErrorCode.NOT_AUTHORIZED, message);
  }
}
