package io.seglog.cli.command;

import io.seglog.client.admin.Admin;
import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.TopicInfo;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Resolves the ranges that a command names, and their offsets. */
final class TopicRanges {
  record Bounds(int range, long startOffset, long endOffset) {}

  private TopicRanges() {}

  /** Returns the ranges with the given indexes, or all ranges if there are none. */
  static List<TopicRange> selectRanges(TopicInfo topic, List<Integer> indexes) {
    indexes.forEach(index -> requireRange(topic, index));
    Stream<Integer> selectedIndexes =
        indexes.isEmpty()
            ? IntStream.range(0, topic.getRoutesCount()).boxed()
            : indexes.stream().distinct();
    return selectedIndexes.map(index -> new TopicRange(topic.getName(), index)).toList();
  }

  static void requireRange(TopicInfo topic, int index) {
    if (index >= topic.getRoutesCount()) {
      throw new CommandException(
          CommandException.FAILURE_STATUS,
          "topic %s has no range %d; its ranges are 0 to %d"
              .formatted(topic.getName(), index, topic.getRoutesCount() - 1));
    }
  }

  static List<Bounds> findBounds(Admin admin, List<TopicRange> ranges) {
    return findBounds(
        admin, ranges, () -> findOffsets(admin, ranges, ClientMethods.LATEST_TIMESTAMP));
  }

  static List<Bounds> findBounds(
      Admin admin, List<TopicRange> ranges, Supplier<List<Long>> endSearch) {
    List<Long> startOffsets = findOffsets(admin, ranges, ClientMethods.EARLIEST_TIMESTAMP);
    List<Long> endOffsets = endSearch.get();
    return IntStream.range(0, ranges.size())
        .mapToObj(i -> new Bounds(ranges.get(i).index(), startOffsets.get(i), endOffsets.get(i)))
        .toList();
  }

  /**
   * Returns the offset after the last record below {@code endOffset}, or 0 if there is none. It is
   * lower only if the range ends in the gap of an unclean seal.
   */
  static long findRecordEnd(Supplier<TopicDescription> topic, int rangeIndex, long endOffset) {
    if (endOffset < Segments.MAX_RECORD_COUNT) {
      return endOffset;
    }
    return topic.get().ranges().get(rangeIndex).segments().stream()
        .mapToLong(segment -> {
          long segmentEnd =
              segment.hasEndOffset() ? Math.min(segment.getEndOffset(), endOffset) : endOffset;
          return segmentEnd > segment.getBaseOffset() ? segmentEnd : 0;
        })
        .max()
        .orElse(0);
  }

  /** Returns a supplier that describes the topic once, at its first call. */
  static Supplier<TopicDescription> describeLazily(Admin admin, String topicName) {
    var descriptions = new HashMap<String, TopicDescription>();
    return () -> descriptions.computeIfAbsent(topicName, name -> admin.describeTopic(name).join());
  }

  /** Finds the offset of {@code timestamp} in all {@code ranges} concurrently. */
  static List<Long> findOffsets(Admin admin, List<TopicRange> ranges, long timestamp) {
    return findOffsets(admin, ranges, timestamp, Isolation.READ_UNCOMMITTED);
  }

  static List<Long> findOffsets(
      Admin admin, List<TopicRange> ranges, long timestamp, Isolation isolation) {
    var responses =
        ranges.stream().map(range -> admin.findOffset(range, timestamp, isolation)).toList();
    return responses.stream().map(response -> response.join().getOffset()).toList();
  }
}
