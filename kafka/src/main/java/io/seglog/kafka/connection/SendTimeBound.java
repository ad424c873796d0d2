package io.seglog.kafka.connection;

import io.seglog.runtime.Environment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * A time before the client sends its next topic change on a connection. A response advances it only
 * if no other request is unanswered or may wait unread, because that could be a pipelined change.
 */
final class SendTimeBound {
  private final Environment environment;
  private final ResponseQueue responses;
  private long notBeforeNanos;

  /** The slot of the newest request, if its response advances the bound. */
  private ResponseQueue.@Nullable Slot advancingSlot;

  SendTimeBound(Environment environment, ResponseQueue responses, long startNanos) {
    this.environment = environment;
    this.responses = responses;
    notBeforeNanos = startNanos;
  }

  long getNotBeforeNanos() {
    return notBeforeNanos;
  }

  void recordRequest(ResponseQueue.Slot slot, ApiKeys key, ClientLibrary library) {
    boolean advancesBound =
        switch (key) {
          case CREATE_TOPICS,
              DELETE_TOPICS,
              CREATE_PARTITIONS,
              DELETE_RECORDS,
              ALTER_CONFIGS,
              INCREMENTAL_ALTER_CONFIGS ->
              true;
          // The response names this broker as the controller, so a client may move its changes
          // here. librdkafka sends the request in the background, and does not wait for it.
          case METADATA -> library != ClientLibrary.LIBRDKAFKA;
          default -> false;
        };
    advancingSlot = advancesBound ? slot : null;
  }

  void recordReadPause() {
    advancingSlot = null;
  }

  /** Call this before the response is sent. */
  void recordResponse(ResponseQueue.Slot slot) {
    if (slot != advancingSlot) {
      return;
    }
    long nowNanos = environment.clock().getNanoTime();
    // The task runs after the remaining frames of the current read, and before the flush.
    environment
        .eventLoop()
        .execute(() -> {
          if (slot == advancingSlot && responses.isEmpty()) {
            notBeforeNanos = nowNanos;
            advancingSlot = null;
          }
        });
  }
}
