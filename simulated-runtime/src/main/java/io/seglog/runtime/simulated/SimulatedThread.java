package io.seglog.runtime.simulated;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * An event loop or a worker. Each of its tasks runs atomically, and its CPU time passes afterwards.
 */
abstract class SimulatedThread implements Executor {
  final Simulator simulator;
  final SimulatedProcess process;
  final Queue<Runnable> tasks = new ArrayDeque<>();
  private final String name;
  private final SimulatedCpu cpu;
  private boolean paused;
  private long unservedNanos;
  private long cpuNanos;
  private long runQueueNanos;

  SimulatedThread(Simulator simulator, SimulatedProcess process, String name) {
    this.simulator = simulator;
    this.process = process;
    this.name = name;
    cpu = process.getMachine().getCpu();
  }

  /** Schedules the thread if it has work and is able to run. */
  abstract void requestWakeup();

  @Override
  public final void execute(Runnable task) {
    if (simulator.getCurrentThread() instanceof SimulatedWorker worker) {
      worker.deferSubmission(() -> execute(task));
    } else if (process.isAlive()) {
      tasks.add(task);
      requestWakeup();
    }
  }

  final boolean isRunnable() {
    return !paused && process.isRunnable();
  }

  final void pauseIfNamed(String namePrefix) {
    paused |= name.startsWith(namePrefix);
  }

  final void resumeThread() {
    paused = false;
    requestWakeup();
  }

  final long getCpuNanos() {
    return cpuNanos;
  }

  /** Returns the time for which this thread had work, but no core. */
  final long getRunQueueNanos() {
    return runQueueNanos;
  }

  final void chargeCpu(long nanos) {
    if (cpu.isLimited()) {
      unservedNanos += cpu.scaleWork(nanos);
    }
  }

  final boolean isTimeSliceUsed() {
    return unservedNanos >= SimulatedCpu.TIME_SLICE_NANOS;
  }

  /** Runs {@code continuation} when the charged CPU time has passed, or inline if there is none. */
  final void awaitCpu(Runnable continuation) {
    long workNanos = unservedNanos;
    if (workNanos == 0) {
      continuation.run();
      return;
    }
    unservedNanos = 0;
    cpuNanos += workNanos;
    runQueueNanos += cpu.serveWork(workNanos, continuation) - workNanos;
  }

  final void runTask(Runnable task) {
    chargeCpu(SimulatedCpu.TASK_NANOS);
    simulator.setCurrentThread(this);
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      process.failProcess(e);
    } finally {
      simulator.setCurrentThread(null);
    }
  }

  @Override
  public final String toString() {
    return process.getMachine().getHostName() + "/" + name;
  }
}
