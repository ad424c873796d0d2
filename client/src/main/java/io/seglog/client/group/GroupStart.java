package io.seglog.client.group;

import io.seglog.protocol.message.CommittedOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The time at which a {@code LATEST} group began to read a topic, and the topic's range count
 * before the group's first commit. Each member commits only its own ranges, so members store this
 * in their offsets' metadata for whoever starts the other ranges.
 */
record GroupStart(int rangeCount, long timeMillis) {
  private static final String METADATA_PREFIX = "seglog-start-v1:";
  private static final Pattern METADATA_PATTERN =
      Pattern.compile(METADATA_PREFIX + "(\\d{1,9}):(\\d{1,18})");

  /** Returns the earliest start in the metadata of {@code offsets}, ignoring any other metadata. */
  static Optional<GroupStart> findEarliest(List<CommittedOffset> offsets) {
    return offsets.stream()
        .map(offset -> METADATA_PATTERN.matcher(offset.getMetadata()))
        .filter(Matcher::matches)
        .map(match ->
            new GroupStart(Integer.parseInt(match.group(1)), Long.parseLong(match.group(2))))
        .min(
            Comparator.comparingInt(GroupStart::rangeCount)
                .thenComparingLong(GroupStart::timeMillis));
  }

  /** Returns whether {@code offsets} lacks a range with an index below {@code rangeCount}. */
  boolean hasRangeOutside(List<CommittedOffset> offsets) {
    return offsets.stream().filter(offset -> offset.getRangeIndex() < rangeCount).count()
        < rangeCount;
  }

  String toMetadata() {
    return METADATA_PREFIX + rangeCount + ":" + timeMillis;
  }
}
