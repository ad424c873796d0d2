package io.seglog.client.producer;

import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;

/**
 * Receives the result of one record. Exactly one method is called, on the client's event loop, so
 * it must not block. The acknowledgements of one range arrive in the order of the sends.
 */
public interface SendCallback {
  /** The record is stored exactly once, and is durable on at least two brokers. */
  void onAcknowledged(RangeId rangeId, long offset);

  /**
   * The producer has stopped trying. If {@link Failures#isOutcomeUnknown} is true, the record is
   * stored once or not at all. Otherwise it is not stored and never will be.
   */
  void onFailed(Failure failure);
}
