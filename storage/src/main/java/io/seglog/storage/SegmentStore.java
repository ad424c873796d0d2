package io.seglog.storage;

import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The segment replicas of one data loop.
 *
 * <p>Each write takes effect in memory at once and gets an increasing <em>write sequence</em>.
 * Writes become durable in that order, in group commits that the store starts by itself. Everything
 * that a newly opened store reports is durable.
 */
public interface SegmentStore {
  /** Whether the store can take writes. */
  enum Health {
    HEALTHY,
    /** Takes writes, but should get no new segments. */
    NEARLY_FULL,
    /** Must get no more batches. Seals, deletes and reads work. */
    FULL,
    /** A group commit has been running for too long. It may still complete. */
    HUNG,
    /** An I/O error occurred. No later write becomes durable. */
    FAILED;

    public boolean acceptsBatches() {
      return this == HEALTHY || this == NEARLY_FULL;
    }
  }

  @Nullable StoredSegment findSegment(SegmentId segmentId);

  /** Returns a snapshot of the inventory, in a deterministic order. */
  List<StoredSegment> listSegments();

  int getSegmentCount();

  /** Adds an empty replica, which must not exist. Costs no file and no fsync of its own. */
  StoredSegment createSegment(SegmentId segmentId, long baseOffset);

  /**
   * Starts a replacement for a damaged replica. It is not in the inventory until {@link
   * #publishReplacement}, and is dropped by a restart or {@link #deleteSegment}.
   */
  StoredSegment createReplacement(SegmentId segmentId, long baseOffset);

  /** Durably marks a replica or an unpublished replacement as lacking batches. Reads continue. */
  void markDamaged(StoredSegment segment);

  /** Atomically substitutes {@code replacement} for the replica with its id, if there is one. */
  void publishReplacement(StoredSegment replacement);

  /** Removes a replica or an unpublished replacement, and reclaims its space in the background. */
  void deleteSegment(StoredSegment segment);

  /** Returns the write sequence through which all writes are durable. */
  long getDurableSequence();

  /** Runs {@code listener} after each group commit and each change of health. */
  void addCommitListener(Runnable listener);

  /** Runs {@code callback}, possibly inline, once all earlier writes are durable or cannot be. */
  void awaitDurability(Consumer<Result<Empty>> callback);

  /**
   * Returns whether the bytes that await a group commit exceed their limit. Writes still succeed,
   * but callers must stop taking new input until a commit listener sees this return false.
   */
  boolean isBacklogged();

  Health getHealth();

  /**
   * Returns whether a recovery may add the tail of a segment, and a transaction its marker. They
   * may use half of the reserve, because the range cannot be read to its end without them.
   */
  boolean acceptsRecoveredBatches();

  /** Runs {@code listener} when a read finds that a replica is damaged. */
  void addDamageListener(Consumer<StoredSegment> listener);

  /** Returns a recent reading of the free bytes, including space that the store can reuse. */
  long getFreeBytes();

  long getTotalBytes();

  /** Makes earlier writes durable, closes the files, then runs {@code callback}. */
  void close(Runnable callback);
}
