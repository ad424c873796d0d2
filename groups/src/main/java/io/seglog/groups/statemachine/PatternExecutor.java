package io.seglog.groups.statemachine;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/**
 * Runs the library's background tasks. With assignors running inline, the only task is to match
 * subscribed patterns against the topic image, so each waits until the matching topics are loaded.
 */
final class PatternExecutor implements CoordinatorExecutor<CoordinatorRecord> {
  private final GroupStateMachine.Owner owner;
  private final Consumer<CoordinatorTimer.TimeoutOperation<CoordinatorRecord>> operationRunner;
  private final Map<String, TaskRunnable<?>> tasksByKey = new HashMap<>();

  PatternExecutor(
      GroupStateMachine.Owner owner,
      Consumer<CoordinatorTimer.TimeoutOperation<CoordinatorRecord>> operationRunner) {
    this.owner = owner;
    this.operationRunner = operationRunner;
  }

  @Override
  public <R> boolean schedule(
      String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    if (tasksByKey.putIfAbsent(key, task) != null) {
      return false;
    }
    owner.loadMatchingTopics(() -> {
      if (tasksByKey.remove(key, task)) {
        operationRunner.accept(() -> runTask(task, operation));
      }
    });
    return true;
  }

  @Override
  public boolean isScheduled(String key) {
    return tasksByKey.containsKey(key);
  }

  @Override
  public void cancel(String key) {
    tasksByKey.remove(key);
  }

  private static <R> CoordinatorResult<Void, CoordinatorRecord> runTask(
      TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    R value;
    try {
      value = task.run();
    } catch (Throwable e) {
      return operation.onComplete(null, e);
    }
    return operation.onComplete(value, null);
  }
}
