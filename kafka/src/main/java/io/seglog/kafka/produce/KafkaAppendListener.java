package io.seglog.kafka.produce;

import io.seglog.replication.AppendListener;

/** Receives the results of a {@link LocalAppender}. */
interface KafkaAppendListener extends AppendListener {
  /** The batch was not stored, because it may be a copy of one at or below {@code newestOffset}. */
  void onPossibleDuplicate(int tag, long newestOffset);
}
