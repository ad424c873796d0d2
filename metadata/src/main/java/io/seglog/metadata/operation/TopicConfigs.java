package io.seglog.metadata.operation;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.config.Units;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The topic configuration keys, which follow Kafka's. The state machine applies the defaults, so a
 * change to one needs a new command version.
 */
public final class TopicConfigs {
  /** The retention that keeps everything. */
  public static final long UNLIMITED = -1;

  private static final String NO_RECOMPRESSION = "Batches keep the codec of their producer.";
  private static final String NO_TIERED_STORAGE = "Tiered storage is not supported.";
  private static final long MIN_RETENTION_MARGIN_MILLIS = 5000;
  private static final int RETENTION_MARGIN_DIVISOR = 10;

  private static final Setting<Long> SEGMENT_BYTES =
      declareInteger(
          "segment.bytes", 256L << 20, 1, Integer.MAX_VALUE, "Size at which a segment is sealed.");
  private static final Setting<Long> SEGMENT_MILLIS =
      declareInteger(
          "segment.ms",
          TimeUnit.HOURS.toMillis(1),
          1,
          Long.MAX_VALUE,
          "Age at which a segment is sealed.");
  public static final Setting<Long> RETENTION_MILLIS =
      declareInteger(
          "retention.ms",
          TimeUnit.DAYS.toMillis(7),
          UNLIMITED,
          Long.MAX_VALUE,
          "Time for which a segment is kept after its seal; -1 is unlimited.");
  public static final Setting<Long> RETENTION_BYTES =
      declareInteger(
          "retention.bytes",
          UNLIMITED,
          UNLIMITED,
          Long.MAX_VALUE,
          "Sealed bytes that each range keeps at least; -1 is unlimited.");
  private static final Setting<Long> MAX_BATCH_BYTES =
      declareInteger(
          "max.message.bytes",
          (1 << 20) + (16 << 10),
          1,
          Frames.MAX_SIZE_BYTES / 2,
          "Largest record batch.");

  /** The only key whose value is a list. */
  public static final Setting<String> CLEANUP_POLICY =
      new Setting<>(
          "cleanup.policy",
          "delete",
          "delete applies the retention, and compact keeps the last record of each key.",
          TopicConfigs::parseCleanupPolicy);

  private static final Setting<Long> TOMBSTONE_RETENTION_MILLIS =
      declareInteger(
          "delete.retention.ms",
          TimeUnit.DAYS.toMillis(1),
          0,
          Long.MAX_VALUE,
          "Time for which a tombstone is kept after compaction has removed its key's earlier"
              + " records.");
  private static final Setting<Long> MIN_LAG_MILLIS =
      declareInteger(
          "min.compaction.lag.ms",
          0,
          0,
          Long.MAX_VALUE,
          "Time after its seal for which a segment is not compacted.");
  private static final Setting<Long> MAX_LAG_MILLIS =
      declareInteger(
          "max.compaction.lag.ms",
          Long.MAX_VALUE,
          1,
          Long.MAX_VALUE,
          "Age at which a segment is sealed and compacted, whatever the dirty ratio.");
  private static final Setting<Double> MIN_DIRTY_RATIO =
      new Setting<>(
          "min.cleanable.dirty.ratio",
          "0.5",
          "Share of uncompacted bytes at which a range is compacted.",
          TopicConfigs::parseRatio);
  private static final Setting<String> TIMESTAMP_TYPE =
      declareChoice(
          "message.timestamp.type",
          "LogAppendTime replaces the producer's timestamps by the leader's time.",
          "CreateTime",
          "LogAppendTime");
  private static final Setting<Long> MAX_BEFORE_MILLIS =
      declareInteger(
          "message.timestamp.before.max.ms",
          Long.MAX_VALUE,
          0,
          Long.MAX_VALUE,
          "Limit on how far a timestamp precedes the leader's time.");
  private static final Setting<Long> MAX_AFTER_MILLIS =
      declareInteger(
          "message.timestamp.after.max.ms",
          Long.MAX_VALUE,
          0,
          Long.MAX_VALUE,
          "Limit on how far a timestamp follows the leader's time.");
  private static final Setting<Long> MAX_DIFFERENCE_MILLIS =
      declareInteger(
          "message.timestamp.difference.max.ms",
          Long.MAX_VALUE,
          0,
          Long.MAX_VALUE,
          "Both limits on timestamps, as Kafka 3 names them.");

  private static final Setting<String> PLACEMENT_GROUP =
      new Setting<>(
          "placement.group",
          "",
          "Topics with the same value share few leaders. If empty, those with the same writers do.",
          TopicConfigs::parsePlacementGroup);

  /** Every accepted key. Those declared in this list exist for Kafka tools and have no effect. */
  public static final List<Setting<?>> ALL =
      List.of(
          SEGMENT_BYTES,
          SEGMENT_MILLIS,
          RETENTION_MILLIS,
          RETENTION_BYTES,
          MAX_BATCH_BYTES,
          CLEANUP_POLICY,
          TOMBSTONE_RETENTION_MILLIS,
          MIN_LAG_MILLIS,
          MAX_LAG_MILLIS,
          MIN_DIRTY_RATIO,
          TIMESTAMP_TYPE,
          MAX_BEFORE_MILLIS,
          MAX_AFTER_MILLIS,
          MAX_DIFFERENCE_MILLIS,
          PLACEMENT_GROUP,
          declareInteger("min.insync.replicas", 2, 1, 2, "An append always needs two replicas."),
          declareInteger("flush.messages", 1, 1, Long.MAX_VALUE, "Every append is fsynced."),
          declareIgnored("flush.ms", "Every append is fsynced."),
          declareIgnored("file.delete.delay.ms", "Space is reclaimed in the background."),
          declareIgnored("index.interval.bytes", "The index is sized automatically."),
          declareIgnored("segment.index.bytes", "The index is sized automatically."),
          declareIgnored("segment.jitter.ms", "Rolls are batched."),
          declareChoice(
              "compression.type",
              NO_RECOMPRESSION,
              "producer",
              "uncompressed",
              "gzip",
              "snappy",
              "lz4",
              "zstd"),
          declareInteger("compression.gzip.level", -1, -1, 9, NO_RECOMPRESSION),
          declareInteger("compression.lz4.level", 9, 1, 17, NO_RECOMPRESSION),
          declareInteger("compression.zstd.level", 3, -131_072, 22, NO_RECOMPRESSION),
          Setting.ofBoolean("preallocate", false, "Files are allocated automatically."),
          Setting.ofBoolean("message.downconversion.enable", false, "Batches are never converted."),
          declareInteger("local.retention.ms", -2, -2, Long.MAX_VALUE, NO_TIERED_STORAGE),
          declareInteger("local.retention.bytes", -2, -2, Long.MAX_VALUE, NO_TIERED_STORAGE),
          declareChoice("remote.storage.enable", NO_TIERED_STORAGE, "false"),
          Setting.ofBoolean("remote.log.copy.disable", false, NO_TIERED_STORAGE),
          Setting.ofBoolean("remote.log.delete.on.disable", false, NO_TIERED_STORAGE),
          declareChoice(
              "unclean.leader.election.enable", "Only an operator can accept data loss.", "false"));

  public static final TopicConfig DEFAULT_CONFIG = createConfig(Settings.DEFAULTS);

  private TopicConfigs() {}

  /** Returns the effective values under normalized {@code overrides}. */
  public static TopicConfig resolveConfig(List<ConfigEntry> overrides) {
    return overrides.isEmpty() ? DEFAULT_CONFIG : createConfig(createSettings(overrides));
  }

  /** Returns the stored values under normalized {@code overrides}, also those without effect. */
  public static Settings createSettings(List<ConfigEntry> overrides) {
    return new Settings(
        overrides.stream().collect(Collectors.toMap(ConfigEntry::getKey, ConfigEntry::getValue)));
  }

  public static boolean hasDeletePolicy(Settings settings) {
    return settings.getValue(CLEANUP_POLICY).contains("delete");
  }

  /**
   * Returns the age at which an active segment is sealed. Retention and compaction affect only
   * sealed segments, so their limits bound it too.
   */
  public static long computeMaxSegmentAgeMillis(TopicConfig config) {
    long maxAgeMillis = Math.min(config.getSegmentMillis(), computeRetentionMarginMillis(config));
    return config.hasCompaction()
        ? Math.min(maxAgeMillis, config.getCompaction().getMaxLagMillis())
        : maxAgeMillis;
  }

  /** Returns by how much a seal, or a merge of segments, may postpone the expiry of a record. */
  public static long computeRetentionMarginMillis(TopicConfig config) {
    return config.getRetentionMillis() == UNLIMITED
        ? Long.MAX_VALUE
        : Math.max(
            MIN_RETENTION_MARGIN_MILLIS, config.getRetentionMillis() / RETENTION_MARGIN_DIVISOR);
  }

  /** Returns whether a leader must check keys or timestamps. */
  public static boolean hasRecordRules(TopicConfig config) {
    return config.hasCompaction()
        || config.getLogAppendTime()
        || config.hasMaxTimestampBeforeMillis()
        || config.hasMaxTimestampAfterMillis();
  }

  /** Returns whether a range's leader checks or stamps batches according to {@code key}. */
  public static boolean affectsAppends(String key) {
    return Stream.of(
            MAX_BATCH_BYTES,
            CLEANUP_POLICY,
            TIMESTAMP_TYPE,
            MAX_BEFORE_MILLIS,
            MAX_AFTER_MILLIS,
            MAX_DIFFERENCE_MILLIS)
        .anyMatch(setting -> setting.key().equals(key));
  }

  /** Returns whether {@code next} can remove a record that {@code current} still keeps. */
  public static boolean removesRecordsEarlier(TopicConfig current, TopicConfig next) {
    // As an unsigned number, UNLIMITED is the greatest.
    return Long.compareUnsigned(next.getRetentionMillis(), current.getRetentionMillis()) < 0
        || Long.compareUnsigned(next.getRetentionBytes(), current.getRetentionBytes()) < 0
        || (next.hasCompaction()
            && (!current.hasCompaction()
                || next.getCompaction().getMinLagMillis()
                    < current.getCompaction().getMinLagMillis()
                || next.getCompaction().getTombstoneRetentionMillis()
                    < current.getCompaction().getTombstoneRetentionMillis()));
  }

  /** Returns the canonical spelling of {@code key}, or an unknown key unchanged. */
  public static String normalizeKey(String key) {
    return findSetting(key).map(Setting::key).orElse(key);
  }

  /** Returns whether the normalized {@code key} decides which records a topic keeps. */
  public static boolean isCleanupKey(String key) {
    return Stream.of(RETENTION_MILLIS, RETENTION_BYTES, CLEANUP_POLICY)
        .anyMatch(setting -> setting.key().equals(key));
  }

  public static boolean isKnownKey(String key) {
    return findSetting(key).isPresent();
  }

  private static TopicConfig createConfig(Settings settings) {
    boolean deletes = hasDeletePolicy(settings);
    var config =
        TopicConfig.newBuilder()
            .setSegmentBytes(settings.getValue(SEGMENT_BYTES))
            .setSegmentMillis(settings.getValue(SEGMENT_MILLIS))
            .setRetentionMillis(deletes ? settings.getValue(RETENTION_MILLIS) : UNLIMITED)
            .setRetentionBytes(deletes ? settings.getValue(RETENTION_BYTES) : UNLIMITED)
            .setMaxBatchBytes(settings.getValue(MAX_BATCH_BYTES).intValue())
            .setPlacementGroup(settings.getValue(PLACEMENT_GROUP))
            .setLogAppendTime(settings.getValue(TIMESTAMP_TYPE).equals("LogAppendTime"));
    if (settings.getValue(CLEANUP_POLICY).contains("compact")) {
      config
          .getCompactionBuilder()
          .setTombstoneRetentionMillis(settings.getValue(TOMBSTONE_RETENTION_MILLIS))
          .setMinLagMillis(settings.getValue(MIN_LAG_MILLIS))
          .setMaxLagMillis(settings.getValue(MAX_LAG_MILLIS))
          .setMinDirtyRatio(settings.getValue(MIN_DIRTY_RATIO));
    }
    findTimestampLimit(settings, MAX_BEFORE_MILLIS).ifPresent(config::setMaxTimestampBeforeMillis);
    findTimestampLimit(settings, MAX_AFTER_MILLIS).ifPresent(config::setMaxTimestampAfterMillis);
    return config.build();
  }

  private static Optional<Long> findTimestampLimit(Settings settings, Setting<Long> limit) {
    return Stream.of(limit, MAX_DIFFERENCE_MILLIS)
        .map(settings::getValue)
        .filter(value -> value < Long.MAX_VALUE)
        .findFirst();
  }

  private static Optional<Setting<?>> findSetting(String key) {
    return ALL.stream().filter(setting -> setting.key().equalsIgnoreCase(key.strip())).findFirst();
  }

  static Setting<?> getSetting(String key) {
    return findSetting(key)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "key %s is unknown; expected one of %s"
                    .formatted(Failures.quoteText(key), ALL.stream().map(Setting::key).toList())));
  }

  private static Setting<Long> declareInteger(
      String key, long defaultValue, long minimum, long maximum, String description) {
    return new Setting<>(
        key,
        String.valueOf(defaultValue),
        description,
        text -> Units.parseInteger(text, minimum, maximum));
  }

  private static Setting<Long> declareIgnored(String key, String description) {
    return declareInteger(key, 0, 0, Long.MAX_VALUE, description);
  }

  /** Declares one of {@code values}, of which the first is the default. */
  private static Setting<String> declareChoice(String key, String description, String... values) {
    return new Setting<>(
        key,
        values[0],
        description,
        text ->
            Stream.of(values)
                .filter(text::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() ->
                    new IllegalArgumentException(
                        "expected " + String.join(" or ", values) + ". " + description)));
  }

  private static String parseCleanupPolicy(String text) {
    List<String> policies =
        Stream.of(text.toLowerCase(Locale.ROOT).split(",", -1))
            .map(String::strip)
            .distinct()
            .sorted()
            .toList();
    if (!List.of("compact", "delete").containsAll(policies)) {
      throw new IllegalArgumentException("expected delete, compact or compact,delete");
    }
    return String.join(",", policies);
  }

  private static String parsePlacementGroup(String text) {
    if (!text.matches("[A-Za-z0-9._-]{0,64}")) {
      throw new IllegalArgumentException("expected at most 64 letters, digits, '.', '_' or '-'");
    }
    return text.toLowerCase(Locale.ROOT);
  }

  private static double parseRatio(String text) {
    double ratio = text.matches("[0-9.]{1,32}([eE]-?[0-9]{1,3})?") ? Double.parseDouble(text) : -1;
    if (ratio < 0 || ratio > 1) {
      throw new IllegalArgumentException("expected a number in [0, 1]");
    }
    return ratio;
  }
}
