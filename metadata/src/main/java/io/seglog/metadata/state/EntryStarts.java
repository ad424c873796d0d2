package io.seglog.metadata.state;

import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.GroupStarts;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.RangeStart.Source;
import io.seglog.protocol.message.StartChange;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the ranges without a committed offset start, for one group in one topic. */
final class EntryStarts {
  static final int START_SIZE_BYTES = 96;

  /** Keeps the reply to a fetch well below the frame limit. */
  private static final int MAX_START_COUNT = 1 << 16;

  private static final List<Source> STORED_SOURCES = List.of(Source.OBSERVED, Source.NATIVE_LATEST);
  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingInt(Key::rangeIndex).thenComparing(Key::source);

  private record Key(int rangeIndex, Source source) {
    Key(RangeStart start) {
      this(start.getRangeIndex(), start.getSource());
    }

    RangeStart.Builder createStart(long offset) {
      return RangeStart.newBuilder().setRangeIndex(rangeIndex).setSource(source).setOffset(offset);
    }
  }

  private final Map<Key, Long> offsetsByKey = new TreeMap<>(KEY_ORDER);
  private @Nullable Integer initialRangeCount;
  private boolean hasKafkaReaders;

  EntryStarts(GroupStarts record) {
    record.getRangesList().forEach(start -> offsetsByKey.put(new Key(start), start.getOffset()));
    initialRangeCount = record.hasInitialRangeCount() ? record.getInitialRangeCount() : null;
    hasKafkaReaders = record.getHasKafkaReaders();
  }

  long getSizeBytes() {
    return (long) START_SIZE_BYTES * offsetsByKey.size();
  }

  boolean hasKafkaReaders() {
    return hasKafkaReaders;
  }

  boolean isEmpty() {
    return offsetsByKey.isEmpty() && !hasKafkaReaders;
  }

  /** Has no effect if the count is already set. */
  void initializeRangeCount(int rangeCount) {
    if (initialRangeCount == null) {
      initialRangeCount = rangeCount;
    }
  }

  void clearRangeCount() {
    initialRangeCount = null;
  }

  void removeRange(int rangeIndex) {
    if (!offsetsByKey.isEmpty()) {
      STORED_SOURCES.forEach(source -> offsetsByKey.remove(new Key(rangeIndex, source)));
    }
  }

  /** Returns the offsets that the {@code changes} with {@code commits_ranges} commit. */
  List<CommittedOffset> selectInitialOffsets(
      Topic topic, GroupEntry entry, List<StartChange> changes) {
    if (changes.isEmpty()) {
      return List.of();
    }
    var offsetsByIndex = new TreeMap<Integer, Long>();
    int rangeCount = initialRangeCount == null ? topic.getRangeCount() : initialRangeCount;
    for (StartChange change : changes) {
      rangeCount = limitRangeCount(rangeCount, entry, change);
      for (RangeStart start : change.getRangesList()) {
        if (change.getCommitsRanges() && isApplicable(start, topic, entry, rangeCount)) {
          offsetsByIndex.merge(start.getRangeIndex(), findLowestOffset(start), Math::min);
        }
      }
    }
    return offsetsByIndex.entrySet().stream()
        .map(offset ->
            CommittedOffset.newBuilder()
                .setRangeIndex(offset.getKey())
                .setOffset(offset.getValue())
                .build())
        .toList();
  }

  /** Stores no start that would raise {@link #getSizeBytes} above {@code maxSizeBytes}. */
  void applyChange(Topic topic, GroupEntry entry, StartChange change, long maxSizeBytes) {
    if (change.getClearsObservedStarts()) {
      offsetsByKey.keySet().removeIf(key -> key.source() == Source.OBSERVED);
    }
    if (change.getClearsNativeStarts()) {
      offsetsByKey.keySet().removeIf(key -> key.source() == Source.NATIVE_LATEST);
    }
    if (change.hasHasKafkaReaders()) {
      hasKafkaReaders = change.getHasKafkaReaders();
    }
    if (initialRangeCount != null) {
      initialRangeCount = limitRangeCount(initialRangeCount, entry, change);
    }
    for (int index = 0; change.getObservesEmptyRanges() && index < topic.getRangeCount(); index++) {
      Range range = topic.getRange(index);
      if (!entry.hasOffset(index) && !mayHaveRecords(range, range.getStartOffset())) {
        addStart(new Key(index, Source.OBSERVED), range.getStartOffset(), maxSizeBytes);
      }
    }
    int rangeCount = initialRangeCount == null ? topic.getRangeCount() : initialRangeCount;
    for (RangeStart start : change.getRangesList()) {
      if (!start.hasOffset()) {
        offsetsByKey.remove(new Key(start));
      } else if (!change.getCommitsRanges() && isApplicable(start, topic, entry, rangeCount)) {
        addStart(new Key(start), start.getOffset(), maxSizeBytes);
      }
    }
  }

  /** A Kafka consumer would apply {@code auto.offset.reset} to a start below the start offset. */
  GroupStarts describeStarts(Topic topic, GroupEntry entry, boolean hasResetMarker) {
    GroupStarts.Builder starts = createHeader().setHasResetMarker(hasResetMarker);
    offsetsByKey.forEach((key, storedOffset) -> {
      Range range = topic.getRange(key.rangeIndex());
      long offset = Math.max(storedOffset, range.getStartOffset());
      starts.addRanges(
          key.createStart(offset)
              .setMayHaveRecords(mayHaveRecords(range, offset))
              .setIsOnlyForLatest(
                  key.source() == Source.OBSERVED && offset > range.getStartOffset()));
    });
    for (int index = 0; hasResetMarker && index < topic.getRangeCount(); index++) {
      if (!entry.hasOffset(index)) {
        starts.addRanges(
            new Key(index, Source.FIRST_RECORD)
                .createStart(topic.getRange(index).getStartOffset()));
      }
    }
    return starts.build();
  }

  GroupStarts toRecord() {
    GroupStarts.Builder record = createHeader();
    offsetsByKey.forEach((key, offset) -> record.addRanges(key.createStart(offset)));
    return record.build();
  }

  private GroupStarts.Builder createHeader() {
    var starts = GroupStarts.newBuilder().setHasKafkaReaders(hasKafkaReaders);
    return initialRangeCount == null ? starts : starts.setInitialRangeCount(initialRangeCount);
  }

  private void addStart(Key key, long offset, long maxSizeBytes) {
    if (offsetsByKey.size() < MAX_START_COUNT
        && getSizeBytes() + START_SIZE_BYTES <= maxSizeBytes) {
      offsetsByKey.putIfAbsent(key, offset);
    }
  }

  /**
   * Moves each of {@code initialOffsets} to its range's first record if it is below that, or if the
   * group has an offset reset marker.
   */
  static List<CommittedOffset> limitInitialOffsets(
      List<CommittedOffset> initialOffsets, Topic topic, boolean hasResetMarker) {
    return initialOffsets.stream()
        .map(offset -> {
          long startOffset = topic.getRange(offset.getRangeIndex()).getStartOffset();
          return hasResetMarker || offset.getOffset() < startOffset
              ? offset.toBuilder().setOffset(startOffset).build()
              : offset;
        })
        .toList();
  }

  private long findLowestOffset(RangeStart start) {
    return STORED_SOURCES.stream()
        .map(source -> new Key(start.getRangeIndex(), source))
        .mapToLong(key -> offsetsByKey.getOrDefault(key, Long.MAX_VALUE))
        .reduce(start.getOffset(), Math::min);
  }

  private static int limitRangeCount(int rangeCount, GroupEntry entry, StartChange change) {
    return change.hasMaxInitialRangeCount() && entry.getOffsetCount() == 0
        ? Math.clamp(change.getMaxInitialRangeCount(), 0, rangeCount)
        : rangeCount;
  }

  private static boolean isApplicable(
      RangeStart start, Topic topic, GroupEntry entry, int initialRangeCount) {
    int index = start.getRangeIndex();
    return STORED_SOURCES.contains(start.getSource())
        && start.hasOffset()
        && start.getOffset() >= 0
        && index >= 0
        && index
            < (start.getSource() == Source.NATIVE_LATEST
                ? initialRangeCount
                : topic.getRangeCount())
        && !entry.hasOffset(index);
  }

  private static boolean mayHaveRecords(Range range, long fromOffset) {
    return !range.isIdle() || range.getSealedEndOffset() > fromOffset;
  }
}
