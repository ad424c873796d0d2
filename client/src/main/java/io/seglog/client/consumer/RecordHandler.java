package io.seglog.client.consumer;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;

/** Receives the records of assigned ranges on the client's event loop, so it must not block. */
public interface RecordHandler {
  /**
   * Handles the next record of {@code range}. Offsets increase by one from {@link #onStart}, except
   * across what compaction or an unclean seal has removed. {@code record} refers to the receive
   * buffer: it is valid only during the call, and must not be advanced. An exception ends the
   * assignment through {@link #onFailure}, so no record is skipped.
   */
  void onRecord(TopicRange range, RecordCursor record);

  /** The assignment has ended with a failure that a retry cannot fix. */
  void onFailure(TopicRange range, Failure failure);

  /**
   * No record below {@code offset} will arrive. Called again only if retention passes {@link
   * StartPosition#EARLIEST} before the first record arrives.
   */
  default void onStart(TopicRange range, RangeId rangeId, long offset) {}
}
