package io.seglog.replication.compaction;

import io.seglog.metadata.state.Range;
import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of compaction. */
public final class CompactionSettings {
  public static final Setting<Long> INDEX_BYTES =
      Setting.ofBytes(
          "compaction.index.bytes",
          "1GiB",
          "1KiB",
          "Memory for the keys of one pass, at about 24 bytes more than each key's size. A range"
              + " with more keys takes several passes.");
  public static final Setting<Long> RATE =
      Setting.ofBytes(
          "compaction.rate",
          "256MiB",
          "1KiB",
          "Bytes per second that one broker reads for compaction.");
  public static final Setting<Long> PRODUCER_DELAY =
      Setting.ofNanos(
          "compaction.producer.delay",
          Range.MIN_PRODUCER_RETENTION_SECONDS + "s",
          "0s",
          "Time for which the last five batches of a producer, and all later records, are not"
              + " compacted, so that a resent Kafka batch can be compared with them.");

  public static final List<Setting<?>> ALL = List.of(INDEX_BYTES, RATE, PRODUCER_DELAY);

  private CompactionSettings() {}
}
