package io.seglog.groups.statemachine;

import static java.util.Objects.requireNonNullElse;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/**
 * The library's keyed timers, on an event loop. Nothing is written, so nothing is retried. A timer
 * is extended until the coordinator has served members for its whole delay.
 */
final class LoopTimer implements CoordinatorTimer<CoordinatorRecord> {
  private final EventLoop eventLoop;
  private final Time time;
  private final LongSupplier availableNanos;
  private final Consumer<TimeoutOperation<CoordinatorRecord>> operationRunner;
  private final Map<String, Timer> timersByKey = new LinkedHashMap<>();
  private boolean isRunningCommit;

  LoopTimer(
      EventLoop eventLoop,
      Time time,
      LongSupplier availableNanos,
      Consumer<TimeoutOperation<CoordinatorRecord>> operationRunner) {
    this.eventLoop = eventLoop;
    this.time = time;
    this.availableNanos = availableNanos;
    this.operationRunner = operationRunner;
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    Timer previous = timersByKey.get(key);
    if (isRunningCommit && previous != null && previous.predatesAvailability()) {
      return;
    }
    cancel(key);
    long timeoutNanos = unit.toNanos(Math.max(0, delay));
    var timer = new Timer(key, timeoutNanos, operation);
    timersByKey.put(key, timer);
    timer.scheduleCheck(timeoutNanos);
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      long retryBackoff,
      TimeoutOperation<CoordinatorRecord> operation) {
    schedule(key, delay, unit, retry, operation);
  }

  @Override
  public void scheduleIfAbsent(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (!isScheduled(key)) {
      schedule(key, delay, unit, retry, operation);
    }
  }

  @Override
  public void cancel(String key) {
    requireNonNullElse(timersByKey.remove(key), Cancellable.NONE).cancel();
  }

  @Override
  public boolean isScheduled(String key) {
    return timersByKey.containsKey(key);
  }

  /** Has no effect unless {@code key} is scheduled. */
  void restartTimer(String key) {
    Timer timer = timersByKey.get(key);
    if (timer != null) {
      schedule(key, timer.timeoutNanos, TimeUnit.NANOSECONDS, /* retry= */ false, timer.operation);
    }
  }

  int getTimerCount() {
    return timersByKey.size();
  }

  void cancelTimers() {
    timersByKey.values().forEach(Timer::cancel);
    timersByKey.clear();
  }

  /**
   * Makes the current timers expire after their original delay. Call it for a new member, which may
   * have given up its former id while its requests were refused, and would wait for that id.
   */
  void cancelExtensions() {
    timersByKey.values().forEach(Timer::cancelExtension);
  }

  /**
   * Runs a commit, which renews no session that started before an interruption: librdkafka still
   * retries a refused commit after it has given up that member id.
   */
  <T> T runCommit(Supplier<T> commit) {
    isRunningCommit = true;
    try {
      return commit.get();
    } finally {
      isRunningCommit = false;
    }
  }

  private final class Timer implements Cancellable {
    private final long startNanos = time.nanoseconds();
    private final String key;
    private final long timeoutNanos;
    private final TimeoutOperation<CoordinatorRecord> operation;
    private Cancellable check = Cancellable.NONE;
    private boolean isExtensible = true;
    private boolean isExtended;

    Timer(String key, long timeoutNanos, TimeoutOperation<CoordinatorRecord> operation) {
      this.key = key;
      this.timeoutNanos = timeoutNanos;
      this.operation = operation;
    }

    @Override
    public void cancel() {
      check.cancel();
    }

    void scheduleCheck(long delayNanos) {
      check = eventLoop.schedule(delayNanos, this::checkExpiry);
    }

    boolean predatesAvailability() {
      return time.nanoseconds() - startNanos > availableNanos.getAsLong();
    }

    void cancelExtension() {
      isExtensible = false;
      if (isExtended) {
        cancel();
        scheduleCheck(0);
      }
    }

    private void checkExpiry() {
      long remainingNanos = timeoutNanos - availableNanos.getAsLong();
      isExtended = isExtensible && remainingNanos > 0;
      if (isExtended) {
        scheduleCheck(remainingNanos);
      } else {
        timersByKey.remove(key);
        operationRunner.accept(operation);
      }
    }
  }
}
