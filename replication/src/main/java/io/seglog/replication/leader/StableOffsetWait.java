package io.seglog.replication.leader;

import io.seglog.protocol.message.Failure;
import io.seglog.replication.ReadableRange;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;

/** Runs a callback once, when a range's last stable offset reaches a value or at a timeout. */
final class StableOffsetWait implements ReadableRange.Listener {
  private final ReadableRange range;
  private final Runnable callback;
  private final Cancellable timer;
  private long expectedOffset;
  private boolean isComplete;

  StableOffsetWait(ReadableRange range, EventLoop eventLoop, long timeoutNanos, Runnable callback) {
    this.range = range;
    this.callback = callback;
    timer = eventLoop.schedule(timeoutNanos, this::completeWait);
  }

  void awaitOffset(long offset) {
    if (!isComplete) {
      expectedOffset = offset;
      range.addListener(this);
      onCommit();
    }
  }

  @Override
  public void onCommit() {
    if (range.getLastStableOffset() >= expectedOffset) {
      completeWait();
    }
  }

  @Override
  public void onRangeEnd(Failure cause) {
    completeWait();
  }

  private void completeWait() {
    if (!isComplete) {
      isComplete = true;
      timer.cancel();
      range.removeListener(this);
      callback.run();
    }
  }
}
