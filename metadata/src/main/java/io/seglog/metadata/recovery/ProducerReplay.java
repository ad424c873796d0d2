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
public final class ProducerReplay {
  /**
   * One sealed segment.
   *
   * @param skippedOffsetCount the distance from the end of the preceding segment
   * @param brokerId a broker with a complete replica; absent if it is compacted or unreadable
   */
  public record Scan(SegmentInfo segment, long skippedOffsetCount, OptionalInt brokerId) {}

  private final RangeId rangeId;
  private final RangeRecord.Builder record;
  private final List<Scan> segments;
  private SealedTransactions transactions;

  public ProducerReplay(RangeId rangeId, RangeRecord.Builder record, List<Scan> segments) {
    this.rangeId = rangeId;
    this.record = record;
    this.segments = segments;
    transactions = SealedTransactions.fromRecord(record.getTransactions());
  }

  public RangeId rangeId() {
    return rangeId;
  }

  public RangeRecord.Builder record() {
    return record;
  }

  public List<Scan> segments() {
    return segments;
  }

  /** Returns the state at the segment's base offset, or null if the segment cannot be scanned. */
  public @Nullable ProducerCheckpoint prepareScan(Scan scan) {
    SegmentInfo segment = scan.segment();
    if (scan.brokerId().isEmpty() || scan.skippedOffsetCount() % Segments.MAX_RECORD_COUNT != 0) {
      // State from before unreadable or compacted batches would refuse their producers' next ones.
      record.clearProducerState();
    }
    if (scan.brokerId().isEmpty()) {
      // It may hold the range's first transactional batch.
      transactions = transactions.skipSegment(segment);
      finishSegment(scan);
      return null;
    }
    var start =
        ProducerCheckpoint.newBuilder()
            .setSegment(new SegmentId(rangeId, segment.getEpoch()).toKey())
            .setEndOffset(segment.getBaseOffset())
            .setProducerState(record.getProducerState());
    if (transactions.isPresent()) {
      start.setTransactions(transactions.toState());
    }
    return start.build();
  }

  /** Adopts {@code end}, the state after the scanned segment. */
  public void applyScan(Scan scan, ProducerCheckpoint end) {
    record.setProducerState(end.getProducerState());
    if (end.getTransactions().getEndOffset() > 0) {
      transactions =
          transactions.applySeal(
              AbortedIntervals.summarizeAborts(
                  end.getTransactions(), scan.segment().getBaseOffset()));
    }
    finishSegment(scan);
  }

  /** Encodes the transactions only once, because that copies all aborts of the range. */
  private void finishSegment(Scan scan) {
    if (transactions.isPresent() && scan.equals(segments.getLast())) {
      record.setTransactions(transactions.toRecord());
    }
  }
}
