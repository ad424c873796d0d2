package io.seglog.groups.coordinator;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps {@link TrackedTopic#startsAtFirstRecord} for the topics that one group no longer tracks.
 * librdkafka omits an absent topic from its subscription, and adds it again when it finds the
 * successor.
 */
final class RestartMarks {
  /** A group with a pattern can outlive any number of deleted topics. */
  static final int MAX_MARK_COUNT = 1000;

  /** Includes a name of the maximum length. */
  static final int MARK_SIZE_BYTES = 384;

  private final MemoryAccount memory;
  private final SequencedMap<String, Integer> tickCountsByName = new LinkedHashMap<>();

  RestartMarks(MemoryAccount memory) {
    this.memory = memory;
  }

  void addMark(String name, int tickCount) {
    tickCountsByName.put(name, tickCount);
    if (tickCountsByName.size() > MAX_MARK_COUNT) {
      tickCountsByName.pollFirstEntry();
    }
    updateMemory();
  }

  /** Returns the mark's tick count, or 0 if {@code name} has none. */
  int removeMark(String name) {
    Integer tickCount = tickCountsByName.remove(name);
    if (tickCount == null) {
      return 0;
    }
    updateMemory();
    return tickCount;
  }

  /** Returns the tick count of each name, oldest first. */
  SequencedMap<String, Integer> copyMarks() {
    return new LinkedHashMap<>(tickCountsByName);
  }

  private void updateMemory() {
    memory.setSizeBytes((long) MARK_SIZE_BYTES * tickCountsByName.size());
  }
}
