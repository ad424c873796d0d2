package io.seglog.client.producer;

import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.KeyPartitioner;
import io.seglog.protocol.record.RecordContent;
import io.seglog.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * A record from its {@code send} call until its callback runs. The sending thread encodes it once,
 * and each attempt copies it directly into a frame.
 */
final class PendingRecord {
  static final int NO_KEY_HASH = -1;

  final String topic;
  final int requestedRangeIndex;

  /** {@link #NO_KEY_HASH} unless the key selects the range. */
  final int keyHash;

  final long timestamp;
  final byte[] content;

  /** Upper bound of the record's size in a batch. */
  final int encodedBytes;

  final SendCallback callback;

  /** Position among all records of the producer. */
  long sendIndex;

  long deadlineNanos;

  /** The next record of the same batch. */
  @Nullable PendingRecord next;

  /** The neighbors in the {@link DeliveryTracker}'s list of records that have no result. */
  @Nullable PendingRecord older;

  @Nullable PendingRecord newer;

  PendingRecord(ProducerRecord record, SendCallback callback, Clock clock) {
    this.callback = callback;
    topic = record.topic();
    requestedRangeIndex = record.rangeIndex();
    keyHash =
        requestedRangeIndex == ProducerRecord.ANY_RANGE && record.key() != null
            ? KeyPartitioner.hashKey(record.key())
            : NO_KEY_HASH;
    timestamp =
        record.timestamp() == ProducerRecord.CURRENT_TIME
            ? clock.getEpochMillis()
            : record.timestamp();
    content = RecordContent.encodeContent(record.key(), record.value(), record.headers());
    encodedBytes = BatchBuilder.MAX_RECORD_PREFIX_BYTES + content.length;
  }
}
