package io.seglog.runtime.memory;

/**
 * The partition of a broker's heap. The budgets within a share may overlap, because the share's own
 * limit bounds their sum.
 */
public enum HeapShare {
  /** What clients create, and the broker cannot drop. At the limit, it refuses more. */
  STATE(64),
  /** Unanswered requests. At the limit, they wait or are refused. */
  REQUESTS(24),
  /** Records of past requests. At the limit, the oldest are evicted. */
  HISTORIES(5),
  /** What the broker can load again. It also borrows half of the unused {@link #STATE}. */
  CACHES(2),
  /** The key index of a compaction pass. It also borrows the other half. */
  COMPACTION(1);

  private static final int TOTAL_WEIGHT = 96;

  private final int weight;

  HeapShare(int weight) {
    this.weight = weight;
  }

  public long computeBytes(long heapBytes) {
    return (long) ((double) heapBytes * weight / TOTAL_WEIGHT);
  }

  /** Returns the size of this share in the heap whose {@link #STATE} has {@code stateBytes}. */
  public long computeBytesBesideState(long stateBytes) {
    return stateBytes / STATE.weight * weight;
  }
}
