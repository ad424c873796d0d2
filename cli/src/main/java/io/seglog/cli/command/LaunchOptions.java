package io.seglog.cli.command;

import static java.util.Objects.requireNonNullElse;

import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.security.SecuritySettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a local cluster. An omitted one keeps its previous or default value. */
public final class LaunchOptions {
  public static final int DEFAULT_BROKER_COUNT = 3;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Broker processes to start.")
  public @Nullable Integer brokerCount;

  @Option(
      names = "--shards",
      paramLabel = "S",
      converter = Converters.Count.class,
      description = "Metadata shards. Default: 16, or one per 8 brokers if that is more.")
  @Nullable Integer shardCount;

  @Option(
      names = "--racks",
      paramLabel = "R",
      converter = Converters.Count.class,
      description = "Racks in all, spread over 3 data centers. Default: 3")
  @Nullable Integer rackCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      converter = Converters.Count.class,
      description = "Broker i uses the ports P+3i (Kafka), P+3i+1 (native) and P+3i+2 (HTTP).")
  @Nullable Integer basePort;

  @Option(
      names = "--cores-per-broker",
      paramLabel = "N",
      converter = Converters.Index.class,
      description = "Pins each broker to N cores with taskset. Default: 0, which does not pin.")
  @Nullable Integer pinnedCoreCount;

  @Option(
      names = "--memory-per-broker",
      paramLabel = "SIZE",
      converter = Converters.MemorySize.class,
      description =
          "Heap plus direct memory. Default: a share of half of the host, at most 4GiB, or 1GiB per"
              + " core if that is more.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Option for each broker's JVM. Repeatable.")
  @Nullable List<String> jvmOptions;

  /** Returns {@code base} with these options and {@code settings}; an empty value removes a key. */
  public ClusterOptions applyTo(ClusterOptions base, Map<String, String> settings) {
    var mergedSettings = new TreeMap<>(base.settings());
    settings.forEach(
        (key, value) -> mergedSettings.put(key.strip().toLowerCase(Locale.ROOT), value));
    mergedSettings.values().removeIf(String::isEmpty);
    mergedSettings.computeIfPresent(
        SecuritySettings.DIRECTORY.key(), (_, path) -> Path.of(path).toAbsolutePath().toString());
    return new ClusterOptions(
        requireNonNullElse(shardCount, base.shardCount()),
        requireNonNullElse(rackCount, base.rackCount()),
        requireNonNullElse(basePort, base.basePort()),
        requireNonNullElse(pinnedCoreCount, base.pinnedCoreCount()),
        requireNonNullElse(memoryBytes, base.memoryBytes()),
        mergedSettings,
        requireNonNullElse(jvmOptions, base.jvmOptions()).stream()
            .filter(option -> !option.isEmpty())
            .toList(),
        base.hostShare());
  }
}
