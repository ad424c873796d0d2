package io.seglog.replication;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.runtime.network.SharedBuffer;
import java.util.function.Consumer;

/**
 * Reads any committed offset of a range that this data loop leads or follows. A read returns whole
 * batches, starting with the one that contains {@code offset}, even if that one exceeds {@code
 * maxBytes}. Callbacks may run inline.
 */
public interface RangeReader {
  /** As {@link RangeLeaders#loadRange}, but with {@code followerAllowed} a follower serves too. */
  void openRange(
      RangeId rangeId, boolean followerAllowed, Consumer<Result<ReadableRange>> callback);

  /**
   * As {@link #openRange}, for a reader that starts at {@code offset}. The range serves no record
   * of a trim or delete that was acknowledged before this call.
   */
  void openConfirmedRange(
      RangeId rangeId,
      boolean followerAllowed,
      long offset,
      Consumer<Result<ReadableRange>> callback);

  /**
   * Appends committed batches from the tail cache to {@code destination}, and returns the offset
   * after the last one. Returns {@code offset} if nothing is cached or committed there. A {@link
   * SharedBuffer} gets large batches by reference. With {@code READ_COMMITTED} it stops at the last
   * stable offset and at an aborted transaction.
   */
  long readCachedBatches(
      ReadableRange range, long offset, Isolation isolation, int maxBytes, ByteBuf destination);

  /**
   * Reads from a local replica or, if it is absent or damaged, from another broker. The buffer is
   * empty at the commit offset, and valid only during the callback unless it is a {@link
   * SharedBuffer} that is retained. {@code OFFSET_OUT_OF_RANGE} is reported only by the leader,
   * after a follower or the shard has confirmed it. A follower redirects.
   *
   * <p>With {@code READ_COMMITTED} the batches end at the last stable offset, and a control batch
   * at its last offset replaces each aborted one.
   */
  void readBatches(
      ReadableRange range,
      long offset,
      Isolation isolation,
      int maxBytes,
      Consumer<Result<ByteBuf>> callback);

  /** As {@link #readBatches}, but counts toward no usage. */
  void readUnmeteredBatches(
      ReadableRange range,
      long offset,
      Isolation isolation,
      int maxBytes,
      Consumer<Result<ByteBuf>> callback);

  /** Answers a {@code FindOffsetRequest}. */
  void findOffset(
      LeaderRange range,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback);
}
