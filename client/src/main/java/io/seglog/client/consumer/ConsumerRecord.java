package io.seglog.client.consumer;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.record.RecordHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record returned by {@link Consumer#poll}. The caller owns its arrays.
 *
 * @param timestamp the producer's timestamp, in milliseconds since the Unix epoch
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy; range and offset identify a record.
public record ConsumerRecord(
    TopicRange range,
    long offset,
    long timestamp,
    byte @Nullable [] key,
    byte @Nullable [] value,
    List<RecordHeader> headers) {}
