package io.seglog.runtime.simulated;

import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The threads and sockets of one run of a program on a {@link SimulatedMachine}. */
public final class SimulatedProcess implements Host {
  private final Simulator simulator;
  private final SimulatedMachine machine;
  private final PoisoningAllocator allocator = new PoisoningAllocator();
  private final Metrics metrics = new Metrics();
  private final MemoryTree memory = new MemoryTree(metrics);
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final SocketTable sockets = new SocketTable();
  private Consumer<Throwable> failureHandler;
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(Simulator simulator, SimulatedMachine machine) {
    this.simulator = simulator;
    this.machine = machine;
    failureHandler =
        cause -> {
          throw simulator.createProcessFailure(machine.getHostName(), cause);
        };
  }

  @Override
  public Environment createEnvironment(String threadName) {
    var eventLoop = new SimulatedEventLoop(simulator, this, threadName);
    threads.add(eventLoop);
    return new Environment(
        eventLoop,
        machine.getClock(),
        simulator.splitRandom(),
        new EventLoopNetwork(eventLoop),
        allocator,
        metrics,
        memory);
  }

  @Override
  public Executor createWorker(String threadName) {
    var worker = new SimulatedWorker(simulator, this, threadName);
    threads.add(worker);
    return worker;
  }

  @Override
  public long getCpuNanos() {
    return threads.stream().mapToLong(SimulatedThread::getCpuNanos).sum();
  }

  @Override
  public long getCompilationNanos() {
    return machine.getCpu().getCompilationNanos();
  }

  @Override
  public void failProcess(Throwable cause) {
    if (alive) {
      machine.killProcess();
      simulator.reportAfterEvent(() -> failureHandler.accept(cause));
    }
  }

  /**
   * Passes the cause of this process's failure to {@code handler}, after the process has ended. By
   * default, a failure fails the simulation.
   */
  public void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  /** Returns the bytes of the unreleased buffers of its environments, without frames. */
  public long getBufferBytes() {
    return allocator.getUsedBytes();
  }

  public Metrics getMetrics() {
    return metrics;
  }

  public MemoryTree getMemory() {
    return memory;
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Stops or resumes all threads, like SIGSTOP. The kernel still accepts connections and data. */
  public void setPaused(boolean paused) {
    this.paused = paused;
    threads.forEach(SimulatedThread::requestWakeup);
  }

  /** Stops the threads whose names start with {@code namePrefix}, like a deadlock. */
  public void pauseThreads(String namePrefix) {
    threads.forEach(thread -> thread.pauseIfNamed(namePrefix));
  }

  /** Undoes {@link #pauseThreads}. */
  public void resumeThreads() {
    threads.forEach(SimulatedThread::resumeThread);
  }

  boolean isRunnable() {
    return alive && !paused;
  }

  SocketTable getSockets() {
    return sockets;
  }

  void terminate(boolean notifyPeers) {
    alive = false;
    List.copyOf(sockets.connections()).forEach(connection -> connection.closeSocket(notifyPeers));
  }
}
