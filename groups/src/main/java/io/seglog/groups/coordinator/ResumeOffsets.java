package io.seglog.groups.coordinator;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.StartChange;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds where one topic's ranges resume if an outage refuses their first commits.
 *
 * <p>A range's end at its first assignment is right for {@code latest}, but would make {@code
 * earliest} skip records. Once the owner has tried to commit at or beyond that end, it is right for
 * both. The refused offset itself is not used, so its records are delivered again.
 */
final class ResumeOffsets {
  private static final int MAX_READ_COUNT = 16;

  private final BiConsumer<RangeId, Consumer<Result<Long>>> endOffsetReader;

  /** The offsets that the topic's shard must commit, where it has none, before the next fetch. */
  private final Map<Integer, Long> offsetsByIndex = new TreeMap<>();

  /** The ends of the ranges without a position. A new map ends the reads for the previous one. */
  private Map<Integer, Long> endOffsetsByIndex = new HashMap<>();

  private int readCount;

  ResumeOffsets(BiConsumer<RangeId, Consumer<Result<Long>>> endOffsetReader) {
    this.endOffsetReader = endOffsetReader;
  }

  /** Reads the missing ends of the ranges for which {@code session} has no position. */
  void readEndOffsets(OffsetSession session, int rangeCount) {
    if (readCount > 0) {
      return;
    }
    endOffsetsByIndex.keySet().removeIf(session::hasPosition);
    PrimitiveIterator.OfInt indexes = IntStream.range(0, rangeCount).iterator();
    for (int count = 0; count < MAX_READ_COUNT; count++) {
      readNextEndOffset(session, indexes, endOffsetsByIndex);
    }
  }

  /** Call this when no member has an unknown position. */
  void clearEndOffsets() {
    endOffsetsByIndex = new HashMap<>();
  }

  /** Call this when the topic is deleted. */
  void clearAll() {
    clearEndOffsets();
    offsetsByIndex.clear();
  }

  /** Returns whether the refused commit of {@code offsets} has given a range its resume offset. */
  boolean recordRefusedCommit(List<CommittedOffset> offsets, OffsetSession session) {
    int previousCount = offsetsByIndex.size();
    for (CommittedOffset offset : offsets) {
      Long endOffset = endOffsetsByIndex.get(offset.getRangeIndex());
      if (endOffset != null
          && offset.hasOffset()
          && offset.getOffset() >= endOffset
          && !session.hasPosition(offset.getRangeIndex())) {
        offsetsByIndex.putIfAbsent(offset.getRangeIndex(), endOffset);
      }
    }
    return offsetsByIndex.size() > previousCount;
  }

  Map<Integer, Long> getOffsets() {
    return Collections.unmodifiableMap(offsetsByIndex);
  }

  void restoreOffsets(Map<Integer, Long> storedOffsets) {
    offsetsByIndex.putAll(storedOffsets);
  }

  StartChange createChange() {
    var change = StartChange.newBuilder().setCommitsRanges(true);
    offsetsByIndex.forEach(
        (index, offset) -> change.addRangesBuilder().setRangeIndex(index).setOffset(offset));
    return change.build();
  }

  void confirmChange(StartChange change) {
    change
        .getRangesList()
        .forEach(start -> offsetsByIndex.remove(start.getRangeIndex(), start.getOffset()));
  }

  /**
   * A failure ends this sequence of reads, and the next call of {@link #readEndOffsets} retries.
   */
  @SuppressWarnings("ReferenceEquality")
  private void readNextEndOffset(
      OffsetSession session, PrimitiveIterator.OfInt indexes, Map<Integer, Long> results) {
    while (results == endOffsetsByIndex && indexes.hasNext()) {
      int index = indexes.nextInt();
      if (!session.hasPosition(index) && !results.containsKey(index)) {
        readCount++;
        endOffsetReader.accept(
            TopicId.fromKey(session.getWriter().getKey().getTopicId()).getRangeId(index),
            result -> {
              readCount--;
              if (result.isSuccess()) {
                results.put(index, result.getValue());
                readNextEndOffset(session, indexes, results);
              }
            });
        return;
      }
    }
  }
}
