package io.seglog.runtime.simulated;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** An event loop or a worker. Each of its tasks runs atomically, in zero virtual time. */
abstract class SimulatedThread implements Executor {
  final Simulator simulator;
  final SimulatedProcess process;
  final Queue<Runnable> tasks = new ArrayDeque<>();
  private final String name;

  SimulatedThread(Simulator simulator, SimulatedProcess process, String name) {
    this.simulator = simulator;
    this.process = process;
    this.name = name;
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

  final void runTask(Runnable task) {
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
