package io.seglog.metadata.hosting;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of {@link ShardHost}. */
public final class HostingSettings {
  public static final Setting<Long> ELECTION_TIMEOUT =
      Setting.ofNanos(
          "shard.election.timeout",
          "700ms",
          "70ms",
          "Silence of a shard leader after which an election starts. The heartbeat interval and the"
              + " other Raft timeouts are proportional to it. Use one value on all brokers.");

  public static final Setting<Long> REPLACEMENT_DELAY =
      Setting.ofNanos(
          "shard.member.replacement.delay",
          "30s",
          "1s",
          "Time for which a shard member may be silent or have a stalled disk before another broker"
              + " replaces it. If two voters are silent, one to two fifteenths of it apply.");

  public static final Setting<Long> REBALANCE_INTERVAL =
      Setting.ofNanos(
          "shard.rebalance.interval",
          "2s",
          "100ms",
          "Minimum time between two moves of a shard member or leader that one broker starts to"
              + " balance the cluster.");

  public static final Setting<Long> MIN_COMPACTION_BYTES =
      Setting.ofBytes(
          "shard.compaction.min.bytes",
          "256KiB",
          "1KiB",
          "A shard replica replaces its Raft log with a snapshot when the log exceeds both this"
              + " size and about that of the previous snapshot.");

  public static final Setting<Boolean> AUTOMATIC_SPLITS =
      Setting.ofBoolean(
          "shard.split.automatic",
          true,
          "Whether a shard splits when it outgrows `metadata.split.ranges` or"
              + " `metadata.split.bytes`, or when the cluster outgrows its shard count.");
  public static final Setting<Long> SPLIT_INTERVAL =
      Setting.ofNanos(
          "shard.split.interval",
          "10s",
          "100ms",
          "Minimum time between two automatic splits that one broker starts. A split also waits"
              + " for a random time with this mean.");

  public static final List<Setting<?>> ALL =
      List.of(
          AUTOMATIC_SPLITS,
          SPLIT_INTERVAL,
          ELECTION_TIMEOUT,
          REPLACEMENT_DELAY,
          REBALANCE_INTERVAL,
          MIN_COMPACTION_BYTES);

  private HostingSettings() {}
}
