package io.seglog.runtime.simulated;

import java.time.Duration;

/**
 * The processors of one machine, which its running threads share equally. Until {@link
 * #setCoreCount} is called, work takes no virtual time.
 *
 * <p>The costs are those of a small broker with cold caches. {@code BYTE_NANOS} stands for the work
 * that a message causes, and fits metadata and small records. It overstates large records.
 */
public final class SimulatedCpu {
  static final long WAKEUP_NANOS = 25_000;
  static final long TASK_NANOS = 3_000;
  static final long SOCKET_CALL_NANOS = 20_000;
  static final long DISK_TASK_NANOS = 80_000;
  static final long FRAME_NANOS = 5_000;
  static final long BYTE_NANOS = 150;

  /** The work after which an event loop lets virtual time catch up. */
  static final long TIME_SLICE_NANOS = 500_000;

  private final Simulator simulator;
  private double coreCount = Double.POSITIVE_INFINITY;
  private int runningThreadCount;
  private long usedNanos;
  private int slowdownFactor = 1;
  private long warmUpEndNanos;

  SimulatedCpu(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Limits the machine to {@code newCoreCount} cores, which may be a fraction of one. */
  public void setCoreCount(double newCoreCount) {
    if (!(newCoreCount > 0)) {
      throw new IllegalArgumentException("coreCount=" + newCoreCount + " must be positive");
    }
    coreCount = newCoreCount;
  }

  /** Returns the CPU time that the machine's processes have used while it had a limit. */
  public long getUsedNanos() {
    return usedNanos;
  }

  /** Multiplies the CPU time of all work by {@code factor}, as on a throttled processor. */
  public void setSlowdownFactor(int factor) {
    slowdownFactor = factor;
    warmUpEndNanos = 0;
  }

  /**
   * Models a cold JVM: work costs {@code factor} times as much, and the JVM reports compilation,
   * until the machine has used {@code cpuTime} in total.
   */
  public void startWarmUp(int factor, Duration cpuTime) {
    slowdownFactor = factor;
    warmUpEndNanos = cpuTime.toNanos();
  }

  long getCompilationNanos() {
    return Math.min(usedNanos, warmUpEndNanos);
  }

  long scaleWork(long cpuNanos) {
    return warmUpEndNanos > 0 && usedNanos >= warmUpEndNanos ? cpuNanos : slowdownFactor * cpuNanos;
  }

  boolean isLimited() {
    return Double.isFinite(coreCount);
  }

  /**
   * Runs {@code continuation} once {@code cpuNanos} are served, and returns the time until then.
   */
  long serveWork(long cpuNanos, Runnable continuation) {
    runningThreadCount++;
    usedNanos += cpuNanos;
    long elapsedNanos = (long) ((double) cpuNanos * Math.max(1, runningThreadCount / coreCount));
    simulator.scheduleNanos(
        elapsedNanos,
        () -> {
          runningThreadCount--;
          continuation.run();
        });
    return elapsedNanos;
  }
}
