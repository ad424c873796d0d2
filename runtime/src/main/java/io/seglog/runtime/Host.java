package io.seglog.runtime;

import io.seglog.runtime.disk.Disk;
import java.util.concurrent.Executor;

/** Creates the threads of one real or simulated process. Thread-safe. */
public interface Host {
  /** Starts an event loop. */
  Environment createEnvironment(String threadName);

  /**
   * Creates one thread for blocking {@link Disk} calls, which runs tasks in submission order. A
   * task returns its result with {@link EventLoop#execute}. It must end without waiting for another
   * thread, because the simulator runs each task to completion. An exception from it is fatal.
   */
  Executor createWorker(String threadName);

  /** Returns the CPU time of all threads of the process, or 0 if it is unknown. */
  long getCpuNanos();

  /** Returns the time that the JVM has spent compiling, or 0 if it is unknown. */
  long getCompilationNanos();

  /** Stops the process at once, as after an exception on one of its threads. */
  void failProcess(Throwable cause);
}
