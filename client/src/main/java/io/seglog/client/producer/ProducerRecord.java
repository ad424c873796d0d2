package io.seglog.client.producer;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.RecordContent;
import io.seglog.protocol.record.RecordHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record to send. A producer copies the arrays, so they may be reused once {@code send} returns.
 *
 * @param rangeIndex the range to append to, or {@link #ANY_RANGE}
 * @param timestamp milliseconds since the Unix epoch, or {@link #CURRENT_TIME}
 */
@SuppressWarnings("ArrayRecordComponent") // A parameter object, which is never compared.
public record ProducerRecord(
    String topic,
    int rangeIndex,
    long timestamp,
    byte @Nullable [] key,
    byte @Nullable [] value,
    List<RecordHeader> headers) {
  /** Selects the range by the hash of the key. Records without a key go to any range. */
  public static final int ANY_RANGE = -1;

  /** Selects the time of the {@code send} call. */
  public static final long CURRENT_TIME = -1;

  public ProducerRecord {
    requireNonNull(topic, "topic");
    if (rangeIndex < ANY_RANGE || timestamp < CURRENT_TIME) {
      throw new IllegalArgumentException(
          "rangeIndex=%d and timestamp=%d must be at least -1".formatted(rangeIndex, timestamp));
    }
    headers = List.copyOf(headers);
  }

  public static ProducerRecord of(String topic, byte @Nullable [] value) {
    return of(topic, null, value);
  }

  public static ProducerRecord of(String topic, byte @Nullable [] key, byte @Nullable [] value) {
    return new ProducerRecord(topic, ANY_RANGE, CURRENT_TIME, key, value, List.of());
  }

  public ProducerRecord withRangeIndex(int rangeIndex) {
    return new ProducerRecord(topic, rangeIndex, timestamp, key, value, headers);
  }

  public ProducerRecord withTimestamp(long timestamp) {
    return new ProducerRecord(topic, rangeIndex, timestamp, key, value, headers);
  }

  public ProducerRecord withHeaders(List<RecordHeader> headers) {
    return new ProducerRecord(topic, rangeIndex, timestamp, key, value, headers);
  }

  /** Returns an upper bound of the record's size in a batch. */
  long computeEncodedBytes() {
    return BatchBuilder.MAX_RECORD_PREFIX_BYTES
        + RecordContent.computeSizeBytes(key, value, headers);
  }
}
