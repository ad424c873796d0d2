package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Forms batches from one queue per priority class, by weighted round robin, so no class starves.
 * There is no batching delay: items accumulate only while the limit of running batches is reached.
 */
final class BatchScheduler<T> {
  private static final int MAX_RUNNING_BATCH_COUNT = 3;

  /**
   * A busier loop runs one batch at a time. Each batch costs a message to and from every voter, and
   * further ones would only lengthen the queue in which those messages wait.
   */
  private static final double MAX_PIPELINING_BUSY_SHARE = 0.75;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Starts a batch, and runs {@code onDone} when it has finished. */
  interface BatchRunner<T> {
    void runBatch(List<T> items, Runnable onDone);
  }

  private record Entry<T>(T item, int sizeBytes) {}

  private static final class ClassQueue<T> {
    final ArrayDeque<Entry<T>> entries = new ArrayDeque<>();
    long sizeBytes;
  }

  private final Map<OperationClass, ClassQueue<T>> queues = new EnumMap<>(OperationClass.class);
  private final EventLoop eventLoop;
  private final BatchRunner<T> runner;
  private final Consumer<T> rejecter;
  private final CoalescedTask startTask;
  private int entryCount;
  private int runningBatchCount;
  private boolean closed;

  /** {@code rejecter} receives the items that never run because the scheduler is closed. */
  BatchScheduler(EventLoop eventLoop, BatchRunner<T> runner, Consumer<T> rejecter) {
    this.eventLoop = eventLoop;
    this.runner = runner;
    this.rejecter = rejecter;
    startTask = new CoalescedTask(eventLoop, this::startBatches);
  }

  long getQueuedBytes(OperationClass operationClass) {
    return getQueue(operationClass).sizeBytes;
  }

  void addItem(OperationClass operationClass, T item, int sizeBytes) {
    if (closed) {
      rejecter.accept(item);
      return;
    }
    ClassQueue<T> queue = getQueue(operationClass);
    queue.entries.add(new Entry<>(item, sizeBytes));
    queue.sizeBytes += sizeBytes;
    entryCount++;
    startTask.requestRun();
  }

  void close() {
    closed = true;
    while (entryCount > 0) {
      takeBatch().forEach(rejecter);
    }
  }

  private ClassQueue<T> getQueue(OperationClass operationClass) {
    return queues.computeIfAbsent(operationClass, _ -> new ClassQueue<>());
  }

  private void startBatches() {
    int maxRunningCount =
        eventLoop.getLoad().getBusyShare() > MAX_PIPELINING_BUSY_SHARE
            ? 1
            : MAX_RUNNING_BATCH_COUNT;
    while (entryCount > 0 && runningBatchCount < maxRunningCount) {
      runningBatchCount++;
      runner.runBatch(
          takeBatch(),
          () -> {
            runningBatchCount--;
            startTask.requestRun();
          });
    }
  }

  private List<T> takeBatch() {
    var items = new ArrayList<T>();
    long batchBytes = 0;
    int previousCount = -1;
    while (items.size() > previousCount && batchBytes < MAX_BATCH_BYTES) {
      previousCount = items.size();
      for (Map.Entry<OperationClass, ClassQueue<T>> queue : queues.entrySet()) {
        batchBytes += takeItems(queue.getValue(), queue.getKey().getWeight(), batchBytes, items);
      }
    }
    return items;
  }

  /** Moves up to {@code maxCount} items, fewer if they are large, and returns their size. */
  private long takeItems(ClassQueue<T> queue, int maxCount, long batchBytes, List<T> items) {
    long takenBytes = 0;
    for (int count = 0;
        count < maxCount && takenBytes < MAX_BATCH_BYTES && !queue.entries.isEmpty();
        count++) {
      // A batch above the limit of a Raft entry would fail each of its commands.
      long newBatchBytes = batchBytes + takenBytes + queue.entries.element().sizeBytes();
      if (!items.isEmpty() && newBatchBytes > OperationValidator.MAX_SEAL_BYTES) {
        break;
      }
      Entry<T> entry = queue.entries.remove();
      items.add(entry.item());
      takenBytes += entry.sizeBytes();
      entryCount--;
    }
    queue.sizeBytes -= takenBytes;
    return takenBytes;
  }
}
