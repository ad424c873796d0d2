package io.seglog.server.listener;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.LeaderRange;
import io.seglog.runtime.Clock;
import io.seglog.runtime.metrics.RequestMetrics;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Times the append frames of one loop, each until its last batch has a result. It reads the clock
 * twice per frame, and reuses its objects.
 */
final class AppendTimer {
  private static final int MAX_FREE_FRAME_COUNT = 4096;
  private static final String API = MessageType.APPEND.name();

  private final Clock clock;
  private final RequestMetrics metrics;
  private final LongAdder requestCount;
  private final ArrayDeque<TimedFrame> freeFrames = new ArrayDeque<>();

  AppendTimer(Clock clock, RequestMetrics metrics) {
    this.clock = clock;
    this.metrics = metrics;
    requestCount = metrics.getRequestCounter(API);
  }

  /** The caller must call {@link TimedFrame#completeStep} once it has added all batches. */
  TimedFrame startFrame(AppendListener listener) {
    requestCount.increment();
    TimedFrame frame = freeFrames.isEmpty() ? new TimedFrame() : freeFrames.removeLast();
    frame.listener = listener;
    frame.startNanos = clock.getNanoTime();
    frame.pendingStepCount = 1;
    return frame;
  }

  /** Passes on the results of one frame's batches. */
  final class TimedFrame implements AppendListener {
    /** Null while the frame is free, so that it retains no closed connection. */
    private @Nullable AppendListener listener;

    private long startNanos;
    private int pendingStepCount;

    void addBatch() {
      pendingStepCount++;
    }

    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      completeStep().onAppendCommitted(tag, baseOffset, range);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      metrics.countError(API, failure.getCode().name());
      completeStep().onAppendFailed(tag, failure);
    }

    /** Returns the frame's listener. */
    AppendListener completeStep() {
      AppendListener currentListener = listener;
      if (currentListener == null) {
        throw new AssertionError("an append frame got more results than it has batches");
      }
      if (--pendingStepCount == 0) {
        metrics.recordAppendNanos(clock.getNanoTime() - startNanos);
        listener = null;
        if (freeFrames.size() < MAX_FREE_FRAME_COUNT) {
          freeFrames.add(this);
        }
      }
      return currentListener;
    }
  }
}
