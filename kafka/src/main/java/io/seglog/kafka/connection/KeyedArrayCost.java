package io.seglog.kafka.connection;

import java.util.Arrays;

/**
 * Replays the steps that Kafka's message classes take to collect the entries of one array. Their
 * hash tables probe linearly without mixing the hash, and empty themselves entry by entry to grow.
 * That is cubic for equal or colliding keys, and cannot be interrupted.
 */
public final class KeyedArrayCost {
  /** Kafka's table grows before its last expected entry, unless it is presized for one more. */
  public static final int PRESIZE_MARGIN = 1;

  /** A decoder presizes its table for at most this many entries. */
  private static final int MAX_PRESIZED_COUNT = 1000;

  private static final int MIN_CAPACITY = 5;

  /** Moving an entry takes several times as long as inspecting a slot. */
  private static final int STEPS_PER_RESEAT = 4;

  private static final int NO_ENTRY = -1;

  private final int[] hashes;
  private final long maxStepCount;
  private long stepCount;
  private int[] indexesBySlot = {};

  private KeyedArrayCost(int[] hashes, long maxStepCount) {
    this.hashes = hashes;
    this.maxStepCount = maxStepCount;
  }

  /**
   * Returns the steps for a decoded array of {@code declaredCount} entries, or for a response with
   * the same keys if that takes more. Stops counting soon after {@code maxStepCount}.
   */
  static long countSteps(int[] hashes, int declaredCount, long maxStepCount) {
    long decoderStepCount =
        new KeyedArrayCost(hashes, maxStepCount)
            .fillTables(computeCapacity(Math.min(declaredCount, MAX_PRESIZED_COUNT)));
    return decoderStepCount > maxStepCount
        ? decoderStepCount
        : Math.max(
            decoderStepCount, new KeyedArrayCost(hashes, maxStepCount).fillTables(MIN_CAPACITY));
  }

  /** Returns the steps for a table that is presized for all its entries. */
  static long countPresizedSteps(int[] hashes, long maxStepCount) {
    var cost = new KeyedArrayCost(hashes, maxStepCount);
    cost.insertEntries(hashes.length, computeCapacity(hashes.length + PRESIZE_MARGIN));
    return cost.stepCount;
  }

  private static int computeCapacity(int expectedCount) {
    return Math.max(MIN_CAPACITY, 2 * expectedCount + 1);
  }

  private long fillTables(int initialCapacity) {
    for (int capacity = initialCapacity; ; capacity = computeCapacity(capacity)) {
      int entryCount = Math.min(hashes.length, capacity / 2 - 1);
      insertEntries(entryCount, capacity);
      if (entryCount == hashes.length || stepCount > maxStepCount) {
        return stepCount;
      }
      for (int index = 0; index < entryCount && stepCount <= maxStepCount; index++) {
        removeEntry(index);
      }
    }
  }

  private void insertEntries(int entryCount, int capacity) {
    indexesBySlot = new int[capacity];
    Arrays.fill(indexesBySlot, NO_ENTRY);
    for (int index = 0; index < entryCount && stepCount <= maxStepCount; index++) {
      indexesBySlot[findSlot(index, NO_ENTRY)] = index;
    }
  }

  /** Removing an entry reseats each later one of its run. */
  private void removeEntry(int index) {
    int slot = findSlot(index, index);
    indexesBySlot[slot] = NO_ENTRY;
    for (slot = getNextSlot(slot);
        indexesBySlot[slot] != NO_ENTRY && stepCount <= maxStepCount;
        slot = getNextSlot(slot)) {
      int laterIndex = indexesBySlot[slot];
      indexesBySlot[slot] = NO_ENTRY;
      indexesBySlot[findSlot(laterIndex, NO_ENTRY)] = laterIndex;
      stepCount += STEPS_PER_RESEAT;
    }
  }

  /** Returns the first slot that holds {@code content}, in the probe sequence of {@code index}. */
  private int findSlot(int index, int content) {
    int slot = (hashes[index] & Integer.MAX_VALUE) % indexesBySlot.length;
    int probeCount = 1;
    for (; indexesBySlot[slot] != content; probeCount++) {
      slot = getNextSlot(slot);
    }
    stepCount += probeCount;
    return slot;
  }

  private int getNextSlot(int slot) {
    return slot + 1 == indexesBySlot.length ? 0 : slot + 1;
  }
}
