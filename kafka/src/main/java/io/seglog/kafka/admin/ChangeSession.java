package io.seglog.kafka.admin;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.message.ChangeOrigin;

/** What the topic changes of one connection share. */
final class ChangeSession {
  private final long sessionId;

  /** Java's admin client has one request in flight, and repeats it if the connection closes. */
  private final boolean clientRetries;

  ChangeSession(AdapterContext context, KafkaConnection connection) {
    sessionId = context.getEnvironment().random().nextLong() | 1;
    clientRetries = connection.getProfile().repeatsAdminRequests();
  }

  ChangeOrigin.Builder createOrigin() {
    return ChangeOrigin.newBuilder().setSessionId(sessionId);
  }

  boolean isRetryingClient() {
    return clientRetries;
  }
}
