package io.seglog.client.producer;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.CoalescedTask;
import io.seglog.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Sends all ready ranges in one round, so that each endpoint gets one frame. The first ready range
 * starts the linger timer, which all ranges share.
 */
final class SendScheduler {
  private final EventLoop eventLoop;
  private final long lingerNanos;
  private final DeliveryTracker tracker;
  private final Runnable recordSource;
  private final CoalescedTask roundTask;
  private final ArrayDeque<RangeWriter> readyRanges = new ArrayDeque<>();
  private Cancellable lingerTimer = Cancellable.NONE;
  private boolean roundScheduled;

  /** {@code recordSource} runs at the start of each round, and may add records to it. */
  SendScheduler(
      EventLoop eventLoop, ProducerConfig config, DeliveryTracker tracker, Runnable recordSource) {
    this.eventLoop = eventLoop;
    this.tracker = tracker;
    this.recordSource = recordSource;
    lingerNanos = config.linger().toNanos();
    roundTask = new CoalescedTask(eventLoop, this::runRound);
  }

  void addReadyRange(RangeWriter range) {
    readyRanges.add(range);
    scheduleRound();
  }

  /** Starts a round within the linger time. */
  void scheduleRound() {
    if (lingerNanos == 0 || tracker.isFlushing()) {
      scheduleImmediateRound();
    } else if (!roundScheduled) {
      roundScheduled = true;
      lingerTimer = eventLoop.schedule(lingerNanos, this::runRound);
    }
  }

  void scheduleImmediateRound() {
    roundScheduled = true;
    roundTask.requestRun();
  }

  private void runRound() {
    lingerTimer.cancel();
    roundScheduled = true;
    recordSource.run();
    roundScheduled = false;
    for (int count = readyRanges.size(); count > 0; count--) {
      readyRanges.remove().sendBatches();
    }
  }
}
