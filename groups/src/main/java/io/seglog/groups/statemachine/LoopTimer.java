package io.seglog.groups.statemachine;

import static java.util.Objects.requireNonNullElse;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/**
 * The library's keyed timers, on an event loop. Nothing is written, so nothing is retried. A timer
 * expires only after the coordinator has served members for its whole delay.
 */
final class LoopTimer implements CoordinatorTimer<CoordinatorRecord> {
  private final EventLoop eventLoop;
  private final LongSupplier availableNanos;
  private final Consumer<TimeoutOperation<CoordinatorRecord>> operationRunner;
  private final Map<String, Cancellable> timersByKey = new LinkedHashMap<>();

  LoopTimer(
      EventLoop eventLoop,
      LongSupplier availableNanos,
      Consumer<TimeoutOperation<CoordinatorRecord>> operationRunner) {
    this.eventLoop = eventLoop;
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
    cancel(key);
    long timeoutNanos = unit.toNanos(Math.max(0, delay));
    scheduleCheck(key, timeoutNanos, timeoutNanos, operation);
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

  int getTimerCount() {
    return timersByKey.size();
  }

  void cancelTimers() {
    timersByKey.values().forEach(Cancellable::cancel);
    timersByKey.clear();
  }

  private void scheduleCheck(
      String key,
      long delayNanos,
      long timeoutNanos,
      TimeoutOperation<CoordinatorRecord> operation) {
    timersByKey.put(
        key,
        eventLoop.schedule(
            delayNanos,
            () -> {
              long remainingNanos = timeoutNanos - availableNanos.getAsLong();
              if (remainingNanos > 0) {
                scheduleCheck(key, remainingNanos, timeoutNanos, operation);
              } else {
                timersByKey.remove(key);
                operationRunner.accept(operation);
              }
            }));
  }
}
