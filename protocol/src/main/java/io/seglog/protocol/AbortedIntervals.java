package io.seglog.protocol;

import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.RangeTransactions;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** Operations on lists of {@link AbortedInterval} that are ordered by marker offset. */
public final class AbortedIntervals {
  /** The producer id of an interval whose aborts only a scan finds. */
  public static final long UNLISTED_PRODUCER_ID = -1;

  /** Limit on the listed aborts of a seal that also began in its segment. */
  public static final int MAX_LISTED_COUNT = 32;

  private AbortedIntervals() {}

  public static AbortedInterval createInterval(
      long producerId, long firstOffset, long markerOffset) {
    return AbortedInterval.newBuilder()
        .setProducerId(producerId)
        .setFirstOffset(firstOffset)
        .setMarkerOffset(markerOffset)
        .build();
  }

  /** Returns the {@code aborts} that overlap [{@code startOffset}, {@code endOffset}). */
  public static Stream<AbortedInterval> streamOverlapping(
      List<AbortedInterval> aborts, long startOffset, long endOffset) {
    int firstIndex =
        Searches.findFirstIndex(
            aborts.size(), index -> aborts.get(index).getMarkerOffset() > startOffset);
    return aborts.subList(firstIndex, aborts.size()).stream()
        .filter(abort -> abort.getFirstOffset() < endOffset);
  }

  /**
   * Returns {@code transactions}, whose aborts are those of the segment at {@code baseOffset}, as
   * its shard stores them. Beyond {@link #MAX_LISTED_COUNT}, one unlisted interval replaces the
   * aborts that began in that segment.
   */
  public static RangeTransactions summarizeAborts(RangeTransactions transactions, long baseOffset) {
    List<AbortedInterval> aborts = transactions.getAbortsList();
    LongSummaryStatistics firstOffsets =
        aborts.stream()
            .mapToLong(AbortedInterval::getFirstOffset)
            .filter(offset -> offset >= baseOffset)
            .summaryStatistics();
    if (firstOffsets.getCount() <= MAX_LISTED_COUNT) {
      return transactions;
    }
    return transactions.toBuilder()
        .clearAborts()
        .addAllAborts(streamOverlapping(aborts, -1, baseOffset).toList())
        .addAborts(
            createInterval(
                UNLISTED_PRODUCER_ID, firstOffsets.getMin(), aborts.getLast().getMarkerOffset()))
        .build();
  }
}
