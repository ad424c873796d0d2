package io.seglog.loadgen.workload;

import io.seglog.protocol.record.Compression;
import io.seglog.runtime.config.Setting;
import java.util.Arrays;
import java.util.List;

/** The keys of a workload file. */
final class WorkloadSettings {
  /** A key with this prefix is a topic config, such as {@code topic.config.retention.ms}. */
  static final String TOPIC_CONFIG_PREFIX = "topic.config.";

  static final Setting<Integer> TEAMS =
      Setting.ofInteger(
          "teams", 1, 1, 10_000, "Teams, each with its own topics, producers and readers.");
  static final Setting<Boolean> TEAMS_SKEWED =
      Setting.ofBoolean("teams.skewed", false, "Whether some teams send far more than the mean.");
  static final Setting<Boolean> GLOBAL_READER =
      Setting.ofBoolean(
          "global.reader", false, "Whether one more reader consumes the topics of all teams.");
  static final Setting<Boolean> RANDOM_TOPIC_NAMES =
      Setting.ofBoolean(
          "topic.names.random", false, "Whether topic names are hashes without a common prefix.");
  static final Setting<Boolean> TOPIC_CONFIGS_ENABLED =
      Setting.ofBoolean(
          "topic.configs",
          true,
          "If false, topics have default configs whatever the other keys say.");
  static final Setting<Integer> TOPICS =
      Setting.ofInteger("topics", 1, 1, 1_000_000, "Topics per team.");
  static final Setting<Integer> RANGES =
      Setting.ofInteger("ranges", 1, 1, 10_000, "Ranges per topic.");
  static final Setting<Double> TOPIC_ZIPF_EXPONENT =
      createDecimal("topic.zipf.exponent", 0, 10, "Skew over topics; 0 is uniform.");
  static final Setting<Integer> KEYS =
      Setting.ofInteger(
          "keys",
          1_000_000,
          1,
          Integer.MAX_VALUE,
          "Distinct keys; a key's hash selects the range.");
  static final Setting<Double> KEY_ZIPF_EXPONENT =
      createDecimal("key.zipf.exponent", 0, 10, "Skew over keys; 0 is uniform.");
  static final Setting<Long> HOT_SET_INTERVAL =
      Setting.ofNanos(
          "hot.set.interval",
          "0s",
          "0s",
          "Interval at which other topics become hot; 0s for never.");
  static final Setting<Long> VALUE_SIZE =
      Setting.ofBytes("value.size", "500", "32", "Mean value size.");
  static final Setting<Double> VALUE_SIZE_SIGMA =
      createDecimal(
          "value.size.sigma", 0.5, 3, "Standard deviation of the logarithm of the value size.");
  static final Setting<Double> VALUE_COMPRESSIBILITY =
      createDecimal(
          "value.compressibility",
          0,
          1,
          "Fraction of each value that is zeros; the rest is random.");
  static final Setting<Compression> COMPRESSION =
      new Setting<>(
          "compression", "none", "The producers' codec.", WorkloadSettings::parseCompression);
  static final Setting<Integer> PRODUCERS =
      Setting.ofInteger(
          "producers",
          1,
          1,
          1000,
          "Producers per team, each of which writes to all of its ranges.");
  static final Setting<Long> LINGER =
      Setting.ofNanos("linger", "1ms", "0ms", "The producers' batching delay.");
  static final Setting<Integer> READERS =
      Setting.ofInteger("readers", 1, 0, 100, "Readers of each range.");
  static final Setting<Integer> CONSUMERS_PER_READER =
      Setting.ofInteger(
          "consumers.per.reader",
          4,
          1,
          1000,
          "Consumers between which a reader divides the ranges.");
  static final Setting<Long> HOTTEST_SEGMENT_SIZE =
      Setting.ofBytes(
          "hottest.segment.size",
          "0",
          "0",
          "If not 0, segment.bytes of the hottest topic; colder topics get less.");
  static final Setting<Double> CHURN_RATE =
      createDecimal(
          "churn.rate", 0, 100_000, "Additional topics created, written and deleted per second.");
  static final Setting<Long> CHURN_LIFETIME =
      Setting.ofNanos(
          "churn.lifetime", "1s", "0s", "Time from the record of such a topic to its deletion.");
  static final Setting<Integer> SATURATION_BACKLOG =
      Setting.ofInteger(
          "saturation.backlog",
          200_000,
          1,
          Integer.MAX_VALUE,
          "At saturation, the limit of records that are unacknowledged or unread.");

  static final List<Setting<?>> ALL =
      List.of(
          TEAMS,
          TEAMS_SKEWED,
          GLOBAL_READER,
          RANDOM_TOPIC_NAMES,
          TOPIC_CONFIGS_ENABLED,
          TOPICS,
          RANGES,
          TOPIC_ZIPF_EXPONENT,
          KEYS,
          KEY_ZIPF_EXPONENT,
          HOT_SET_INTERVAL,
          VALUE_SIZE,
          VALUE_SIZE_SIGMA,
          VALUE_COMPRESSIBILITY,
          COMPRESSION,
          PRODUCERS,
          LINGER,
          READERS,
          CONSUMERS_PER_READER,
          HOTTEST_SEGMENT_SIZE,
          CHURN_RATE,
          CHURN_LIFETIME,
          SATURATION_BACKLOG);

  private WorkloadSettings() {}

  private static Setting<Double> createDecimal(
      String key, double defaultValue, int maximum, String description) {
    return new Setting<>(
        key,
        String.valueOf(defaultValue),
        description,
        text -> {
          if (!text.matches("\\d*\\.?\\d+") || Double.parseDouble(text) > maximum) {
            throw new IllegalArgumentException(
                "expected a number such as 0.5 in [0, " + maximum + "]");
          }
          return Double.parseDouble(text);
        });
  }

  private static Compression parseCompression(String text) {
    return Arrays.stream(Compression.values())
        .filter(compression -> compression.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "expected one of " + Arrays.toString(Compression.values())));
  }
}
