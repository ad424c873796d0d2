package io.seglog.runtime.simulated;

import java.util.ArrayList;
import java.util.List;

/**
 * A worker whose tasks each take one disk latency. A task runs at a random instant of that period,
 * and the tasks that it submits to other threads are released at the end. While the disk is hung,
 * no task runs.
 */
final class SimulatedWorker extends SimulatedThread {
  private static final long BLOCKED_POLL_INTERVAL_NANOS = 10_000_000;

  private final List<Runnable> deferredSubmissions = new ArrayList<>();
  private final SimulatedDisk disk;
  private boolean busy;

  SimulatedWorker(Simulator simulator, SimulatedProcess process, String name) {
    super(simulator, process, name);
    disk = process.getMachine().getDisk();
  }

  void deferSubmission(Runnable submission) {
    deferredSubmissions.add(submission);
  }

  @Override
  void requestWakeup() {
    if (busy || !isRunnable() || tasks.isEmpty()) {
      return;
    }
    busy = true;
    long latencyNanos = disk.drawLatencyNanos();
    long remainingNanos = simulator.getRandom().nextLong(latencyNanos + 1);
    simulator.scheduleNanos(latencyNanos - remainingNanos, () -> runNextTask(remainingNanos));
  }

  private void runNextTask(long remainingNanos) {
    if (isRunnable() && !disk.isHung()) {
      runTask(tasks.remove());
      long delayNanos = remainingNanos + disk.takeBadSectorDelayNanos();
      List<Integer> transferSizes = disk.takeTransferSizes();
      chargeCpu(SimulatedCpu.DISK_TASK_NANOS);
      awaitCpu(() ->
          disk.awaitTransfers(
              transferSizes.iterator(),
              () -> simulator.scheduleNanos(delayNanos, this::completeTask)));
    } else if (process.isAlive()) {
      simulator.scheduleNanos(BLOCKED_POLL_INTERVAL_NANOS, () -> runNextTask(remainingNanos));
    }
  }

  private void completeTask() {
    deferredSubmissions.forEach(Runnable::run);
    deferredSubmissions.clear();
    busy = false;
    requestWakeup();
  }
}
