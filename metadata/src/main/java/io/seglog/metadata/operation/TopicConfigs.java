package io.seglog.metadata.operation;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.config.Units;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The topic configuration keys, which follow Kafka's. The state machine applies the defaults, so a
 * change to one needs a new command version.
 */
public final class TopicConfigs {
  /** The retention that keeps everything. */
  public static final long UNLIMITED = -1;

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
  private static final Setting<Long> RETENTION_MILLIS =
      declareInteger(
          "retention.ms",
          TimeUnit.DAYS.toMillis(7),
          UNLIMITED,
          Long.MAX_VALUE,
          "Time for which a segment is kept after its seal; -1 is unlimited.");
  private static final Setting<Long> RETENTION_BYTES =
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

  /** Every accepted key. Those after the first five exist for Kafka tools and have no effect. */
  public static final List<Setting<?>> ALL =
      List.of(
          SEGMENT_BYTES,
          SEGMENT_MILLIS,
          RETENTION_MILLIS,
          RETENTION_BYTES,
          MAX_BATCH_BYTES,
          declareInteger("min.insync.replicas", 2, 1, 2, "An append always needs two replicas."),
          declareInteger("flush.messages", 1, 1, Long.MAX_VALUE, "Every append is fsynced."),
          declareIgnored("flush.ms", "Every append is fsynced."),
          declareIgnored("delete.retention.ms", "Applies only to log compaction."),
          declareIgnored("file.delete.delay.ms", "Space is reclaimed in the background."),
          declareIgnored("index.interval.bytes", "The index is sized automatically."),
          declareIgnored("segment.index.bytes", "The index is sized automatically."),
          declareIgnored("segment.jitter.ms", "Rolls are batched."),
          declareFixed("cleanup.policy", "delete", "Log compaction is not supported."),
          declareFixed("compression.type", "producer", "Brokers do not recompress batches."),
          declareFixed(
              "message.timestamp.type", "CreateTime", "Brokers do not rewrite timestamps."),
          declareFixed("remote.storage.enable", "false", "Tiered storage is not supported."),
          declareFixed(
              "unclean.leader.election.enable", "false", "Only an operator can accept data loss."));

  public static final TopicConfig DEFAULT_CONFIG = createConfig(Settings.DEFAULTS);

  private TopicConfigs() {}

  /** Returns why {@code entries} are invalid, or null if they are valid. */
  public static @Nullable Failure validateEntries(List<ConfigEntry> entries) {
    try {
      normalizeEntries(entries);
      return null;
    } catch (IllegalArgumentException e) {
      return Failures.create(ErrorCode.INVALID_CONFIG, "topic config " + e.getMessage());
    }
  }

  /** Returns {@code entries} in key order, with the canonical spelling of each key and value. */
  public static List<ConfigEntry> normalizeEntries(List<ConfigEntry> entries) {
    var entriesByKey = new TreeMap<String, ConfigEntry>();
    for (ConfigEntry entry : entries) {
      Setting<?> setting = getSetting(entry.getKey());
      var normalized = ConfigEntry.newBuilder().setKey(setting.key());
      if (entry.hasValue()) {
        normalized.setValue(setting.parseValue(entry.getValue()).toString());
      }
      if (entriesByKey.put(setting.key(), normalized.build()) != null) {
        throw new IllegalArgumentException("key " + setting.key() + " occurs twice");
      }
    }
    return List.copyOf(entriesByKey.values());
  }

  /** Applies normalized {@code changes} to {@code overrides}. An absent value removes its key. */
  public static List<ConfigEntry> mergeEntries(
      List<ConfigEntry> overrides, List<ConfigEntry> changes) {
    var entriesByKey = new TreeMap<String, ConfigEntry>();
    overrides.forEach(entry -> entriesByKey.put(entry.getKey(), entry));
    changes.forEach(entry -> entriesByKey.put(entry.getKey(), entry));
    entriesByKey.values().removeIf(entry -> !entry.hasValue());
    return List.copyOf(entriesByKey.values());
  }

  /** Returns the effective values under normalized {@code overrides}. */
  public static TopicConfig resolveConfig(List<ConfigEntry> overrides) {
    return overrides.isEmpty()
        ? DEFAULT_CONFIG
        : createConfig(
            new Settings(
                overrides.stream()
                    .collect(Collectors.toMap(ConfigEntry::getKey, ConfigEntry::getValue))));
  }

  /**
   * Returns the age at which an active segment is sealed. Retention counts from the seal, so this
   * is also the time by which a record can outlive {@code retention.ms}.
   */
  public static long computeMaxSegmentAgeMillis(TopicConfig config) {
    return config.getRetentionMillis() == UNLIMITED
        ? config.getSegmentMillis()
        : Math.min(
            config.getSegmentMillis(),
            Math.max(
                MIN_RETENTION_MARGIN_MILLIS,
                config.getRetentionMillis() / RETENTION_MARGIN_DIVISOR));
  }

  private static TopicConfig createConfig(Settings settings) {
    return TopicConfig.newBuilder()
        .setSegmentBytes(settings.getValue(SEGMENT_BYTES))
        .setSegmentMillis(settings.getValue(SEGMENT_MILLIS))
        .setRetentionMillis(settings.getValue(RETENTION_MILLIS))
        .setRetentionBytes(settings.getValue(RETENTION_BYTES))
        .setMaxBatchBytes(settings.getValue(MAX_BATCH_BYTES).intValue())
        .build();
  }

  private static Setting<?> getSetting(String key) {
    for (Setting<?> setting : ALL) {
      if (setting.key().equalsIgnoreCase(key.strip())) {
        return setting;
      }
    }
    throw new IllegalArgumentException(
        "key %s is unknown; expected one of %s"
            .formatted(Failures.quoteText(key), ALL.stream().map(Setting::key).toList()));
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

  private static Setting<String> declareFixed(String key, String value, String description) {
    return new Setting<>(
        key,
        value,
        description,
        text -> {
          if (!text.equalsIgnoreCase(value)) {
            throw new IllegalArgumentException("expected " + value + ". " + description);
          }
          return value;
        });
  }
}
