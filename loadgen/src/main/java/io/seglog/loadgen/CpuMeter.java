package io.seglog.loadgen;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Measures the CPU time of local processes, which may exit and be replaced. */
final class CpuMeter {
  private final Supplier<List<ProcessHandle>> processes;
  private final Map<ProcessHandle, Duration> lastCpuTimes = new HashMap<>();

  CpuMeter(Supplier<List<ProcessHandle>> processes) {
    this.processes = processes;
  }

  /** Returns the user and system CPU time since the last call. */
  long takeCpuNanos() {
    long cpuNanos = 0;
    for (ProcessHandle process : processes.get()) {
      Duration lastCpuTime = lastCpuTimes.getOrDefault(process, Duration.ZERO);
      Duration cpuTime = process.info().totalCpuDuration().orElse(lastCpuTime);
      lastCpuTimes.put(process, cpuTime);
      cpuNanos += cpuTime.minus(lastCpuTime).toNanos();
    }
    return cpuNanos;
  }
}
