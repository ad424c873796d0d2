package io.seglog.runtime.simulated;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.LoadMeter;
import io.seglog.runtime.LoopLoad;
import io.seglog.runtime.PacingPolicy;
import io.seglog.runtime.ThreadTimes;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose iterations run the ready network events and then the tasks. A random wakeup
 * delay batches events and varies the interleaving of the loops of one process.
 */
final class SimulatedEventLoop extends SimulatedThread implements EventLoop {
  private static final long MIN_WAKEUP_NANOS = 2_000;
  private static final long MAX_WAKEUP_NANOS = 50_000;
  private static final long MAX_PREEMPTION_NANOS = 2_000_000;
  private static final int WAKEUPS_PER_PREEMPTION = 100;

  /** Lets virtual time advance although a task keeps resubmitting itself. */
  private static final int MAX_NEW_TASKS_PER_ITERATION = 16;

  private final Queue<Runnable> networkEvents = new ArrayDeque<>();
  private final LoadMeter loadMeter;
  private final PacingPolicy pacing;
  private boolean isPollScheduled;
  private boolean isRunScheduled;

  SimulatedEventLoop(Simulator simulator, SimulatedProcess process, String name) {
    super(simulator, process, name);
    loadMeter =
        new LoadMeter(
            simulator::getNanoTime, () -> new ThreadTimes(getCpuNanos(), getRunQueueNanos()));
    pacing = new PacingPolicy(simulator::getNanoTime, loadMeter::getLoad);
  }

  @Override
  public PacingPolicy getPacing() {
    return pacing;
  }

  @Override
  public LoopLoad getLoad() {
    return loadMeter.getLoad();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = new Timer(task);
    timer.expiry = simulator.scheduleNanos(delayNanos, () -> execute(timer));
    return timer;
  }

  void addNetworkEvent(Runnable event) {
    if (process.isAlive()) {
      networkEvents.add(event);
      requestWakeup();
    }
  }

  @Override
  void requestWakeup() {
    if (isRunScheduled || !isRunnable() || (tasks.isEmpty() && networkEvents.isEmpty())) {
      return;
    }
    long pollDelayNanos = tasks.isEmpty() ? pacing.getPollDelayNanos() : 0;
    if (pollDelayNanos > 0) {
      schedulePoll(pollDelayNanos);
      return;
    }
    isRunScheduled = true;
    RandomGenerator random = simulator.getRandom();
    long limitNanos =
        random.nextInt(WAKEUPS_PER_PREEMPTION) == 0 ? MAX_PREEMPTION_NANOS : MAX_WAKEUP_NANOS;
    simulator.scheduleNanos(random.nextLong(MIN_WAKEUP_NANOS, limitNanos), this::runIteration);
  }

  private void schedulePoll(long delayNanos) {
    if (!isPollScheduled) {
      isPollScheduled = true;
      simulator.scheduleNanos(
          delayNanos,
          () -> {
            isPollScheduled = false;
            requestWakeup();
          });
    }
  }

  private void runIteration() {
    chargeCpu(SimulatedCpu.WAKEUP_NANOS);
    if (pacing.getPollDelayNanos() > 0) {
      runTasks();
    } else {
      pacing.beginPoll();
      runQueue(networkEvents, networkEvents.size(), this::runTasks);
    }
  }

  private void runTasks() {
    int maxCount = tasks.size() + simulator.getRandom().nextInt(MAX_NEW_TASKS_PER_ITERATION);
    runQueue(tasks, maxCount, () -> awaitCpu(this::endIteration));
  }

  private void endIteration() {
    isRunScheduled = false;
    requestWakeup();
  }

  private void runQueue(Queue<Runnable> queue, int maxCount, Runnable continuation) {
    for (int i = 0; i < maxCount && !queue.isEmpty() && isRunnable(); i++) {
      if (isTimeSliceUsed()) {
        int remainingCount = maxCount - i;
        awaitCpu(() -> runQueue(queue, remainingCount, continuation));
        return;
      }
      runTask(queue.remove());
    }
    continuation.run();
  }

  /** Stays cancellable between its expiry and its turn in the task queue. */
  private static final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable task;
    private Cancellable expiry = Cancellable.NONE;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      expiry.cancel();
    }
  }
}
