package io.seglog.client.producer;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Sends all ready ranges in one round, so that each endpoint gets one frame. The first ready range
 * starts the linger timer, which all ranges share. While frames await their replies, a round
 * follows the last one after a quarter of a round trip if that had one frame, and after up to half
 * of one if it had many. The round trip includes the brokers' pacing, so the producer follows their
 * load.
 */
final class SendScheduler {
  private static final int AVERAGED_ROUND_TRIP_COUNT = 16;
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop eventLoop;
  private final Clock clock;
  private final long lingerNanos;
  private final DeliveryTracker tracker;
  private final Runnable recordSource;
  private final CoalescedTask roundTask;
  private final ArrayDeque<RangeWriter> readyRanges = new ArrayDeque<>();
  private Cancellable lingerTimer = Cancellable.NONE;
  private boolean roundScheduled;
  private long averageRoundTripNanos;
  private long nextRoundNanos;
  private int roundFrameCount;
  private int inFlightBatchCount;

  /** {@code recordSource} runs at the start of each round, and may add records to it. */
  SendScheduler(
      Environment environment,
      ProducerConfig config,
      DeliveryTracker tracker,
      Runnable recordSource) {
    eventLoop = environment.eventLoop();
    clock = environment.clock();
    this.tracker = tracker;
    this.recordSource = recordSource;
    lingerNanos = config.linger().toNanos();
    roundTask = new CoalescedTask(eventLoop, this::runRound);
  }

  void addReadyRange(RangeWriter range) {
    readyRanges.add(range);
    scheduleRound();
  }

  /** Starts a round after the linger time, or at {@code nextRoundNanos} if that is later. */
  void scheduleRound() {
    if (tracker.isFlushing()) {
      scheduleImmediateRound();
    } else if (!roundScheduled) {
      roundScheduled = true;
      long delayNanos =
          Math.max(lingerNanos, inFlightBatchCount > 0 ? nextRoundNanos - clock.getNanoTime() : 0);
      lingerTimer = eventLoop.executeAfter(delayNanos, this::runRound);
    }
  }

  /** Records the start of a batch's attempt, before the batch is added to {@code link}. */
  void recordSend(PendingBatch batch, AppendLink link) {
    inFlightBatchCount++;
    batch.startsFrame = !link.hasOpenFrame();
    if (batch.startsFrame) {
      roundFrameCount++;
    }
  }

  /** Records the end of a batch's attempt. A refusal or a timeout is no round trip. */
  void recordReply(PendingBatch batch) {
    inFlightBatchCount--;
    if (batch.startsFrame && batch.isAcknowledged()) {
      // The limit lets the average recover within a few rounds after a stall.
      long roundTripNanos = Math.min(clock.getNanoTime() - batch.sendNanos, 4 * MAX_INTERVAL_NANOS);
      averageRoundTripNanos += (roundTripNanos - averageRoundTripNanos) / AVERAGED_ROUND_TRIP_COUNT;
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
    roundFrameCount = 0;
    for (int count = readyRanges.size(); count > 0; count--) {
      readyRanges.remove().sendBatches();
    }
    if (roundFrameCount > 0) {
      long intervalNanos = averageRoundTripNanos * roundFrameCount / (2L * (roundFrameCount + 1));
      nextRoundNanos = clock.getNanoTime() + Math.min(intervalNanos, MAX_INTERVAL_NANOS);
    }
  }
}
