package io.seglog.security;

import io.seglog.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The authentication of one open connection, which a reload may revoke. */
public final class PeerSession {
  private final Login login;
  private final @Nullable Principal principal;
  private final Consumer<PeerSession> closeListener;
  private final CompletableFuture<Boolean> revocation = new CompletableFuture<>();

  PeerSession(Login login, @Nullable Principal principal, Consumer<PeerSession> closeListener) {
    this.login = login;
    this.principal = principal;
    this.closeListener = closeListener;
  }

  /** Returns null for a broker, to which no rule or quota applies. */
  public @Nullable Principal getPrincipal() {
    return principal;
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
