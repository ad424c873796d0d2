package io.seglog.client.consumer;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.record.RecordCursor;

/** A handler that takes verified batches whole, and decodes their records later. */
interface BatchHandler extends RecordHandler {
  /**
   * Copies {@code batch}, of which the records from {@code firstOffset} are new. Returns false if
   * the assignment must end, because an earlier batch could not be decoded.
   */
  boolean addBatch(BatchView batch, long firstOffset);

  @Override
  default void onRecord(TopicRange range, RecordCursor record) {
    throw new UnsupportedOperationException("a BatchHandler receives only whole batches");
  }
}
