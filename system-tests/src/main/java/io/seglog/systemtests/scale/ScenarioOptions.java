package io.seglog.systemtests.scale;

import io.seglog.cli.command.Converters;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The size and the timing of a run. Every part needs the same values, except for its own index and
 * data center.
 */
final class ScenarioOptions {
  private static final int BROKERS_PER_TEAM = 10;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      converter = Converters.Count.class,
      description =
          "Size of the run: the brokers to start, or those of the external cluster. Default:"
              + " ${DEFAULT-VALUE}")
  int brokerCount = 12;

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = Converters.Rate.class,
      description = "Records per second, over all parts. Default: 100 per broker")
  long recordsPerSecond;

  @Option(
      names = "--creations",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Topics created during a rack loss. Default: 20 per broker")
  int creationCount;

  @Option(
      names = "--final-brokers",
      paramLabel = "N",
      converter = Converters.Count.class,
      description =
          "Brokers after an expansion, which adds 1,000 topics for each. Default: ${DEFAULT-VALUE}")
  int finalBrokerCount = 100;

  @Option(
      names = "--clients",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Clients of a stampede. Default: 10 per broker")
  int clientCount;

  @Option(
      names = "--churn",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Topics created and deleted per second. Default: 1 per 10 brokers, at least 10")
  int churnPerSecond;

  @Option(
      names = "--starved-cpu",
      paramLabel = "PERCENT",
      converter = Converters.Count.class,
      description = "Share of the time for which a starved broker runs. Default: ${DEFAULT-VALUE}")
  int starvedCpuPercent = 20;

  @Option(
      names = "-w",
      paramLabel = "KEY=VALUE",
      description =
          "Setting of the teams workload, as for `seglog bench`. Default: a team per 10 brokers,"
              + " with 1,000 topics of 13 ranges")
  Map<String, String> workloadOverrides = new HashMap<>();

  @Option(names = "--kafka", description = "Generates the load with Kafka's Java client.")
  boolean usesKafka;

  @Option(names = "-X", paramLabel = "KEY=VALUE", description = "Property of the Kafka clients.")
  Map<String, String> kafkaProperties = new HashMap<>();

  @Option(
      names = "--skip-reread",
      description =
          "Verifies each record only as it arrives, and not again from offset 0 at the end.")
  boolean rereadSkipped;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "Unmeasured load after a fault is announced. Default: 10s")
  Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--baseline",
      paramLabel = "DURATION",
      description = "Measured load before and after each fault. Default: 10s")
  Duration baseline = Duration.ofSeconds(10);

  @Option(
      names = "--partition-notice",
      paramLabel = "DURATION",
      description =
          "Further load before datacenter-loss, in which an operator schedules the partition."
              + " Default: 0s")
  Duration partitionNotice = Duration.ZERO;

  @Option(names = "--fault-duration", paramLabel = "DURATION", description = "Default: 60s")
  Duration faultDuration = Duration.ofMinutes(1);

  @Option(
      names = "--parts",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Load processes of the run. Default: 1")
  int partCount = 1;

  @Option(
      names = "--part",
      paramLabel = "INDEX",
      converter = Converters.Index.class,
      description = "Index of this process. Part 0 writes the reports.")
  int partIndex;

  @Option(
      names = "--run",
      paramLabel = "NAME",
      description = "Prefix of the topics, which is new for each run and the same for all parts.")
  @Nullable String runName;

  @Option(
      names = "--datacenter",
      paramLabel = "NAME",
      description = "Data center in which this part runs.")
  String datacenter = "";

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Receives the figures and plots. Default: ${DEFAULT-VALUE}")
  Path outputDirectory = Path.of("target", "scenarios");

  /** Returns the longest wait of an append while brokers join or leave. */
  int getPlannedStallLimitMillis() {
    return usesKafka ? 1000 : 250;
  }

  /** Derives each omitted count from the broker count, and returns this part's topics. */
  TopicSet resolveDefaults() throws IOException {
    if (partCount > 1 && runName == null) {
      throw new IllegalArgumentException("--parts requires --run");
    }
    if (baseline.toSeconds() < 1 || faultDuration.toSeconds() < 1) {
      throw new IllegalArgumentException("--baseline and --fault-duration must be at least 1s");
    }
    recordsPerSecond = recordsPerSecond > 0 ? recordsPerSecond : 100L * brokerCount;
    creationCount = creationCount > 0 ? creationCount : 20 * brokerCount;
    clientCount = clientCount > 0 ? clientCount : 10 * brokerCount;
    churnPerSecond = churnPerSecond > 0 ? churnPerSecond : Math.max(10, brokerCount / 10);
    int teamCount = Math.ceilDiv(brokerCount, BROKERS_PER_TEAM);
    var values =
        new HashMap<>(
            Map.of(
                "teams",
                String.valueOf(teamCount),
                "topics",
                String.valueOf(100 * brokerCount / teamCount),
                "ranges",
                "13"));
    values.putAll(workloadOverrides);
    return new TopicSet(
        Workload.load("teams", values),
        Objects.requireNonNullElse(runName, "run" + System.currentTimeMillis()) + "-",
        partIndex,
        partCount);
  }
}
