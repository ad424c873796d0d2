package io.seglog.systemtests.fault;

/** The faults that the suite injects into real brokers. */
public enum ProcessFaultType {
  /** SIGKILL of one broker. */
  KILL,
  /** SIGTERM of one broker. */
  STOP,
  /** SIGSTOP of one broker. */
  PAUSE,
  /** One broker, rack or data center is isolated from the other brokers, but not from clients. */
  PARTITION,
  /** Random directed links between brokers fail. */
  PARTIAL_PARTITION,
  /** SIGKILL or SIGSTOP of a rack. */
  RACK_LOSS,
  /** SIGKILL or SIGSTOP of a data center. */
  DATACENTER_LOSS,
  /** SIGKILL or SIGSTOP of a majority of one shard's voters. */
  SHARD_QUORUM_LOSS,
  /** Brokers are killed and restarted without waiting for the previous recovery. */
  OVERLAPPING_KILLS,
  /** SIGKILL of every broker. */
  KILL_ALL,
  /** A broker restarts with an empty data directory. */
  DISK_WIPE,
  /** A broker restarts with an earlier copy of its data directory. */
  DISK_ROLLBACK,
  /** Bits flip in the files of a running broker, which later restarts. */
  BIT_FLIPS,
  /** A broker joins, and another of its data center is decommissioned. */
  REPLACEMENT,
  /** The brokers of a rack hear no other broker, so their followers get uncommitted batches. */
  INBOUND_PARTITION,
  /** A broker runs on an empty mount point, and then restarts with its volume. */
  UNMOUNTED_VOLUME,
  /** Both catalog roots of a broker's store are damaged, so that the store cannot open. */
  DAMAGED_STORE,
  /** SIGKILL or SIGSTOP of a data center, and of one more broker before the failover has ended. */
  DATACENTER_AND_BROKER_LOSS,
  /** SIGKILL or SIGSTOP of a data center, and of one more broker after the failover. */
  DATACENTER_THEN_BROKER_LOSS;

  public boolean needsRelay() {
    return this == PARTITION || this == PARTIAL_PARTITION || this == INBOUND_PARTITION;
  }
}
