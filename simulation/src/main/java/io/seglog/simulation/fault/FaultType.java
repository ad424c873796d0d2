package io.seglog.simulation.fault;

import java.util.EnumSet;
import java.util.List;

/** The faults that a {@link FaultInjector} can inject. */
public enum FaultType {
  KILL,
  POWER_LOSS,
  /** A kill or power loss between two disk operations of a worker task or of the startup. */
  CRASH_DURING_WRITE,
  /** A power loss in a rack, a data center or the whole cluster. */
  CORRELATED_POWER_LOSS,
  PAUSE,
  CLOCK_JUMP,
  ISOLATION,
  PARTITION,
  /** Blocks random links in one direction each, so reachability is not even transitive. */
  ONE_WAY_PARTITION,
  NETWORK_DELAY,
  CONNECTION_RESET,
  /** Loses, duplicates and reorders datagrams. */
  UNRELIABLE_DATAGRAMS,
  SLOW_DISK,
  HUNG_DISK,
  FULL_DISK,
  IO_ERROR,
  BIT_FLIP,
  /** Reads of some synced blocks fail. */
  BAD_SECTOR,
  DISK_ROLLBACK,
  DISK_WIPE,
  /** Brokers start before their volumes are mounted, and later restart on them. */
  UNMOUNTED_VOLUME,
  JOIN,
  /** Other brokers with the same cluster.id were initialized separately, and contact these. */
  SECOND_INITIALIZATION,
  GRACEFUL_STOP,
  DRAIN,
  DECOMMISSION,
  /** A broker never returns, and the operator declares it lost. */
  PERMANENT_LOSS;

  /** Returns the faults that leave every broker and all synced data in place. */
  public static List<FaultType> listTransientTypes() {
    return List.copyOf(EnumSet.range(KILL, IO_ERROR));
  }
}
