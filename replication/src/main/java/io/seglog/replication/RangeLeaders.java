package io.seglog.replication;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.replication.fairness.AppendSender;
import java.util.function.Consumer;

/**
 * The ranges that this data loop leads. A range is loaded from its shard on first use. If another
 * broker leads it, the failure is {@code NOT_LEADER} with the best known route.
 */
public interface RangeLeaders {
  /**
   * Appends a batch whose structure and checksum the caller has validated. Batches of one range are
   * processed in call order. The bytes may be modified, and are copied before this method returns.
   *
   * <p>{@code listener} is called exactly once with {@code tag}, possibly inline, and within a
   * bounded time even if the shard or both followers are down.
   */
  void appendBatch(
      RangeId rangeId, BatchView batch, AppendOptions options, AppendListener listener, int tag);

  MoveLog getMoveLog();

  /** Gets the range for reading, inline if it is loaded. Opens no segment. */
  void loadRange(RangeId rangeId, Consumer<Result<LeaderRange>> callback);

  /**
   * As the other overload, for a reader at {@code offset}. If that is the end of a segment that has
   * lost its leader, the reader misses nothing, and its recovery gets no priority.
   */
  void loadRange(RangeId rangeId, long offset, Consumer<Result<LeaderRange>> callback);

  /**
   * Ends a request whose batches had {@code sender} in their options. Returns true if the sender
   * has used its share, and must pause until {@code callback} runs, which is never inline.
   */
  boolean completeRequest(AppendSender sender, Runnable callback);

  /**
   * Returns whether accepted appends fill their memory budget. A listener then pauses the
   * connection that sent the last append, until {@link #awaitCapacity} calls back.
   */
  boolean isBacklogged();

  /** Runs {@code callback} once, never inline, when {@link #isBacklogged} is false. */
  void awaitCapacity(Runnable callback);
}
