package io.seglog.history;

import io.seglog.protocol.TopicId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** What clients have learned about the committed records of one range of one topic id. */
final class RangeLog {
  static final int OFFSET_BITS = 40;
  static final long MAX_OFFSET = (1L << OFFSET_BITS) - 1;

  private static final int PAGE_LENGTH = 256;

  private final TopicId topicId;
  private final int logIndex;
  private final Map<Long, long[]> recordIdsByPageIndex = new HashMap<>();
  private final NavigableMap<Long, Long> gapEndsByStartOffset = new TreeMap<>();
  private long endOffset;
  private long requiredEndOffset = -1;
  private long finalReadEndOffset;

  /** {@code logIndex} distinguishes the logs of one {@link RangeHistory}. */
  RangeLog(TopicId topicId, int logIndex) {
    this.topicId = topicId;
    this.logIndex = logIndex;
  }

  TopicId getTopicId() {
    return topicId;
  }

  /** Returns the log index in the high bits and {@code offset} in the low {@link #OFFSET_BITS}. */
  long encodePosition(long offset) {
    return ((long) logIndex << OFFSET_BITS) | offset;
  }

  /** Returns the previous record id at {@code offset}, or 0. */
  long putRecordId(long offset, long recordId) {
    long[] page =
        recordIdsByPageIndex.computeIfAbsent(offset / PAGE_LENGTH, _ -> new long[PAGE_LENGTH]);
    int index = (int) (offset % PAGE_LENGTH);
    long previousRecordId = page[index];
    page[index] = recordId;
    extendEndOffset(offset + 1);
    return previousRecordId;
  }

  long findRecordId(long offset) {
    long[] page = recordIdsByPageIndex.get(offset / PAGE_LENGTH);
    return page == null ? 0 : page[(int) (offset % PAGE_LENGTH)];
  }

  long getEndOffset() {
    return endOffset;
  }

  void extendEndOffset(long offset) {
    endOffset = Math.max(endOffset, offset);
  }

  /**
   * Starts a gap at {@code offset}, and passes the id of each record in it to {@code onRemoved}.
   */
  void addGap(long offset, long gapEndOffset, LongConsumer onRemoved) {
    if (gapEndsByStartOffset.putIfAbsent(offset, gapEndOffset) != null) {
      return;
    }
    long removedEndOffset = Math.min(endOffset, gapEndOffset);
    for (long removedOffset = offset; removedOffset < removedEndOffset; removedOffset++) {
      long recordId = putRecordId(removedOffset, 0);
      if (recordId != 0) {
        onRemoved.accept(recordId);
      }
    }
  }

  /** Returns the first offset from {@code offset} on that is in no gap. */
  long skipGaps(long offset) {
    Map.Entry<Long, Long> gap = gapEndsByStartOffset.floorEntry(offset);
    return gap == null || offset >= gap.getValue() ? offset : skipGaps(gap.getValue());
  }

  /** Returns the offset that {@code recordCount} records precede. */
  long findOffsetOfRecord(long recordCount) {
    long offset = recordCount;
    for (Map.Entry<Long, Long> gap : gapEndsByStartOffset.entrySet()) {
      offset += gap.getKey() <= offset ? gap.getValue() - gap.getKey() : 0;
    }
    return offset;
  }

  /** Returns the offsets in [{@code fromOffset}, {@code toOffset}) that are in no gap. */
  LongStream streamOffsets(long fromOffset, long toOffset) {
    return LongStream.iterate(
        skipGaps(fromOffset), offset -> offset < toOffset, offset -> skipGaps(offset + 1));
  }

  void beginFinalReads() {
    requiredEndOffset = endOffset;
  }

  /** Returns the offset that final reads must reach, or -1 if they have not begun. */
  long getRequiredEndOffset() {
    return requiredEndOffset;
  }

  long getFinalReadEndOffset() {
    return finalReadEndOffset;
  }

  void extendFinalRead(long offset) {
    finalReadEndOffset = Math.max(finalReadEndOffset, offset);
  }
}
