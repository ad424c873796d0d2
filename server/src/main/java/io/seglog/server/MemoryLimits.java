package io.seglog.server;

import static io.seglog.runtime.memory.MemoryKind.CACHES;
import static io.seglog.runtime.memory.MemoryKind.CHECKPOINT_RESERVE;
import static io.seglog.runtime.memory.MemoryKind.COMPACTION;
import static io.seglog.runtime.memory.MemoryKind.DURABLE_STATE;
import static io.seglog.runtime.memory.MemoryKind.FOLLOWED_PRODUCERS;
import static io.seglog.runtime.memory.MemoryKind.GROUPS;
import static io.seglog.runtime.memory.MemoryKind.HISTORIES;
import static io.seglog.runtime.memory.MemoryKind.SHARD_LOGS;
import static io.seglog.runtime.memory.MemoryKind.SHARD_STATE;
import static io.seglog.runtime.memory.MemoryKind.SNAPSHOT_RESERVE;
import static io.seglog.runtime.memory.MemoryKind.STATE;
import static io.seglog.runtime.memory.MemoryKind.STORED_SEGMENTS;

import io.seglog.runtime.memory.HeapShare;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import java.util.List;
import java.util.function.LongSupplier;

/** Derives the limits of a broker's {@link MemoryTree} from {@code state.bytes}. */
final class MemoryLimits {
  /** Copies of other state, which the broker cannot refuse. */
  private static final List<MemoryKind> COPY_KINDS =
      List.of(CHECKPOINT_RESERVE, SHARD_LOGS, SNAPSHOT_RESERVE, FOLLOWED_PRODUCERS);

  /** Classes and buffers outside the tree, which matter only in a small heap. */
  private static final long FIXED_HEAP_BYTES = 12 << 20;

  /** The value for a heap of 96 MiB. A lower one would not make the other shares smaller. */
  private static final long MIN_SCALED_STATE_BYTES = 64 << 20;

  /** Keeps the sums below from overflowing. */
  private static final long MAX_STATE_BYTES = Long.MAX_VALUE / 2;

  private MemoryLimits() {}

  static void applyLimits(MemoryTree memory, long configuredStateBytes) {
    long stateBytes = Math.min(configuredStateBytes, MAX_STATE_BYTES);
    long maxCopyBytes = Math.clamp(stateBytes / 2 - 2 * FIXED_HEAP_BYTES, 0, stateBytes / 10);
    memory.setLimit(
        STATE,
        () ->
            stateBytes
                + Math.min(
                    maxCopyBytes, COPY_KINDS.stream().mapToLong(memory::getUsedBytes).sum()));

    // Stored segments cannot be unloaded, so at these limits the broker takes no further ones.
    long segmentReserveBytes = Math.max(stateBytes / 16, stateBytes / 4 - FIXED_HEAP_BYTES);
    memory.setCriticalLimit(DURABLE_STATE, () -> stateBytes + segmentReserveBytes);
    memory.setCriticalLimit(STORED_SEGMENTS, () -> stateBytes / 4 * 3);

    // The eighth between the refusal of topics and that of all growth is left to committed offsets.
    memory.setLimit(SHARD_STATE, () -> stateBytes / 4 * 3);
    memory.setCriticalLimit(SHARD_STATE, () -> stateBytes / 8 * 7);

    // A full broker leaves an eighth to groups, so that its topics can still be consumed.
    memory.setLimit(
        GROUPS,
        () ->
            Math.max(
                stateBytes / 8,
                memory.getLimitBytes(STATE)
                    - memory.getUsedBytes(STATE)
                    + memory.getUsedBytes(GROUPS)));

    long scaledBytes = Math.max(stateBytes, MIN_SCALED_STATE_BYTES);
    memory.setLimit(HISTORIES, () -> HeapShare.HISTORIES.computeBytesBesideState(scaledBytes));
    LongSupplier borrowedBytes = () -> Math.max(0, stateBytes - memory.getUsedBytes(STATE)) / 2;
    memory.setLimit(
        CACHES,
        () -> HeapShare.CACHES.computeBytesBesideState(scaledBytes) + borrowedBytes.getAsLong());
    memory.setLimit(
        COMPACTION,
        () ->
            HeapShare.COMPACTION.computeBytesBesideState(scaledBytes) + borrowedBytes.getAsLong());
  }
}
