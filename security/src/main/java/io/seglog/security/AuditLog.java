package io.seglog.security;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessChange;
import io.seglog.runtime.Address;
import io.seglog.security.policy.AccessChanges;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one line for each administrative change of one client.
 *
 * @param principalName null if security is off
 */
public record AuditLog(@Nullable String principalName, Address client, String protocol) {
  public static final String SUCCESS = "OK";

  private static final Logger LOG = LoggerFactory.getLogger("io.seglog.audit");
  private static final int MAX_FIELD_LENGTH = 2000;

  /** {@code resource} and {@code details} may be a user's text, and must have no secret. */
  public void logChange(String action, String resource, String details, String outcome) {
    LOG.info(
        "audit principal={} client={} protocol={} action={} resource={} details={} outcome={}",
        principalName == null ? "-" : quoteField(principalName),
        client,
        protocol,
        action,
        quoteField(resource),
        quoteField(details),
        outcome);
  }

  public void logAccessChange(AccessChange change, Result<Boolean> result) {
    logChange(
        "change-access",
        change.getName(),
        AccessChanges.formatChange(change),
        result.isFailure()
            ? result.getFailure().getCode().name()
            : result.getValue() ? SUCCESS : "UNCHANGED");
  }

  private static String quoteField(String text) {
    String prefix =
        text.length() > MAX_FIELD_LENGTH ? text.substring(0, MAX_FIELD_LENGTH) + "..." : text;
    return '"' + TextFormat.escapeBytes(ByteString.copyFromUtf8(prefix)) + '"';
  }
}
