package io.seglog.loadgen.verification;

import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A set of sequences, stored as maximal intervals. Not thread-safe. */
final class SequenceSet {
  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();
  private long count;

  /** Adds {@code [start, end)}, which must not overlap the set. */
  void addInterval(long start, long end) {
    if (start >= end) {
      return;
    }
    count += end - start;
    Map.Entry<Long, Long> previous = endsByStart.floorEntry(start);
    Long nextEnd = endsByStart.remove(end);
    endsByStart.put(
        previous != null && previous.getValue() == start ? previous.getKey() : start,
        nextEnd != null ? nextEnd : end);
  }

  long getCount() {
    return count;
  }

  /** Returns the lowest sequence that is in this set and not in {@code other}. */
  OptionalLong findFirstNotIn(SequenceSet other) {
    for (Map.Entry<Long, Long> interval : endsByStart.entrySet()) {
      Map.Entry<Long, Long> cover = other.endsByStart.floorEntry(interval.getKey());
      long sequence =
          cover == null ? interval.getKey() : Math.max(interval.getKey(), cover.getValue());
      if (sequence < interval.getValue()) {
        return OptionalLong.of(sequence);
      }
    }
    return OptionalLong.empty();
  }
}
