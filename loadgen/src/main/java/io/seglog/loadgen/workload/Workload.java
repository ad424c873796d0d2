package io.seglog.loadgen.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.protocol.record.Compression;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.config.SettingsFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The shape of the traffic, without its rate. {@link WorkloadSettings} describes each value. */
public record Workload(
    int teamCount,
    boolean teamsSkewed,
    boolean globalReaderEnabled,
    boolean topicNamesRandom,
    int topicCount,
    int rangesPerTopic,
    double topicZipfExponent,
    int keyCount,
    double keyZipfExponent,
    long hotSetIntervalNanos,
    long meanValueSizeBytes,
    double valueSizeSigma,
    double valueCompressibility,
    Compression compression,
    int producerCount,
    long lingerNanos,
    int readerCount,
    int consumersPerReader,
    long hottestSegmentSizeBytes,
    double churnTopicsPerSecond,
    long churnLifetimeNanos,
    int saturationBacklogCount,
    Map<String, String> topicConfigs) {
  public static final List<String> BUILT_IN_NAMES =
      List.of("teams", "main", "many-topics", "few-topics");

  /** The tail of the size distribution is cut here, below the default limit of a batch. */
  public static final int MAX_VALUE_SIZE_BYTES = 1_000_000;

  private static final long MAX_STREAM_COUNT = 100_000_000;

  public Workload {
    if (meanValueSizeBytes > MAX_VALUE_SIZE_BYTES) {
      throw new IllegalArgumentException(
          "value.size=%d must be at most %d".formatted(meanValueSizeBytes, MAX_VALUE_SIZE_BYTES));
    }
    if ((long) topicCount * rangesPerTopic * producerCount > MAX_STREAM_COUNT) {
      throw new IllegalArgumentException(
          "the product of topics=%d, ranges=%d and producers=%d must be at most %d"
              .formatted(topicCount, rangesPerTopic, producerCount, MAX_STREAM_COUNT));
    }
  }

  /** Reads a built-in workload or a file, and applies {@code overrides}. */
  public static Workload load(String nameOrPath, Map<String, String> overrides) throws IOException {
    var valuesByKey =
        new HashMap<>(
            BUILT_IN_NAMES.contains(nameOrPath)
                ? readBuiltInValues(nameOrPath)
                : SettingsFile.readValues(Path.of(nameOrPath)));
    if (valuesByKey.isEmpty()) {
      throw new IllegalArgumentException("workload file " + nameOrPath + " sets no key");
    }
    valuesByKey.putAll(overrides);
    return fromValues(valuesByKey);
  }

  /** Throws {@link IllegalArgumentException} for an unknown key or an invalid value. */
  public static Workload fromValues(Map<String, String> valuesByKey) {
    var topicConfigs = new TreeMap<String, String>();
    var otherValues = new HashMap<String, String>();
    valuesByKey.forEach((key, value) -> {
      if (key.startsWith(WorkloadSettings.TOPIC_CONFIG_PREFIX)) {
        topicConfigs.put(key.substring(WorkloadSettings.TOPIC_CONFIG_PREFIX.length()), value);
      } else {
        otherValues.put(key, value);
      }
    });
    var settings = new Settings(otherValues);
    settings.validateValues(WorkloadSettings.ALL);
    boolean configured = settings.getValue(WorkloadSettings.TOPIC_CONFIGS_ENABLED);
    return new Workload(
        settings.getValue(WorkloadSettings.TEAMS),
        settings.getValue(WorkloadSettings.TEAMS_SKEWED),
        settings.getValue(WorkloadSettings.GLOBAL_READER),
        settings.getValue(WorkloadSettings.RANDOM_TOPIC_NAMES),
        settings.getValue(WorkloadSettings.TOPICS),
        settings.getValue(WorkloadSettings.RANGES),
        settings.getValue(WorkloadSettings.TOPIC_ZIPF_EXPONENT),
        settings.getValue(WorkloadSettings.KEYS),
        settings.getValue(WorkloadSettings.KEY_ZIPF_EXPONENT),
        settings.getValue(WorkloadSettings.HOT_SET_INTERVAL),
        settings.getValue(WorkloadSettings.VALUE_SIZE),
        settings.getValue(WorkloadSettings.VALUE_SIZE_SIGMA),
        settings.getValue(WorkloadSettings.VALUE_COMPRESSIBILITY),
        settings.getValue(WorkloadSettings.COMPRESSION),
        settings.getValue(WorkloadSettings.PRODUCERS),
        settings.getValue(WorkloadSettings.LINGER),
        settings.getValue(WorkloadSettings.READERS),
        settings.getValue(WorkloadSettings.CONSUMERS_PER_READER),
        configured ? settings.getValue(WorkloadSettings.HOTTEST_SEGMENT_SIZE) : 0,
        settings.getValue(WorkloadSettings.CHURN_RATE),
        settings.getValue(WorkloadSettings.CHURN_LIFETIME),
        settings.getValue(WorkloadSettings.SATURATION_BACKLOG),
        configured ? topicConfigs : Map.of());
  }

  /**
   * Returns a team's fraction of the traffic. If teams are skewed, the first sends 10 times the
   * mean, the next quarter twice the mean, and the others share the rest. With few teams, a floor
   * on that rest lowers the factors.
   */
  public double getTeamShare(int teamIndex) {
    return getTeamWeight(teamIndex)
        / IntStream.range(0, teamCount).mapToDouble(this::getTeamWeight).sum();
  }

  private double getTeamWeight(int teamIndex) {
    int busyTeamCount = teamCount / 4;
    if (!teamsSkewed) {
      return 1;
    } else if (teamIndex <= busyTeamCount) {
      return teamIndex == 0 ? 10 : 2;
    }
    return Math.max(0.1, (teamCount - 10.0 - 2 * busyTeamCount) / (teamCount - 1 - busyTeamCount));
  }

  /** Returns how many values of the mean size fill {@code sizeBytes}, and at least 1. */
  public long countValues(long sizeBytes) {
    return Math.max(1, sizeBytes / Math.max(1, meanValueSizeBytes));
  }

  private static Map<String, String> readBuiltInValues(String name) throws IOException {
    try (InputStream resource =
        Objects.requireNonNull(Workload.class.getResourceAsStream(name + ".properties"))) {
      return SettingsFile.parseValues(new String(resource.readAllBytes(), UTF_8), name);
    }
  }
}
