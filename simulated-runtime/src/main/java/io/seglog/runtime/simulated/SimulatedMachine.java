package io.seglog.runtime.simulated;

import static java.util.Objects.requireNonNull;

import io.seglog.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A host name, a clock, processors and a disk, which outlive the one process that runs on them at a
 * time.
 */
public final class SimulatedMachine {
  private static final long INITIAL_EPOCH_MILLIS = 1_800_000_000_000L;

  private final Simulator simulator;
  private final String hostName;
  private final SimulatedDisk disk;
  private final SimulatedCpu cpu;
  private final Clock clock = new MachineClock();
  private @Nullable SimulatedProcess process;
  private boolean powered = true;
  private long nanoTimeOrigin;
  private double driftRate;
  private long driftStartNanos;
  private long earlierDriftNanos;
  private long epochOriginMillis = INITIAL_EPOCH_MILLIS;
  private long networkDelayNanos;
  private final NetworkInterface networkInterface;

  SimulatedMachine(Simulator simulator, String hostName) {
    this.simulator = simulator;
    this.hostName = hostName;
    disk = new SimulatedDisk(simulator);
    cpu = new SimulatedCpu(simulator);
    networkInterface = new NetworkInterface(simulator);
    resetNanoTimeOrigin();
  }

  public String getHostName() {
    return hostName;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedCpu getCpu() {
    return cpu;
  }

  /** Powers the machine on if necessary, and starts a process that has no threads yet. */
  public SimulatedProcess startProcess() {
    if (process != null) {
      throw new IllegalStateException("hostName=" + hostName + " already runs a process");
    }
    powered = true;
    process = new SimulatedProcess(simulator, this);
    return process;
  }

  public boolean isProcessRunning() {
    return process != null;
  }

  public SimulatedProcess getProcess() {
    return requireNonNull(process, () -> "hostName=" + hostName + " runs no process");
  }

  /**
   * Ends the process, if any, like SIGKILL. Peers see their connections close, and new ones are
   * refused. Unsynced writes stay in the page cache, where a later power loss can drop them.
   */
  public void killProcess() {
    if (process != null) {
      process.terminate(powered);
      process = null;
      disk.cancelOperationTrigger();
    }
  }

  /** Cuts the power with a randomly chosen {@link UnsyncedDataPolicy}. */
  public void cutPower() {
    cutPower(UnsyncedDataPolicy.choosePolicy(simulator.getRandom()));
  }

  /** Ends the process without notice to its peers. The machine is silent until its next process. */
  public void cutPower(UnsyncedDataPolicy policy) {
    powered = false;
    killProcess();
    disk.resolveUnsyncedData(policy);
    resetNanoTimeOrigin();
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void shiftWallClock(Duration offset) {
    epochOriginMillis += offset.toMillis();
  }

  public NetworkInterface getNetworkInterface() {
    return networkInterface;
  }

  /** Adds {@code delay} to each packet that this machine sends to or receives from another. */
  public void setNetworkDelay(Duration delay) {
    networkDelayNanos = delay.toNanos();
  }

  @Override
  public String toString() {
    return hostName;
  }

  @Nullable SimulatedProcess findProcess() {
    return process;
  }

  boolean isPowered() {
    return powered;
  }

  long getNetworkDelayNanos() {
    return networkDelayNanos;
  }

  /** Makes both clocks gain {@code newDriftRate} seconds per second. Timers are not affected. */
  public void setClockDrift(double newDriftRate) {
    earlierDriftNanos = getClockNanos() - simulator.getNanoTime();
    driftStartNanos = simulator.getNanoTime();
    driftRate = newDriftRate;
  }

  private long getClockNanos() {
    long nowNanos = simulator.getNanoTime();
    return nowNanos
        + earlierDriftNanos
        + (long) (driftRate * (double) (nowNanos - driftStartNanos));
  }

  Clock getClock() {
    return clock;
  }

  /** The origin may be negative, which exposes code that treats 0 as a time in the past. */
  private void resetNanoTimeOrigin() {
    nanoTimeOrigin = simulator.getRandom().nextLong(-1L << 50, 1L << 50);
  }

  private final class MachineClock implements Clock {
    @Override
    public long getNanoTime() {
      return nanoTimeOrigin + getClockNanos();
    }

    @Override
    public long getEpochMillis() {
      return epochOriginMillis + TimeUnit.NANOSECONDS.toMillis(getClockNanos());
    }
  }
}
