package io.seglog.server.listener;

import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Limits the batches that a loop accepts per iteration, so that an overload waits in the producers'
 * connections. Without a limit, iterations grow to seconds, and so does each step of replication,
 * Raft and gossip. Peers and clients then take the broker for dead, which adds work.
 *
 * <p>The limit follows the duration of an iteration, which includes the replication and pushes that
 * earlier batches cause. It depends on no disk and no other broker, and never leaves the loop idle.
 */
final class AppendThrottle {
  private static final long TARGET_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_LIMIT = 128;
  private static final int MAX_LIMIT = 16_384;

  private static final int GROWTH_DIVISOR = 8;

  /** Work returns from peers in bursts, so long iterations alternate with short ones. */
  private static final long GROWTH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A smaller turn would cost more in system calls and replies than in batches. */
  private static final int MIN_TURN_BATCH_COUNT = 16;

  /** However long other work takes, appends may use this fraction of the loop's time. */
  private static final int MIN_TIME_SHARE_DIVISOR = 16;

  /** Half of the silence after which a client abandons its connection. */
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** One connection's position in the throttle. */
  static final class Sender {
    private final Runnable resumeTask;
    private final Runnable keepaliveTask;
    private int grantedCount;
    private long keepaliveNanos;

    /** {@code keepaliveTask} runs periodically during a wait, in which no ping is read. */
    Sender(Runnable resumeTask, Runnable keepaliveTask) {
      this.resumeTask = resumeTask;
      this.keepaliveTask = keepaliveTask;
    }
  }

  private final EventLoop eventLoop;
  private final Clock clock;
  private final LongAdder waitCount;
  private final Runnable refillTask = this::refillBudget;
  private final ArrayDeque<Sender> waitingSenders = new ArrayDeque<>();
  private int limit = MIN_LIMIT;
  private int remainingCount = MIN_LIMIT;
  private int acceptedCount;
  private boolean refillScheduled;
  private long scheduledNanos;
  private long growthStartNanos;
  private long turnNanos;
  private int turnBatchCount;

  AppendThrottle(Environment environment) {
    eventLoop = environment.eventLoop();
    clock = environment.clock();
    growthStartNanos = clock.getNanoTime();
    waitCount =
        environment
            .metrics()
            .registerCounter(
                "native_append_throttles",
                "Times that a producer's connection waited because its loop lacked CPU time.");
  }

  /** Counts one accepted batch. Returns whether the sender may continue without a new turn. */
  boolean chargeBatch(Sender sender) {
    if (++acceptedCount >= MIN_LIMIT) {
      scheduleRefill();
    }
    if (sender.grantedCount > 0) {
      return --sender.grantedCount > 0 || (remainingCount > 0 && waitingSenders.isEmpty());
    }
    return --remainingCount > 0 && waitingSenders.isEmpty();
  }

  /** Runs the sender's resume task in a later iteration. Senders take turns in FIFO order. */
  void awaitTurn(Sender sender) {
    waitCount.increment();
    sender.keepaliveNanos = clock.getNanoTime();
    waitingSenders.add(sender);
    scheduleRefill();
  }

  private void scheduleRefill() {
    if (!refillScheduled) {
      refillScheduled = true;
      scheduledNanos = clock.getNanoTime();
      // Unlike a task, a timer that another timer starts lets the loop poll its sockets first.
      eventLoop.schedule(0, refillTask);
    }
  }

  private void refillBudget() {
    refillScheduled = false;
    long nowNanos = clock.getNanoTime();
    long iterationNanos = nowNanos - scheduledNanos;
    if (iterationNanos > TARGET_ITERATION_NANOS) {
      lowerLimit(iterationNanos);
      growthStartNanos = nowNanos + GROWTH_DELAY_NANOS;
    } else if (!waitingSenders.isEmpty() && nowNanos - growthStartNanos >= 0) {
      limit = Math.min(MAX_LIMIT, limit + limit / GROWTH_DIVISOR);
    }
    remainingCount = limit;
    acceptedCount = 0;
    if (!waitingSenders.isEmpty()) {
      scheduleRefill();
      grantTurns();
      sendKeepalives(nowNanos);
    }
    if (acceptedCount > 0) {
      turnNanos = clock.getNanoTime() - nowNanos;
      turnBatchCount = acceptedCount;
    }
  }

  private void lowerLimit(long iterationNanos) {
    long minShareCount =
        turnNanos == 0 ? 0 : turnBatchCount * iterationNanos / MIN_TIME_SHARE_DIVISOR / turnNanos;
    limit = Math.clamp(Math.max(limit / 2, minShareCount), MIN_LIMIT, MAX_LIMIT);
  }

  private void grantTurns() {
    int grantedCount = Math.max(MIN_TURN_BATCH_COUNT, limit / waitingSenders.size());
    for (int count = waitingSenders.size(); count > 0 && remainingCount > 0; count--) {
      Sender sender = waitingSenders.remove();
      sender.grantedCount = grantedCount;
      remainingCount -= grantedCount;
      sender.resumeTask.run();
    }
  }

  private void sendKeepalives(long nowNanos) {
    for (Sender sender : waitingSenders) {
      if (nowNanos - sender.keepaliveNanos >= KEEPALIVE_INTERVAL_NANOS) {
        sender.keepaliveNanos = nowNanos;
        sender.keepaliveTask.run();
      }
    }
  }
}
