package io.seglog.metadata.state;

import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.SegmentInfo;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The transactions of a range at its sealed end, and the aborts of its sealed segments. Immutable.
 */
public final class SealedTransactions {
  static final SealedTransactions NONE =
      new SealedTransactions(RangeTransactions.getDefaultInstance());

  private static final int BASE_HEAP_BYTES = 192;
  private static final int OPEN_ENTRY_HEAP_BYTES = 80;
  private static final int ABORT_HEAP_BYTES = 64;

  private final RangeTransactions record;

  private SealedTransactions(RangeTransactions record) {
    this.record = record;
  }

  public static SealedTransactions fromRecord(RangeTransactions record) {
    return record.getEndOffset() == 0 ? NONE : new SealedTransactions(record);
  }

  public RangeTransactions toRecord() {
    return record;
  }

  /** Returns the state with which the next segment opens. */
  public RangeTransactions toState() {
    return record.toBuilder().clearAborts().build();
  }

  public boolean isPresent() {
    return record.getEndOffset() > 0;
  }

  boolean hasOpenEntries() {
    return record.getOpenEntriesCount() > 0;
  }

  /** Returns the first offset of the oldest open transaction, or {@link Long#MAX_VALUE}. */
  long getFirstOpenOffset() {
    return hasOpenEntries() ? record.getOpenEntries(0).getFirstOffset() : Long.MAX_VALUE;
  }

  /** Returns the heap that {@link #removeClosedEntries} frees. */
  int getClosedEntryBytes() {
    return record.getClosedEntries().size();
  }

  /** Returns the remaining heap. */
  long estimateRetainedBytes() {
    return (isPresent() ? BASE_HEAP_BYTES : 0)
        + (long) record.getOpenEntriesCount() * OPEN_ENTRY_HEAP_BYTES
        + (long) record.getAbortsCount() * ABORT_HEAP_BYTES;
  }

  List<AbortedInterval> listAborts(SegmentInfo segment) {
    return AbortedIntervals.streamOverlapping(
            record.getAbortsList(), segment.getBaseOffset(), segment.getEndOffset())
        .toList();
  }

  /** Returns the state after a segment that ended with {@code sealed}. */
  public SealedTransactions applySeal(RangeTransactions sealed) {
    long abortEndOffset =
        sealed.getAbortsList().stream()
            .mapToLong(AbortedInterval::getMarkerOffset)
            .reduce(record.getSealedAbortEndOffset(), Math::max);
    return fromRecord(
        sealed.toBuilder()
            .setEndOffset(Math.max(record.getEndOffset(), sealed.getEndOffset()))
            .setSealedAbortEndOffset(abortEndOffset)
            .clearAborts()
            // An abort that ends at a gap can precede those of earlier segments.
            .addAllAborts(
                Stream.concat(record.getAbortsList().stream(), sealed.getAbortsList().stream())
                    .sorted(Comparator.comparingLong(AbortedInterval::getMarkerOffset))
                    .toList())
            .build());
  }

  /** Returns the state after a compacted or unreadable segment whose seal is lost. */
  public SealedTransactions skipSegment(SegmentInfo segment) {
    RangeTransactions.Builder sealed = toState().toBuilder().setEndOffset(segment.getEndOffset());
    if (segment.getEpoch() < 0) {
      // Compaction takes no segment before all transactions in it have ended.
      return applySeal(sealed.clearOpenEntries().build());
    }
    // A replica may return.
    sealed.addAborts(
        AbortedIntervals.createInterval(
            AbortedIntervals.UNLISTED_PRODUCER_ID,
            segment.getBaseOffset(),
            segment.getEndOffset()));
    return applySeal(sealed.build());
  }

  SealedTransactions removeClosedEntries() {
    return getClosedEntryBytes() == 0
        ? this
        : fromRecord(record.toBuilder().clearClosedEntries().build());
  }

  /** Returns the state in which no aborted batch is stored below {@code offset}. */
  SealedTransactions removeAborts(long offset) {
    if (record.getAbortsCount() == 0 || record.getAborts(0).getMarkerOffset() > offset) {
      return this;
    }
    return fromRecord(
        record.toBuilder()
            .clearAborts()
            .addAllAborts(
                AbortedIntervals.streamOverlapping(record.getAbortsList(), offset, Long.MAX_VALUE)
                    .toList())
            .build());
  }
}
