package io.seglog.kafka.connection;

/**
 * Predicts the steps that Kafka's message classes take to collect the entries of one array. Their
 * hash tables probe linearly without mixing the hash, and empty themselves entry by entry to grow.
 * That is cubic for equal or colliding keys, and cannot be interrupted.
 */
final class KeyedArrayCost {
  /** A decoder presizes its table for at most this many entries. */
  private static final int MAX_PRESIZED_COUNT = 1000;

  private static final int MIN_CAPACITY = 5;

  /** Moving an entry takes several times as long as inspecting a slot. */
  private static final int STEPS_PER_RESEAT = 4;

  private final int[] hashes;
  private final long maxStepCount;
  private long stepCount;

  private KeyedArrayCost(int[] hashes, long maxStepCount) {
    this.hashes = hashes;
    this.maxStepCount = maxStepCount;
  }

  /**
   * Returns the steps for a decoded array of {@code declaredCount} entries, or for a response with
   * the same keys if that takes more. Stops counting soon after {@code maxStepCount}.
   */
  static long countSteps(int[] hashes, int declaredCount, long maxStepCount) {
    int decoderCapacity = 2 * Math.min(declaredCount, MAX_PRESIZED_COUNT) + 1;
    return Math.max(
        new KeyedArrayCost(hashes, maxStepCount).fillTables(decoderCapacity),
        new KeyedArrayCost(hashes, maxStepCount).fillTables(MIN_CAPACITY));
  }

  private long fillTables(int initialCapacity) {
    for (int capacity = Math.max(MIN_CAPACITY, initialCapacity); ; capacity = 2 * capacity + 1) {
      int entryCount = Math.min(hashes.length, capacity / 2 - 1);
      int[] probeCounts = insertEntries(entryCount, capacity);
      if (entryCount == hashes.length || stepCount > maxStepCount) {
        return stepCount;
      }
      countRemovals(probeCounts);
    }
  }

  /** Returns for each slot how many probes its entry needed, or 0 if it is empty. */
  private int[] insertEntries(int entryCount, int capacity) {
    var probeCounts = new int[capacity];
    for (int index = 0; index < entryCount && stepCount <= maxStepCount; index++) {
      int slot = (hashes[index] & Integer.MAX_VALUE) % capacity;
      int probeCount = 1;
      for (; probeCounts[slot] != 0; probeCount++) {
        slot = slot + 1 == capacity ? 0 : slot + 1;
      }
      probeCounts[slot] = probeCount;
      stepCount += probeCount;
    }
    return probeCounts;
  }

  /** Removing an entry reseats each later one of its run, whose probes halve on average. */
  private void countRemovals(int[] probeCounts) {
    int firstEmptySlot = 0;
    while (probeCounts[firstEmptySlot] != 0) {
      firstEmptySlot++;
    }
    long runLength = 0;
    for (int step = 1; step < probeCounts.length; step++) {
      int probeCount = probeCounts[(firstEmptySlot + step) % probeCounts.length];
      runLength = probeCount == 0 ? 0 : runLength + 1;
      stepCount += runLength * (STEPS_PER_RESEAT + probeCount / 2);
    }
  }
}
