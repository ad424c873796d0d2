package io.seglog.kafka.security;

import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.security.Login;
import io.seglog.security.PeerSession;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Ends an authenticated connection when its credential is revoked or expires. Java and KafkaJS
 * reauthenticate (KIP-368) only before they send, so an expiry closes it at the next other request.
 */
final class KafkaSession {
  /** Bounds how long after the expiry an idle or waiting client can still reauthenticate. */
  private static final long CLOSE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final PeerSession session;
  private final KafkaConnection connection;
  private final Environment environment;
  private Cancellable closeTimer = Cancellable.NONE;

  KafkaSession(PeerSession session, KafkaConnection connection, Environment environment) {
    this.session = session;
    this.connection = connection;
    this.environment = environment;
    connection.addCloseListener(() -> {
      closeTimer.cancel();
      session.close();
    });
    session.runWhenRevoked(environment.eventLoop(), connection::close);
    scheduleClose();
  }

  boolean hasExpiry() {
    return session.getLogin().expiry() != null;
  }

  /** Returns whether the session is still valid. Otherwise this has closed the connection. */
  boolean checkExpiry() {
    Login.Expiry expiry = session.getLogin().expiry();
    if (expiry == null || environment.clock().getNanoTime() - expiry.endNanos() < 0) {
      return true;
    }
    session.reportExpiry(connection.getRemoteAddress());
    connection.close();
    return false;
  }

  /** A Fetch that waits past the expiry may return only without records. */
  void closeIfRecordsFollowExpiry(FetchResponseData response) {
    if (hasExpiry()
        && response.responses().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition -> FetchResponse.recordsSize(partition) > 0)) {
      checkExpiry();
    }
  }

  String getPrincipalName() {
    return session.getLogin().principalName();
  }

  /** {@code login} must be of the same principal. */
  void replaceLogin(Login login) {
    session.replaceLogin(login);
    scheduleClose();
  }

  private void scheduleClose() {
    closeTimer.cancel();
    Login.Expiry expiry = session.getLogin().expiry();
    if (expiry != null) {
      long remainingNanos = expiry.endNanos() - environment.clock().getNanoTime();
      closeTimer =
          environment.eventLoop().schedule(remainingNanos + CLOSE_DELAY_NANOS, connection::close);
    }
  }
}
