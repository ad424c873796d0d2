package io.seglog.metadata.recovery;

import io.seglog.metadata.state.SealedTransactions;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.shard.RangeRecord;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Advances the producer state and the transactions in {@code record} over the {@code segments} that
 * its source did not know. Each segment is prepared and, unless that skips it, scanned and applied.
 */
public record ProducerReplay(RangeId rangeId, RangeRecord.Builder record, List<Scan> segments) {
  /**
   * One sealed segment.
   *
   * @param skippedOffsetCount the distance from the end of the preceding segment
   * @param brokerId a broker with a complete replica; absent if it is compacted or unreadable
   */
  public record Scan(SegmentInfo segment, long skippedOffsetCount, OptionalInt brokerId) {}

  /** Returns the state at the segment's base offset, or null if the segment cannot be scanned. */
  public @Nullable ProducerCheckpoint prepareScan(Scan scan) {
    SegmentInfo segment = scan.segment();
    if (scan.brokerId().isEmpty() || scan.skippedOffsetCount() % Segments.MAX_RECORD_COUNT != 0) {
      // State from before unreadable or compacted batches would refuse their producers' next ones.
      record.clearProducerState();
    }
    if (scan.brokerId().isEmpty()) {
      // It may hold the range's first transactional batch.
      SealedTransactions skipped =
          SealedTransactions.fromRecord(record.getTransactions()).skipSegment(segment);
      if (skipped.isPresent()) {
        record.setTransactions(skipped.toRecord());
      }
      return null;
    }
    var start =
        ProducerCheckpoint.newBuilder()
            .setSegment(new SegmentId(rangeId, segment.getEpoch()).toKey())
            .setEndOffset(segment.getBaseOffset())
            .setProducerState(record.getProducerState());
    if (record.hasTransactions()) {
      start.setTransactions(SealedTransactions.fromRecord(record.getTransactions()).toState());
    }
    return start.build();
  }

  /** Adopts {@code end}, the state after the scanned segment. */
  public void applyScan(Scan scan, ProducerCheckpoint end) {
    record.setProducerState(end.getProducerState());
    if (end.getTransactions().getEndOffset() > 0) {
      record.setTransactions(
          SealedTransactions.fromRecord(record.getTransactions())
              .applySeal(
                  AbortedIntervals.summarizeAborts(
                      end.getTransactions(), scan.segment().getBaseOffset()))
              .toRecord());
    }
  }
}
