package io.seglog.security;

import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The authentication of one open connection, which a reload may revoke. */
public final class PeerSession {
  private volatile Login login;
  private final SecurityEvents events;
  private final @Nullable Principal principal;
  private final Consumer<PeerSession> closeListener;
  private final CompletableFuture<Boolean> revocation = new CompletableFuture<>();

  PeerSession(
      Login login,
      @Nullable Principal principal,
      SecurityEvents events,
      Consumer<PeerSession> closeListener) {
    this.login = login;
    this.events = events;
    this.principal = principal;
    this.closeListener = closeListener;
  }

  /** Returns null for a broker, to which no rule or quota applies. */
  public @Nullable Principal getPrincipal() {
    return principal;
  }

  public Login getLogin() {
    return login;
  }

  /** Completes a reauthentication. {@code newLogin} must be of the same principal. */
  public void replaceLogin(Login newLogin) {
    login = newLogin;
    // A reload since the authentication has checked only the previous login.
    if (!isLoginValid()) {
      revokeSession();
    }
  }

  /** Records that the connection closes because of a request after its token's expiry. */
  public void reportExpiry(Address peer) {
    events.reportAuthenticationFailure(
        peer, "the token of " + login.principalName() + " expired without a reauthentication");
  }

  /** Runs {@code closeConnection} on {@code eventLoop} once the session is revoked. */
  public void runWhenRevoked(EventLoop eventLoop, Runnable closeConnection) {
    runWhenRevoked(() -> eventLoop.execute(closeConnection));
  }

  void runWhenRevoked(Runnable task) {
    var _ = revocation.thenRun(task);
  }

  /** Call this once, when the connection has closed. */
  public void close() {
    closeListener.accept(this);
    if (principal != null) {
      principal.removeConnection();
    }
  }

  boolean isLoginValid() {
    return login.validity().getAsBoolean();
  }

  /** Returns false if the session was already revoked. */
  boolean revokeSession() {
    return revocation.complete(true);
  }
}
