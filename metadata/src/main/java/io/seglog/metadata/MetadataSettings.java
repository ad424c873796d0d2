package io.seglog.metadata;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of the shard state machine, the shard leader and the router. */
public final class MetadataSettings {
  public static final Setting<Long> QUEUE_BYTES =
      Setting.ofBytes(
          "metadata.queue.bytes",
          "8MiB",
          "4KiB",
          "Memory for the waiting operations of one shard and priority class.");
  public static final Setting<Long> CACHE_BYTES =
      Setting.ofBytes(
          "metadata.cache.bytes",
          "2MiB",
          "0",
          "Memory for each of the two topic caches: the router's and the shard leaders'.");
  public static final Setting<Long> STATE_BYTES =
      Setting.ofBytes(
          "metadata.state.bytes",
          "8GiB",
          "1KiB",
          "Memory for topics, ranges, segments and producer state, divided among the shards that a"
              + " broker hosts by their share of the topic names. A shard refuses new topics beyond"
              + " its share, and committed offsets beyond half of it. Its existing ranges may"
              + " exceed the share while its voters are below `state.bytes`.");
  public static final Setting<Integer> SHARD_MAX_RANGES =
      Setting.ofInteger(
          "metadata.shard.max.ranges",
          1_000_000,
          1,
          Integer.MAX_VALUE,
          "Number of ranges beyond which a shard refuses new ones.");
  public static final Setting<Integer> SPLIT_RANGES =
      Setting.ofInteger(
          "metadata.split.ranges",
          16_384,
          1,
          Integer.MAX_VALUE,
          "Number of ranges beyond which a shard splits.");
  public static final Setting<Long> SPLIT_BYTES =
      Setting.ofBytes(
          "metadata.split.bytes",
          "32MiB",
          "1KiB",
          "Memory for topics, segments, producer state and groups beyond which a shard splits."
              + " The default is lowered to a sixteenth of the heap.");
  public static final Setting<Long> SHARD_MAX_OFFSET_BYTES =
      Setting.ofBytes(
          "metadata.shard.max.offset.bytes",
          "64MiB",
          "1KiB",
          "Memory for committed offsets beyond which a shard refuses additional ones.");
  public static final Setting<Long> SHARD_MAX_REGISTER_BYTES =
      Setting.ofBytes(
          "metadata.shard.max.register.bytes",
          "256MiB",
          "1KiB",
          "Memory for registers, such as transactional ids, beyond which a shard refuses them.");
  public static final Setting<Integer> REGISTER_PRINCIPAL_PERCENT =
      Setting.ofInteger(
          "metadata.register.principal.percent",
          25,
          1,
          100,
          "Share of a shard's memory for registers beyond which a principal can create no"
              + " transactional id.");

  public static final Setting<Long> REPAIR_GRACE_PERIOD =
      Setting.ofNanos(
          "repair.grace.period",
          "5m",
          "0s",
          "Time that a broker or its disk must be down before its sealed segments are copied to"
              + " other brokers.");

  public static final Setting<Integer> RELAY_MIN_BROKERS =
      Setting.ofInteger(
          "metadata.relay.min.brokers",
          64,
          1,
          Integer.MAX_VALUE,
          "Cluster size from which the brokers of a rack reach each shard through one of them, so"
              + " that a shard leader has one connection per rack.");

  public static final List<Setting<?>> ALL =
      List.of(
          REPAIR_GRACE_PERIOD,
          RELAY_MIN_BROKERS,
          QUEUE_BYTES,
          CACHE_BYTES,
          STATE_BYTES,
          SHARD_MAX_RANGES,
          SPLIT_RANGES,
          SPLIT_BYTES,
          SHARD_MAX_OFFSET_BYTES,
          SHARD_MAX_REGISTER_BYTES,
          REGISTER_PRINCIPAL_PERCENT);

  private MetadataSettings() {}
}
