package io.seglog.kafka.connection;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** Sees each request of a connection before its handler does. */
public interface CallGuard {
  /** Either completes {@code call} or runs {@code handler}. */
  void admitCall(KafkaCall<?> call, Runnable handler);

  /** Returns whether a request may be decoded. Otherwise this has closed the connection. */
  default boolean admitApi(ApiKeys key) {
    return true;
  }

  /** Removes from {@code response} what the client may not see. */
  default void filterResponse(ApiMessage response) {}
}
