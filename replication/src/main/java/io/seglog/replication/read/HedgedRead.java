package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Result;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.storage.StoredSegment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads a local replica, and also the other replicas once that read fails or hangs. The first
 * success counts. A hung read is not abandoned, because the other disks may be as slow.
 */
final class HedgedRead {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final StoredSegment localReplica;
  private final Consumer<Consumer<Result<ByteBuf>>> fallbackRead;
  private final Consumer<Result<ByteBuf>> callback;
  private Cancellable checkTimer = Cancellable.NONE;
  private boolean localReadFailed;
  private boolean fallbackRunning;
  private boolean completed;

  HedgedRead(
      EventLoop eventLoop,
      StoredSegment localReplica,
      Consumer<Consumer<Result<ByteBuf>>> fallbackRead,
      Consumer<Result<ByteBuf>> callback) {
    this.eventLoop = eventLoop;
    this.localReplica = localReplica;
    this.fallbackRead = fallbackRead;
    this.callback = callback;
  }

  void readBatches(long offset, long limitOffset, int maxBytes) {
    localReplica.readSharedBatches(
        offset,
        limitOffset,
        maxBytes,
        /* maxQueueNanos= */ Long.MAX_VALUE,
        this::handleLocalResult);
    if (!completed && !localReadFailed) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    checkTimer =
        eventLoop.schedule(
            CHECK_INTERVAL_NANOS,
            () -> {
              if (localReplica.hasHungRead()) {
                startFallback();
              } else {
                scheduleCheck();
              }
            });
  }

  private void handleLocalResult(Result<ByteBuf> result) {
    checkTimer.cancel();
    localReadFailed = result.isFailure();
    if (result.isSuccess()) {
      completeRead(result);
    } else if (!completed && !fallbackRunning) {
      startFallback();
    }
  }

  private void startFallback() {
    fallbackRunning = true;
    fallbackRead.accept(result -> {
      fallbackRunning = false;
      if (result.isSuccess() || localReadFailed) {
        completeRead(result);
      } else if (!completed) {
        scheduleCheck();
      }
    });
  }

  private void completeRead(Result<ByteBuf> result) {
    if (!completed) {
      completed = true;
      callback.accept(result);
    }
  }
}
