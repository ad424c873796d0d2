package io.seglog.security;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A successful authentication.
 *
 * @param validity whether the current files and keys still accept the credential
 * @param expiry null unless the credential is a token
 */
public record Login(String principalName, BooleanSupplier validity, @Nullable Expiry expiry) {
  /**
   * The end of a session.
   *
   * @param lifetimeMillis the time within which the client should reauthenticate
   * @param endNanos when the broker stops accepting requests, which is no earlier
   */
  public record Expiry(long lifetimeMillis, long endNanos) {}

  public Login(String principalName, BooleanSupplier validity) {
    this(principalName, validity, null);
  }
}
