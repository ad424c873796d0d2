package io.seglog.metadata.state;

import io.seglog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The hashed names of the latest deleted topics in which a Kafka consumer may have a position. An
 * epoch floor cannot tell such a name from a new one, because many names share it.
 */
final class DeletedNames {
  static final int ENTRY_SIZE_BYTES = TimeOrderedTable.estimateRowBytes(0);

  private static final int MAX_ENTRY_COUNT = 16_384;

  /** The time of a row is its position in the order of deletion. */
  private final TimeOrderedTable entries = new TimeOrderedTable(0);

  private long nextPosition;

  /** {@code keys} are oldest first. */
  DeletedNames(List<Long> keys) {
    keys.forEach(key -> entries.putRow(key, nextPosition++));
  }

  /** Evicts the oldest names beyond {@code entryLimit}, for which 0 means the maximum. */
  void addName(String name, long entryLimit) {
    entries.putRow(computeKey(name), nextPosition++);
    long maxCount = entryLimit == 0 ? MAX_ENTRY_COUNT : Math.min(entryLimit, MAX_ENTRY_COUNT);
    while (entries.getRowCount() > maxCount) {
      entries.removeRow(0);
    }
  }

  /** Returns whether {@code name} was present. */
  boolean removeName(String name) {
    int row = entries.findRow(computeKey(name));
    if (row != TimeOrderedTable.ABSENT) {
      entries.removeRow(row);
    }
    return row != TimeOrderedTable.ABSENT;
  }

  long getSizeBytes() {
    return entries.getSizeBytes();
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

  /** The names of one shard share part of {@code hashName}, so it needs a second hash. */
  private static long computeKey(String name) {
    return ((long) TopicNames.hashName(name) << Integer.SIZE)
        | Integer.toUnsignedLong(name.hashCode());
  }
}
