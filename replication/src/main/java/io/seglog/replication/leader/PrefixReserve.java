package io.seglog.replication.leader;

/**
 * Lets small topic prefixes exceed a loop's limit on ranges or producers by a sixteenth, so that
 * the prefix that has reached the limit stops only itself.
 */
final class PrefixReserve {
  private static final int DIVISOR = 16;

  private final long capacity;

  /** The loop's lowest count since it reached the limit. */
  private long baseCount = Long.MAX_VALUE;

  PrefixReserve(long maxCount) {
    capacity = maxCount / DIVISOR;
  }

  /** Returns by how much {@code loopCount} has grown since the loop reached the limit. */
  long countUsed(long loopCount) {
    baseCount = Math.min(baseCount, loopCount);
    return loopCount - baseCount;
  }

  long countFree(long loopCount) {
    return capacity - countUsed(loopCount);
  }

  /** Call this while the loop is below the limit. */
  void clear() {
    baseCount = Long.MAX_VALUE;
  }
}
