package io.seglog.metadata.recovery;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.shard.RangeRecord;
import java.util.List;

/**
 * The batches that the producer state of one range lacks.
 *
 * @param record holds the state before the first of {@code segments}, and takes the result
 * @param segments adjacent sealed segments
 */
public record ProducerReplay(RangeId rangeId, RangeRecord.Builder record, List<Scan> segments) {
  /** A segment, and a broker that holds all of it. */
  public record Scan(SegmentInfo segment, int brokerId) {}
}
