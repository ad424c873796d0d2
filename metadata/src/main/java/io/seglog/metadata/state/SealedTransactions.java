package io.seglog.metadata.state;

import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TransactionEntry;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The transactions of a range at its sealed end, and the aborts of its sealed segments. Immutable.
 */
public final class SealedTransactions {
  static final SealedTransactions NONE =
      new SealedTransactions(RangeTransactions.getDefaultInstance(), AbortList.EMPTY);

  private static final int BASE_HEAP_BYTES = 192;
  private static final int OPEN_ENTRY_HEAP_BYTES = 80;

  /** Has no aborts. */
  private final RangeTransactions record;

  private final AbortList aborts;

  private SealedTransactions(RangeTransactions record, AbortList aborts) {
    this.record = record;
    this.aborts = aborts;
  }

  public static SealedTransactions fromRecord(RangeTransactions record) {
    return NONE.addAborts(record.toBuilder());
  }

  public RangeTransactions toRecord() {
    return record.toBuilder().addAllAborts(aborts.streamAborts().toList()).build();
  }

  /** Returns the state with which the next segment opens. */
  public RangeTransactions toState() {
    return record;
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
        + aborts.estimateHeapBytes();
  }

  /**
   * Returns intervals that cover every aborted batch of {@code segment}, ordered by marker offset.
   * A trim to {@code startOffset} has removed the aborts up to there but not their batches, so an
   * unlisted interval stands for them.
   */
  List<AbortedInterval> listAborts(SegmentInfo segment, long startOffset) {
    long baseOffset = segment.getBaseOffset();
    Stream<AbortedInterval> listed = aborts.streamOverlapping(baseOffset, segment.getEndOffset());
    long trimmedEndOffset =
        Math.min(Math.min(startOffset, segment.getEndOffset()), record.getSealedAbortEndOffset());
    if (trimmedEndOffset <= baseOffset || segment.getEpoch() < 0) {
      return listed.toList();
    }
    AbortedInterval trimmed =
        AbortedIntervals.createInterval(
            AbortedIntervals.UNLISTED_PRODUCER_ID, baseOffset, trimmedEndOffset);
    return Stream.concat(Stream.of(trimmed), listed)
        .sorted(Comparator.comparingLong(AbortedInterval::getMarkerOffset))
        .toList();
  }

  /** Returns the state after a segment that ended with {@code sealed}. */
  public SealedTransactions applySeal(RangeTransactions sealed) {
    long abortEndOffset =
        sealed.getAbortsList().stream()
            .mapToLong(AbortedInterval::getMarkerOffset)
            .reduce(record.getSealedAbortEndOffset(), Math::max);
    return addAborts(
        sealed.toBuilder()
            .setEndOffset(Math.max(record.getEndOffset(), sealed.getEndOffset()))
            .setSealedAbortEndOffset(abortEndOffset));
  }

  /** Returns the state after a compacted or unreadable segment whose seal is lost. */
  public SealedTransactions skipSegment(SegmentInfo segment) {
    RangeTransactions.Builder sealed = toState().toBuilder().setEndOffset(segment.getEndOffset());
    if (segment.getEpoch() < 0) {
      // Compaction takes no segment before all transactions in it have ended, and removes their
      // markers. If an earlier output is lost, a replica of its input still has their batches.
      for (TransactionEntry open : record.getOpenEntriesList()) {
        if (open.getFirstOffset() < segment.getBaseOffset()) {
          sealed.addAborts(
              AbortedIntervals.createInterval(
                  open.getProducerId(), open.getFirstOffset(), segment.getBaseOffset()));
        }
      }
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
        : new SealedTransactions(record.toBuilder().clearClosedEntries().build(), aborts);
  }

  /** Returns the state without the aborts whose markers are at or below {@code offset}. */
  SealedTransactions removeAborts(long offset) {
    AbortList remaining = aborts.removeAborts(offset);
    return remaining.equals(aborts) ? this : new SealedTransactions(record, remaining);
  }

  /** Returns {@code next} together with the aborts of this state. */
  private SealedTransactions addAborts(RangeTransactions.Builder next) {
    if (next.getEndOffset() == 0) {
      return NONE;
    }
    AbortList allAborts = aborts.addAborts(next.getAbortsList());
    return new SealedTransactions(next.clearAborts().build(), allAborts);
  }
}
