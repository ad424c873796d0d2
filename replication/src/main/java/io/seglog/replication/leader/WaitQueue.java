package io.seglog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.peer.Ticker;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The appends and loads that wait while one range is loaded, recovered or rolled, or for a marker.
 */
final class WaitQueue {
  private static final int TIMEOUT_TICKS = 3 * Ticker.TICKS_PER_SECOND;

  /** Limits how long a busy shard delays the later responses of a Kafka connection. */
  private static final int BACKLOG_TIMEOUT_TICKS = 10 * Ticker.TICKS_PER_SECOND;

  /** A wait of this length is longer than a roll on a healthy shard. */
  private static final int DELAY_TICKS = 10;

  /** A copy of an append. Whoever removes it from the queue must release it. */
  private record QueuedAppend(
      ByteBuf bytes, AppendOptions options, AppendListener listener, int tag) {}

  /** Takes appends from a queue. */
  interface Target {
    /** Returns false if the append must stay in the queue. */
    boolean tryAppend(BatchView batch, AppendOptions options, AppendListener listener, int tag);
  }

  private final LeaderContext context;
  private final Deque<QueuedAppend> appends = new ArrayDeque<>(0);
  private final Queue<Consumer<Result<LeaderRange>>> loadCallbacks = new ArrayDeque<>(0);
  private long startTick;
  private boolean transferring;

  WaitQueue(LeaderContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return appends.isEmpty() && loadCallbacks.isEmpty();
  }

  boolean hasAppends() {
    return !appends.isEmpty();
  }

  /** Returns whether the caller is a listener that {@link #transferAppend} has called. */
  boolean isTransferring() {
    return transferring;
  }

  /** Returns whether no request has left the queue for too long. */
  boolean isExpired(boolean awaitsShard) {
    return getWaitTicks() >= (awaitsShard ? BACKLOG_TIMEOUT_TICKS : TIMEOUT_TICKS);
  }

  void restartTimeout() {
    startTick = context.getTick();
  }

  void addAppend(BatchView batch, AppendOptions options, AppendListener listener, int tag) {
    int sizeBytes = batch.getSizeBytes();
    Failure refusal =
        context.admission().reserveQueuedBytes(sizeBytes, getWaitTicks() >= DELAY_TICKS);
    if (refusal != null) {
      listener.onAppendFailed(tag, refusal);
      return;
    }
    ByteBuf bytes = context.getLoop().environment().allocator().buffer(sizeBytes);
    batch.copyBytesTo(bytes);
    startWaiting();
    var append = new QueuedAppend(bytes, options, GuardedListener.guardListener(listener), tag);
    if (options.verdict() == null) {
      appends.addLast(append);
    } else {
      appends.addFirst(append);
    }
  }

  void addLoad(Consumer<Result<LeaderRange>> callback) {
    startWaiting();
    loadCallbacks.add(callback);
  }

  /** Passes the oldest append to {@code target}. Keeps it and returns false if it is not taken. */
  boolean transferAppend(Target target) {
    // The append leaves the queue first, because its listener may add another inline.
    QueuedAppend append = appends.remove();
    var batch = new BatchView();
    batch.wrapBuffer(append.bytes(), 0);
    transferring = true;
    boolean isTaken = target.tryAppend(batch, append.options(), append.listener(), append.tag());
    transferring = false;
    if (!isTaken) {
      appends.addFirst(append);
      return false;
    }
    startTick = context.getTick();
    releaseAppend(append);
    return true;
  }

  void completeLoads(Result<LeaderRange> result) {
    for (int count = loadCallbacks.size(); count > 0 && !loadCallbacks.isEmpty(); count--) {
      SharedCallbacks.completeCaller(loadCallbacks.remove(), result);
    }
  }

  void failAll(Failure failure) {
    failAppends(failure);
    completeLoads(Result.ofFailure(failure));
  }

  void failAppends(Failure failure) {
    for (int count = appends.size(); count > 0 && hasAppends(); count--) {
      QueuedAppend append = appends.remove();
      releaseAppend(append);
      append.listener().onAppendFailed(append.tag(), failure);
    }
  }

  private long getWaitTicks() {
    return isEmpty() ? 0 : context.getTick() - startTick;
  }

  private void startWaiting() {
    if (isEmpty()) {
      startTick = context.getTick();
    }
  }

  private void releaseAppend(QueuedAppend append) {
    context.admission().releaseQueuedBytes(append.bytes().readableBytes());
    append.bytes().release();
  }
}
