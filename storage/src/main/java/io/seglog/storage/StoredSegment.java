package io.seglog.storage;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.runtime.network.SharedBuffer;
import java.util.function.Consumer;

/**
 * One local replica: batches with dense offsets in [baseOffset, endOffset).
 *
 * <p>A read returns whole batches, starting with the one that contains {@code offset}, and stops at
 * {@code limitOffset}, which is a batch boundary in (offset, endOffset]. The first batch is
 * returned even if it exceeds {@code maxBytes}. Reads also see batches that are not yet durable. A
 * read also stops before damage, and fails only if that affects its first batch.
 */
public interface StoredSegment {
  long NOT_SEALED = -1;

  SegmentId getSegmentId();

  long getBaseOffset();

  long getEndOffset();

  long getSizeBytes();

  /** Returns the greatest timestamp of any batch, or -1. */
  long getMaxTimestamp();

  /**
   * Copies a validated batch whose base offset equals {@link #getEndOffset}, and returns its write
   * sequence. A sealed replica accepts batches until it reaches its sealed end.
   */
  long appendBatch(BatchView batch);

  /**
   * Records the end that the shard applied. The replica may be shorter, or may hold an uncommitted
   * suffix beyond it, which callers must not serve.
   */
  void markSealed(long sealedEndOffset);

  /** Returns the argument of {@link #markSealed}, or {@link #NOT_SEALED}. */
  long getSealedEndOffset();

  /**
   * Appends batches from the tail cache to {@code destination}, and returns the offset after the
   * last one. Returns {@code offset} if the first batch is not cached. A {@link SharedBuffer} gets
   * large batches by reference.
   */
  long readCachedBatches(long offset, long limitOffset, int maxBytes, ByteBuf destination);

  /**
   * Reads verified batches from memory or disk. {@code callback} may run inline, and its buffer is
   * valid only during the call unless it is retained. Fails with {@code DATA_DAMAGED}, {@code
   * STORAGE_FAILED}, {@code OVERLOADED}, or {@code REPLICA_UNAVAILABLE} after a delete.
   */
  default void readBatches(
      long offset, long limitOffset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    readBatches(offset, limitOffset, maxBytes, /* urgent= */ false, callback);
  }

  /**
   * An {@code urgent} read is one that appends wait for. It overtakes the others, and does not
   * yield to group commits.
   */
  void readBatches(
      long offset,
      long limitOffset,
      int maxBytes,
      boolean urgent,
      Consumer<Result<ByteBuf>> callback);

  /**
   * Like {@link #readBatches}, for batches that will be sent: the result may be a {@link
   * SharedBuffer}. Fails with {@code OVERLOADED} after {@code maxQueueNanos} in the queue. A busy
   * disk would otherwise serve only reads whose callers have timed out.
   */
  void readSharedBatches(
      long offset,
      long limitOffset,
      int maxBytes,
      long maxQueueNanos,
      Consumer<Result<ByteBuf>> callback);

  /** Like {@link #readBatches}, but reads the device even if a cache has the batches. */
  void scrubBatches(
      long offset, long limitOffset, int maxBytes, Consumer<Result<ByteBuf>> callback);

  /**
   * Finds, from the index, an offset before which every batch has a maximum timestamp below {@code
   * timestamp}. The caller scans from there.
   */
  long findScanOffset(long timestamp);

  /**
   * Returns whether a read has been on the device for longer than {@code storage.hung.timeout},
   * without its time in the queue. Further uncached reads fail with {@code OVERLOADED} meanwhile.
   */
  boolean hasHungRead();

  /** Returns whether synced data of this replica is known to be unreadable. */
  boolean isDamaged();

  /** Returns whether the replica has every batch below {@code endOffset}, and no known damage. */
  default boolean isIntactUpTo(long endOffset) {
    return !isDamaged() && getEndOffset() >= endOffset;
  }

  /** Returns whether the replica was deleted or replaced. It then ignores writes. */
  boolean isDeleted();
}
