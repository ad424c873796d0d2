package io.seglog.kafka.connection;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The settings of the Kafka listener. */
public final class KafkaSettings {
  public static final Setting<Boolean> AUTO_CREATE_TOPICS =
      Setting.ofBoolean(
          "kafka.auto.create.topics",
          false,
          "Whether a Kafka client's metadata request creates a missing topic."
              + " Off, because a typing error or a running client would create or recreate"
              + " topics.");
  public static final Setting<Integer> DEFAULT_PARTITION_COUNT =
      Setting.ofInteger(
          "kafka.default.partitions",
          1,
          1,
          1024,
          "Partitions of a topic that a Kafka client creates without a count.");
  public static final Setting<Long> MEMORY_BYTES =
      Setting.ofBytes(
          "kafka.memory.bytes",
          "128MiB",
          "1MiB",
          "Memory for each of: one decoded Kafka request, the fetch sessions, the batches read"
              + " ahead for them, and the listing of all topics.");

  public static final List<Setting<?>> ALL =
      List.of(AUTO_CREATE_TOPICS, DEFAULT_PARTITION_COUNT, MEMORY_BYTES);

  private KafkaSettings() {}
}
