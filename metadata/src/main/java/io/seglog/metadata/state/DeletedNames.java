package io.seglog.metadata.state;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The hashed names of the latest deleted topics in which a Kafka consumer may have a position. An
 * epoch floor cannot tell such a name from a new one, because many names share it. Evicted names
 * stay in a Bloom filter, whose false positives make a consumer repeat records and never skip any.
 */
final class DeletedNames {
  static final int ENTRY_SIZE_BYTES = TimeOrderedTable.estimateRowBytes(0);

  private static final int MAX_ENTRY_COUNT = 16_384;

  private static final int FILTER_BITS_PER_ENTRY = 32;
  private static final int MIN_FILTER_BIT_COUNT = 4096;
  private static final int FILTER_PROBE_COUNT = 3;

  /** The time of a row is its position in the order of deletion. */
  private final TimeOrderedTable entries = new TimeOrderedTable(0);

  private long nextPosition;

  /** Empty until the first eviction, which fixes its size. */
  private long[] filterWords;

  /** {@code keys} are oldest first. */
  DeletedNames(List<Long> keys, List<Long> storedFilterWords) {
    filterWords = storedFilterWords.stream().mapToLong(Long::longValue).toArray();
    keys.forEach(key -> entries.putRow(key, nextPosition++));
  }

  /** Evicts the oldest names beyond {@code entryLimit}, for which 0 means the maximum. */
  void addName(String name, long entryLimit, boolean filtersEvictedNames) {
    entries.putRow(computeKey(name), nextPosition++);
    long maxCount = entryLimit == 0 ? MAX_ENTRY_COUNT : Math.min(entryLimit, MAX_ENTRY_COUNT);
    while (entries.getRowCount() > maxCount) {
      if (filtersEvictedNames) {
        addToFilter(entries.getKey(0), maxCount);
      }
      entries.removeRow(0);
    }
  }

  /** Returns whether {@code name} was present, or may have been evicted. */
  boolean removeName(String name) {
    long key = computeKey(name);
    int row = entries.findRow(key);
    if (row != TimeOrderedTable.ABSENT) {
      entries.removeRow(row);
    }
    return row != TimeOrderedTable.ABSENT || isInFilter(key);
  }

  long getSizeBytes() {
    return entries.getSizeBytes() + (long) Long.BYTES * filterWords.length;
  }

  List<Long> listFilterWords() {
    return Arrays.stream(filterWords).boxed().toList();
  }

  /** Returns a task that lists the current keys, oldest first. */
  Supplier<List<Long>> captureKeys() {
    TimeOrderedTable capturedEntries = entries.copyTable();
    return () -> {
      var keys = new ArrayList<Long>();
      for (var rest = capturedEntries.copyTable(); rest.getRowCount() > 0; rest.removeRow(0)) {
        keys.add(rest.getKey(0));
      }
      return keys;
    };
  }

  private void addToFilter(long key, long maxEntryCount) {
    if (filterWords.length == 0) {
      long bitCount = Math.max(MIN_FILTER_BIT_COUNT, FILTER_BITS_PER_ENTRY * maxEntryCount);
      filterWords = new long[(int) (bitCount / Long.SIZE)];
    }
    streamFilterBits(key).forEach(bit -> filterWords[bit / Long.SIZE] |= 1L << (bit % Long.SIZE));
  }

  private boolean isInFilter(long key) {
    return filterWords.length > 0
        && streamFilterBits(key)
            .allMatch(bit -> (filterWords[bit / Long.SIZE] & (1L << (bit % Long.SIZE))) != 0);
  }

  private IntStream streamFilterBits(long key) {
    return IntStream.range(0, FILTER_PROBE_COUNT)
        .map(probe ->
            Math.floorMod(
                Hashes.mixBits(Hashes.mixBits(key) + probe), filterWords.length * Long.SIZE));
  }

  /** The names of one shard share part of {@code hashName}, so it needs a second hash. */
  private static long computeKey(String name) {
    return ((long) TopicNames.hashName(name) << Integer.SIZE)
        | Integer.toUnsignedLong(name.hashCode());
  }
}
