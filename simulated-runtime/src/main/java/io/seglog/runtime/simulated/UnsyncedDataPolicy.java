package io.seglog.runtime.simulated;

import java.util.random.RandomGenerator;

/** What a power loss does to the writes and directory operations that were not synced. */
public enum UnsyncedDataPolicy {
  DROP_ALL,
  KEEP_ALL,
  /** Keeps a random subset of the 4 KiB blocks, truncations and directory operations. */
  REORDER,
  /** Like {@link #REORDER}, but may also keep only some of the 512-byte sectors of a block. */
  TEAR,
  /**
   * Like {@link #REORDER}, but may also leave a block that was being written with random contents
   * or unreadable. That destroys the bytes of the block that were synced earlier.
   */
  DESTROY;

  static UnsyncedDataPolicy choosePolicy(RandomGenerator random) {
    return values()[random.nextInt(values().length)];
  }

  /** Returns the probability with which each unsynced operation becomes durable. */
  double drawKeepProbability(RandomGenerator random) {
    return switch (this) {
      case DROP_ALL -> 0;
      case KEEP_ALL -> 1;
      case REORDER, TEAR, DESTROY -> random.nextDouble(0.3, 1);
    };
  }
}
