package io.seglog.cli.command;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.TopicInfo;
import java.util.List;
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
    List<Long> startOffsets = findOffsets(admin, ranges, ClientMethods.EARLIEST_TIMESTAMP);
    List<Long> endOffsets = findOffsets(admin, ranges, ClientMethods.LATEST_TIMESTAMP);
    return IntStream.range(0, ranges.size())
        .mapToObj(i -> new Bounds(ranges.get(i).index(), startOffsets.get(i), endOffsets.get(i)))
        .toList();
  }

  /** Finds the offset of {@code timestamp} in all {@code ranges} concurrently. */
  static List<Long> findOffsets(Admin admin, List<TopicRange> ranges, long timestamp) {
    var responses = ranges.stream().map(range -> admin.findOffset(range, timestamp)).toList();
    return responses.stream().map(response -> response.join().getOffset()).toList();
  }
}
